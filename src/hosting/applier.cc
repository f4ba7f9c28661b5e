#include "hosting/applier.h"

#include <unistd.h>

#include "kit/sqlite/open.h"
#include "kit/sqlite/read_ahead.h"

namespace perdure::hosting {

Result<Applier::Outcome> Applier::run(const Errand& errand) {
  if (const Result<> done = carry_out(errand); !done) {
    if (done.error().code != ENOSPC) close();
    return std::unexpected(done.error());
  }
  Outcome outcome{.state = copy_->state(),
                  .fetch_index_min = copy_->fetch_index_min(),
                  .flaws = copy_->take_flaws()};
  outcome.is_closed = errand.closes && outcome.state.phase == Copy::Phase::whole;
  if (outcome.is_closed) {
    copy_->skip_checkpoint_at_close();
    close();
  } else {
    outcome.job = copy_->take_job();
  }
  return outcome;
}

Result<> Applier::carry_out(const Errand& errand) {
  if (errand.flushes || errand.closes) TRY(check_folder());
  if (!copy_ || errand.closes) read_ahead(errand);
  if (!copy_) copy_ = TRY(Copy::open(folder_, volume_));
  if (!errand.condemnation.empty()) TRY(copy_->condemn(errand.condemnation));
  TRY(copy_->require(errand.trimmed));
  for (const LoggedVolume::Record& record : errand.records) {
    // Its own last one shows whether it has the log's history.
    if (record.stamp.index >= copy_->state().applied.index) TRY(apply(record));
  }
  if (errand.remedy == Remedy::fetched) TRY(copy_->on_fetched());
  if (errand.remedy == Remedy::mended) TRY(copy_->on_mended());
  if (errand.remedy == Remedy::appeal) TRY(copy_->appeal());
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
  if (!should_exist || ::access(database.c_str(), F_OK) == 0) return {};
  return fail_errno("{} has been removed", database.string());
}

Result<> Applier::apply(const LoggedVolume::Record& logged) {
  const auto record = volumes::ServerRecordView::of(logged.entry.payload()).value();
  if (!record.blob) return copy_->apply(record.bytes);
  return copy_->apply(TRY(store_.read_blob(*record.blob)));
}

}  // namespace perdure::hosting
