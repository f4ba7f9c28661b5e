#include "hosting/applier.h"

#include "base/presence.h"
#include "kit/sqlite/database_room.h"
#include "kit/sqlite/open.h"
#include "kit/sqlite/read_ahead.h"

namespace perdure::hosting {

Result<Applier::Outcome> Applier::run(const Errand& errand) {
  if (const Result<> done = carry_out(errand); !done) {
    if (done.error().code != ENOSPC) copy_.reset();
    return std::unexpected(done.error());
  }
  Outcome outcome{.state = copy_->state(),
                  .fetch_index_min = copy_->fetch_index_min(),
                  .flaws = copy_->take_flaws()};
  if (errand.prepares && outcome.state.phase == Copy::Phase::whole) {
    kit::sqlite::DatabaseRoom::prepare(folder_);
  }
  outcome.is_closed = errand.closes && outcome.state.phase == Copy::Phase::whole;
  if (outcome.is_closed) {
    copy_->skip_checkpoints();
    copy_.reset();
  } else {
    outcome.job = copy_->take_job();
  }
  return outcome;
}

void Applier::close() {
  if (copy_ && copy_->state().has_put_off_records()) std::ignore = copy_->flush();
  copy_.reset();
}

Result<> Applier::carry_out(const Errand& errand) {
  if (errand.flushes || errand.closes) TRY(check_folder());
  if (!copy_ || errand.closes) read_ahead(errand);
  if (!copy_) copy_ = TRY(Copy::open(folder_, volume_));
  if (errand.closes) copy_->skip_checkpoints();
  if (!errand.condemnation.empty()) TRY(copy_->condemn(errand.condemnation));
  if (errand.reopens_losses) TRY(copy_->reopen_losses());
  TRY(copy_->require(errand.trimmed));
  if (TRY(put_off(errand))) return {};
  for (const LoggedVolume::Record& record : errand.records) {
    // Damage has cost it the records that it had not flushed, and the next errand has those.
    if (copy_->state().phase == Copy::Phase::needs_fetch &&
        record.stamp.index > copy_->state().applied.index + 1)
      break;
    // Its own last one shows whether it has the log's history.
    if (record.stamp.index >= copy_->state().applied.index) TRY(apply(record));
  }
  if (errand.remedy == Remedy::fetched) TRY(copy_->on_fetched());
  if (errand.remedy == Remedy::mended) TRY(copy_->on_mended());
  if (errand.remedy == Remedy::appeal) TRY(copy_->appeal(errand.others_records.get()));
  if (errand.mark) copy_->set_mark(*errand.mark);
  return errand.flushes || errand.closes ? copy_->flush() : Result<>();
}

void Applier::read_ahead(const Errand& errand) const {
  kit::sqlite::EditsReadAhead edits(folder_);
  for (const LoggedVolume::Record& logged : errand.records) {
    const auto record = volumes::ServerRecordView::of(logged.entry.payload()).value();
    if (!record.blob) edits.add(record.bytes);
  }
}

// What it flushed into files with no name would count towards a trim of the log.
Result<> Applier::check_folder() const {
  const Path database = kit::sqlite::database_file(folder_);
  const bool should_exist = copy_ && copy_->state().phase != Copy::Phase::needs_fetch;
  if (!should_exist || TRY(is_present(database))) return {};
  return fail(ENOENT, "{} has been removed", database.string());
}

Result<bool> Applier::put_off(const Errand& errand) {
  const Copy::State& state = copy_->state();
  if (errand.spool_bytes_max == 0 || !(errand.may_begin_spool || state.has_put_off_records())) {
    return false;
  }
  std::vector<std::string_view> records;
  for (const LoggedVolume::Record& logged : errand.records) {
    if (logged.stamp.index < state.applied.index) continue;
    const auto record = volumes::ServerRecordView::of(logged.entry.payload()).value();
    if (record.blob) return false;
    records.push_back(record.bytes);
  }
  return copy_->put_off(records, errand.spool_bytes_max);
}

Result<> Applier::apply(const LoggedVolume::Record& logged) {
  const auto record = volumes::ServerRecordView::of(logged.entry.payload()).value();
  if (!record.blob) return copy_->apply(record.bytes);
  return copy_->apply(TRY(store_.read_blob(*record.blob)));
}

}  // namespace perdure::hosting
