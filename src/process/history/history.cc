#include "process/history/history.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "base/invariant.h"
#include "calls/encoding.h"
#include "outside/outside.h"
#include "outside/uploads.h"
#include "process/history/file_chunks.h"
#include "process/history/leftovers.h"
#include "process/history/limits.h"
#include "process/history/output_frames.h"

namespace perdure::process {
namespace {

std::vector<BlobId> blobs_of(const Base& base) {
  std::vector<BlobId> blobs = blobs_of(base.checkpoint());
  if (!base.upgrade().has_spec()) return blobs;
  for (const auto& [file, size] : outside::uploaded_files(base.upgrade().spec())) {
    std::ranges::copy(chunks_of(file, size), std::back_inserter(blobs));
  }
  return blobs;
}

std::vector<BlobId> blobs_of(const Batch& batch) {
  std::vector<BlobId> blobs;
  std::set<std::string_view> files;
  for (const Entry& entry : batch.entries()) {
    if (!entry.answered().has_pinned() || !files.insert(entry.answered().pinned().id()).second) {
      continue;
    }
    std::ranges::copy(chunks_of(entry.answered().pinned()), std::back_inserter(blobs));
  }
  return blobs;
}

/// How many of a checkpoint's chunks lie before the stream's present start.
int count_cut_chunks(const Stream& saved, const Streams& streams) {
  const auto is_cut = [start = streams.find(saved.name())->start()](const Stream::Chunk& chunk) {
    return chunk.offset() + chunk.size() <= start;
  };
  return static_cast<int>(std::ranges::find_if_not(saved.chunks(), is_cut) -
                          saved.chunks().begin());
}

/// Those of its uploaded files that a process keeps after its end, for a restart.
std::vector<FileRef> files_to_keep(const Base& base, const Standing& ending) {
  // Nobody is likely to restart one that has succeeded, or to remove it soon.
  constexpr std::uint64_t bytes_after_success_max = 16 << 20;
  std::vector<FileRef> kept;
  std::uint64_t bytes = 0;
  const auto& files = base.checkpoint().files();
  for (const auto& [id, size] : outside::uploaded_files(base.spec())) {
    const auto found = std::ranges::find(files, id.bytes(), &FileRef::id);
    if (found == files.end()) return {};
    kept.push_back(*found);
    bytes += size;
  }
  const bool is_done = ending.exit_status() == 0 && base.spec().restarts_max() == 0;
  if (is_done && bytes > bytes_after_success_max) return {};
  return kept;
}

void keep_only_name(Base& base) {
  outside::Spec spec;
  spec.set_name(base.spec().name());
  *base.mutable_spec() = std::move(spec);
  base.mutable_standing()->clear_reason();
  base.clear_launch();
}

}  // namespace

std::vector<BlobId> blobs_of(const Checkpoint& checkpoint) {
  std::vector<BlobId> blobs;
  const auto add = [&](const std::string& id) { blobs.push_back(stored_id<BlobId>(id)); };
  std::ranges::for_each(checkpoint.image(), add);
  std::ranges::for_each(checkpoint.blobs(), add);
  for (const Stream& stream : checkpoint.streams()) {
    for (const auto& chunk : stream.chunks()) add(chunk.blob());
  }
  for (const FileRef& file : checkpoint.files()) {
    std::ranges::copy(chunks_of(file), std::back_inserter(blobs));
  }
  if (checkpoint.has_unpacked()) {
    // Both name the program's own files.
    std::ranges::copy(blobs_of(checkpoint.unpacked().checkpoint()), std::back_inserter(blobs));
    std::ranges::sort(blobs);
    blobs.erase(std::ranges::unique(blobs).begin(), blobs.end());
  }
  return blobs;
}

Base first_base(const outside::Spec& spec) {
  Base base;
  *base.mutable_spec() = spec;
  if (spec.has_retention()) *base.mutable_retention() = spec.retention();
  for (const auto& [file, size] : outside::uploaded_files(spec)) {
    FileRef& uploaded = *base.mutable_checkpoint()->add_files();
    uploaded.set_id(file.bytes());
    uploaded.set_size(size);
  }
  return base;
}

History::History(ShardLog& log, Saved saved)
    : log_(log),
      id_(saved.id),
      base_(std::move(saved.base)),
      base_index_(saved.base_index),
      batches_(std::move(saved.batches)),
      streams_(std::move(saved.streams)) {
  for (const LoggedBatch& logged : batches_) batch_bytes_ += logged.batch.bytes().size();
}

std::unique_ptr<History> History::create(ShardLog& log, ProcessId id, Base base) {
  Streams streams(base.checkpoint().streams());
  std::unique_ptr<History> history(
      new History(log, {.id = id, .base = std::move(base), .streams = std::move(streams)}));
  history->write_base();
  return history;
}

std::unique_ptr<History> History::load(ShardLog& log, Saved saved) {
  std::unique_ptr<History> history(new History(log, std::move(saved)));
  history->allowance_.on_base(blobs_of(history->base_));
  history->allowance_.keep_shortcuts_of(history->checkpoint());
  // A rehearsal's streams lack their batches.
  if (log.ballot() != Ballot{} && history->follow_cuts()) history->write_base();
  return history;
}

bool History::extend_to(History& later) {
  const auto what_a_replay_reads = [](Base base) {
    base.clear_running_ns();
    base.mutable_checkpoint()->clear_resident_bytes();
    // A first base leaves it out.
    base.mutable_standing();
    return base.SerializeAsString();
  };
  const auto bytes_of = [](const LoggedBatch& logged) -> std::string_view {
    return logged.batch.bytes();
  };
  // The restore has loaded only the files that it knew of.
  const auto names_a_file = [](const LoggedBatch& logged) {
    if (logged.batch.is_plain()) return false;
    return std::ranges::any_of(logged.batch.decode().entries(),
                               [](const Entry& entry) { return entry.answered().has_pinned(); });
  };
  const auto [own, added] = std::ranges::mismatch(batches_, later.batches_, {}, bytes_of, bytes_of);
  if (own != batches_.end() || std::any_of(added, later.batches_.end(), names_a_file) ||
      what_a_replay_reads(base_) != what_a_replay_reads(later.base_)) {
    return false;
  }
  base_.set_running_ns(later.base_.running_ns());
  base_.mutable_checkpoint()->set_resident_bytes(later.checkpoint().resident_bytes());
  base_index_ = later.base_index_;
  batches_ = std::move(later.batches_);
  batch_bytes_ = later.batch_bytes_;
  streams_ = std::move(later.streams_);
  return true;
}

LogIndex History::oldest() const {
  LogIndex oldest = base_index_;
  // A crash in the middle of carrying forward leaves early batches behind later ones.
  for (const LoggedBatch& logged : batches_) oldest = std::min(oldest, logged.index);
  return oldest;
}

bool History::names_cut_chunks() const {
  return std::ranges::any_of(checkpoint().streams(), [&](const Stream& stream) {
    return count_cut_chunks(stream, streams_) > 0;
  });
}

/// A replay reads no stream, so it does not miss them.
void History::drop_cut_chunks() {
  for (Stream& stream : *base_.mutable_checkpoint()->mutable_streams()) {
    stream.mutable_chunks()->DeleteSubrange(0, count_cut_chunks(stream, streams_));
  }
}

bool History::follow_cuts() {
  Cuts& cuts = *base_.mutable_cuts();
  streams_.cut(cuts);
  // An accepted loss may have shortened a stream, and what is written there again must stay.
  bool has_shortened = false;
  for (Entry::Trim& cut : cuts) {
    const Stream* stream = streams_.find(cut.stream());
    const std::uint64_t start = stream != nullptr ? stream->start() : 0;
    has_shortened = has_shortened || start < cut.offset();
    cut.set_offset(std::min(start, cut.offset()));
  }
  const auto is_saved = [&](const Entry::Trim& cut) {
    const auto saved = std::ranges::find(checkpoint().streams(), cut.stream(), &Stream::name);
    return cut.offset() <= (saved == checkpoint().streams().end() ? 0 : saved->start());
  };
  cuts.erase(std::remove_if(cuts.begin(), cuts.end(), is_saved), cuts.end());
  return has_shortened;
}

LogIndex History::cut(const std::vector<Entry>& expiries) {
  Cuts& cuts = *base_.mutable_cuts();
  for (const Entry& expiry : expiries) {
    const auto earlier = std::ranges::find(cuts, expiry.expired().stream(), &Entry::Trim::stream);
    (earlier != cuts.end() ? *earlier : *cuts.Add()) = expiry.expired();
  }
  return append(standing());
}

Checkpoint History::remains() const {
  Checkpoint remains;
  remains.set_next_batch(next_batch());
  remains.set_count(checkpoint().count());
  remains.set_wall_ns(checkpoint().wall_ns());
  remains.set_resumes(checkpoint().resumes());
  remains.set_resident_bytes(checkpoint().resident_bytes());
  streams_.save(*remains.mutable_streams());
  std::ranges::for_each(*remains.mutable_streams(), drop_unfinished_write);
  *remains.mutable_servers() = checkpoint().servers();
  *remains.mutable_parting() = checkpoint().parting();
  remains.set_input_bytes(checkpoint().input_bytes());
  remains.set_input_digest(checkpoint().input_digest());
  remains.set_input_has_ended(checkpoint().input_has_ended());
  calls::Claims& claims = *remains.mutable_parting()->mutable_claims();
  bool is_tracked = checkpoint().has_parting();
  const bool has_unread =
      std::ranges::any_of(remains.parting().takes(), &calls::Parting::Takes::unread_size);
  for (const LoggedBatch& logged : batches_) {
    const Batch batch = logged.batch.decode();
    for (const Entry& entry : batch.entries()) {
      if (!entry.sending().empty()) remains.add_servers(entry.sending());
      if (entry.has_claims()) claims = entry.claims();
      if (has_unread || entry.has_answered())
        remains.mutable_parting()->set_may_have_seen_more(true);
      if (entry.has_resumed_ns()) remains.set_resumes(remains.resumes() + 1);
      // Only a replay could tell what these were, and what had been taken by then.
      if (entry.has_sending() ||
          (entry.has_append() && outside::is_journal(entry.append().stream()))) {
        is_tracked = false;
      }
    }
  }
  if (!is_tracked) remains.mutable_parting()->set_manner(calls::Parting::UNKNOWN);
  return remains;
}

Checkpoint History::unsealed_remains(bool keeps_image) const {
  Checkpoint unsealed = remains();
  unsealed.set_next_batch(checkpoint().next_batch());
  unsealed.set_resumes(checkpoint().resumes());
  *unsealed.mutable_streams() = checkpoint().streams();
  if (keeps_image) {
    Unpacked& unpacked = *unsealed.mutable_unpacked();
    *unpacked.mutable_checkpoint() = checkpoint();
    unpacked.mutable_checkpoint()->clear_streams();
    unpacked.set_end_batch(next_batch());
  }
  return unsealed;
}

std::unique_ptr<History> History::before_its_end(bool with_batches) const {
  INVARIANT(is_unpacked());
  const Unpacked& unpacked = checkpoint().unpacked();
  Base base = base_;
  base.clear_standing();
  *base.mutable_checkpoint() = unpacked.checkpoint();
  *base.mutable_checkpoint()->mutable_streams() = checkpoint().streams();
  const std::uint64_t count = with_batches ? unpacked.end_batch() - checkpoint().next_batch() : 0;
  // An accepted loss may have taken the last of them.
  const auto end = batches_.begin() + static_cast<std::ptrdiff_t>(std::min(count, batches_.size()));
  return std::unique_ptr<History>(new History(log_, {.id = id_,
                                                     .base = std::move(base),
                                                     .base_index = base_index_,
                                                     .batches = {batches_.begin(), end},
                                                     .streams = Streams(checkpoint().streams())}));
}

bool History::may_replay_from_servers() const {
  if (spec().mounts().empty()) return false;
  const Checkpoint& last = checkpoint().unpacked().checkpoint();
  if (last.has_maps_snapshots() ? last.maps_snapshots() : last.count() > 0) return true;
  // The log does not say what a call was, but this is the form of PERDURE_OP_SNAPSHOT's answer.
  const auto may_open_snapshot = [](const Entry& entry) {
    calls::Outcome outcome;
    return outcome.ParseFromString(entry.answered().outcome()) && outcome.has_opened() &&
           outcome.numbers_size() == 1 && outcome.strings_size() == 1;
  };
  return std::ranges::any_of(batches_, [&](const LoggedBatch& logged) {
    return std::ranges::any_of(logged.batch.decode().entries(), may_open_snapshot);
  });
}

std::string History::origin() const {
  return base_.origin().empty() ? std::string(id_.bytes()) : base_.origin();
}

std::string History::output_origin() const {
  return base_.output_origin().empty() ? origin() : base_.output_origin();
}

outside::Retention History::retention_in_force() const {
  if (!is_at(Upgrade::WATCHED) && !base_.has_earlier_retention()) return retention();
  return looser_of(retention(), base_.earlier_retention());
}

outside::Retention History::commanded_retention() const {
  return base_.has_commanded_retention() ? base_.commanded_retention()
                                         : differing_limits(retention(), spec().retention());
}

bool History::has_its_program() const {
  return std::ranges::all_of(outside::uploaded_files(spec()), [&](const auto& file) {
    return std::ranges::count(checkpoint().files(), file.id.bytes(), &FileRef::id) > 0;
  });
}

void History::pass_on_limits(Base& other) const {
  // An upgrade that a command began before a fleet adopted the process does not know of that.
  if (spec().has_membership() && !other.spec().has_membership())
    *other.mutable_spec()->mutable_membership() = spec().membership();
  if (base_.has_memory_bytes_max()) other.set_memory_bytes_max(memory_bytes_max());
  if (!has_retention()) return;
  *other.mutable_commanded_retention() = commanded_retention();
  const bool is_same_release = other.spec().membership().release() == spec().membership().release();
  const outside::Retention& passed = is_same_release ? retention() : other.commanded_retention();
  if (passed.ByteSizeLong() > 0) other.mutable_retention()->MergeFrom(passed);
}

Base History::first_base_with_limits(const outside::Spec& spec) const {
  Base next = first_base(spec);
  pass_on_limits(next);
  const outside::Retention in_force = retention_in_force();
  if (looser_of(next.retention(), in_force).SerializeAsString() !=
      next.retention().SerializeAsString()) {
    *next.mutable_earlier_retention() = in_force;
  }
  if (next.has_memory_bytes_max()) next.mutable_spec()->set_memory_bytes_max(memory_bytes_max());
  if (retention().has_disk_bytes_max())
    next.mutable_spec()->set_disk_bytes_max(retention().disk_bytes_max());
  return next;
}

Base History::next_base(const outside::Spec& spec) const {
  Base next = first_base_with_limits(spec);
  next.set_generation(generation() + 1);
  next.set_origin(origin());
  next.set_output_origin(base_.output_origin());
  next.set_restarts(restarts());
  *next.mutable_checkpoint()->mutable_streams() = checkpoint().streams();
  auto& signals = *next.mutable_earlier_signals() = earlier_signals();
  signals.MergeFrom(checkpoint().signals());
  signals.erase(signals.begin(), signals.end() - std::min(signals.size(), signals_remembered));
  // The command that fed it an empty input has gone.
  if (!spec.has_stored_input() && checkpoint().input_has_ended() &&
      checkpoint().input_bytes() == 0) {
    next.mutable_spec()->clear_has_input();
  }
  return next;
}

Base History::restarted(const outside::Spec& spec) const {
  INVARIANT(standing().state() == Standing::ENDED && batches_.empty());
  INVARIANT(&spec != &this->spec() || has_its_program());
  Base base = next_base(spec);
  base.set_restarts(restarts() + 1);
  base.set_asked_at(base_.asked_at());
  *base.mutable_launch() = launch();
  pass_on_leftovers(*base.mutable_checkpoint()->mutable_streams(), outside::leftovers,
                    base.spec().disk_bytes_max());
  // A command that still follows the upgrade must learn how that went.
  if ((is_at(Upgrade::DONE) || is_at(Upgrade::FAILED)) && !upgrade().is_stop())
    *base.mutable_upgrade() = upgrade();
  return base;
}

Base History::successor() const {
  INVARIANT(is_at(Upgrade::REACHED) && batches_.empty());
  Base base = next_base(upgrade().spec());
  pass_size_to(base);
  base.set_running_ns(base_.running_ns());
  *base.mutable_earlier_retention() = retention_in_force();
  const bool keeps_leftovers = pass_on_leftovers(*base.mutable_checkpoint()->mutable_streams(),
                                                 upgrade_leftovers, base.spec().disk_bytes_max());
  if (const std::uint64_t most = base.spec().disk_bytes_max(); most > streams_.charged_bytes()) {
    base.set_trial_disk_bytes_max(std::midpoint(most, streams_.charged_bytes()));
  }
  base.set_earlier_boot_lead_ns(checkpoint().boot_lead_ns());
  base.set_earlier_wall_ns(checkpoint().wall_ns());
  base.mutable_checkpoint()->set_has_dropped_bytes(checkpoint().has_dropped_bytes() ||
                                                   checkpoint().has_cut_stream());
  *base.mutable_upgrade() = upgrade();
  base.mutable_upgrade()->set_stage(Upgrade::WATCHED);
  base.mutable_upgrade()->set_keeps_leftovers(keeps_leftovers);
  base.mutable_upgrade()->clear_spec();
  return base;
}

Duration History::earlier_away(Duration wall) const {
  if (base_.earlier_wall_ns() == 0) return {};
  const Duration between = std::max(wall - Duration(base_.earlier_wall_ns()), Duration{});
  return Duration(base_.earlier_boot_lead_ns()) + between;
}

bool History::retain(const outside::Retention& change) {
  const auto merge = [&](outside::Retention& limits) {
    const std::string before = limits.SerializeAsString();
    limits.MergeFrom(change);
    return limits.SerializeAsString() != before;
  };
  if (change.ByteSizeLong() == 0) return false;
  const outside::Retention before = commanded_retention();
  outside::Retention& commanded = *base_.mutable_commanded_retention() = without(before, change);
  // To name the value in a fleet's file is the way to follow that file again.
  const bool has_file = spec().membership().release() != 0;
  commanded.MergeFrom(has_file ? differing_limits(change, spec().retention()) : change);
  bool has_changed = commanded.SerializeAsString() != before.SerializeAsString();
  has_changed |= merge(*base_.mutable_retention());
  if (base_.has_earlier_retention()) has_changed |= merge(*base_.mutable_earlier_retention());
  if (has_changed) append(standing());
  return has_changed;
}

bool History::drop_earlier_retention() {
  if (!base_.has_earlier_retention() || is_at(Upgrade::WATCHED)) return false;
  base_.clear_earlier_retention();
  append(standing());
  return true;
}

LogIndex History::join_fleet(std::uint64_t fleet) {
  base_.mutable_spec()->mutable_membership()->set_fleet(fleet);
  return append(standing());
}

LogIndex History::append(const Launch& launch) {
  *base_.mutable_launch() = launch;
  return append(standing());
}

LogIndex History::mark_outdated() {
  base_.set_is_outdated(true);
  return append(standing());
}

LogIndex History::mark_asleep(std::uint64_t bytes) {
  base_.mutable_checkpoint()->set_asleep_bytes(bytes);
  return append(standing());
}

LogIndex History::note_weight(std::uint64_t bytes) {
  base_.mutable_checkpoint()->set_resident_bytes(bytes);
  return append(standing());
}

bool History::is_asleep() const {
  return checkpoint().has_asleep_bytes() &&
         std::ranges::all_of(batches_, [](const LoggedBatch& logged) {
           return std::ranges::all_of(logged.batch.decode().entries(), [](const Entry& entry) {
             return entry.has_resumed_ns() || entry.has_mark();
           });
         });
}

bool History::limit_memory(std::uint64_t bytes) {
  if (base_.has_memory_bytes_max() && bytes == memory_bytes_max()) return false;
  base_.set_memory_bytes_max(bytes);
  append(standing());
  return true;
}

LogIndex History::append(Upgrade upgrade) {
  *base_.mutable_upgrade() = std::move(upgrade);
  if (is_at(Upgrade::DONE)) base_.clear_earlier_retention();
  return append(standing());
}

LogIndex History::take_back(const History& successor, std::string failure) {
  INVARIANT(is_at(Upgrade::REACHED) && batches_.empty());
  base_.set_generation(successor.generation() + 1);
  successor.pass_on_limits(base_);
  if (const outside::Retention& own = successor.base_.earlier_retention(); own.ByteSizeLong() > 0)
    *(base_.has_earlier_retention() ? base_.mutable_earlier_retention()
                                    : base_.mutable_retention()) = own;
  auto& streams = *base_.mutable_checkpoint()->mutable_streams();
  StreamList own = take_leftovers(streams);
  successor.streams().save(streams);
  take_leftovers(streams);
  for (Stream& archive : own) {
    if (archive.name() != upgrade_leftovers) *streams.Add() = std::move(archive);
  }
  Upgrade& failed = *base_.mutable_upgrade();
  failed.set_stage(Upgrade::FAILED);
  failed.set_failure(std::move(failure));
  failed.set_is_superseded(successor.upgrade().is_superseded());
  failed.clear_spec();
  return append(standing());
}

bool History::fits_in_a_record(const EncodedBatch& batch) {
  return batch.bytes().size() <= store::record_bytes_max / 2;
}

LogIndex History::append(EncodedBatch batch) {
  std::vector<BlobId> blobs;
  if (!batch.is_plain()) {
    const Batch decoded = batch.decode();
    blobs = blobs_of(decoded);
    apply(decoded);
  }
  const LogIndex index = write_batch(next_batch(), batch, blobs);
  log_.room().on_record(batch.bytes().size());
  batch_bytes_ += batch.bytes().size();
  batches_.push_back({index, std::move(batch)});
  on_append_();
  return index;
}

LogIndex History::append(Checkpoint checkpoint, Standing standing) {
  INVARIANT(checkpoint.next_batch() >= this->checkpoint().next_batch());
  INVARIANT(checkpoint.next_batch() <= next_batch());
  std::uint64_t number = this->checkpoint().next_batch();
  if (standing.state() == Standing::ENDED) {
    const std::vector<FileRef> kept = files_to_keep(base_, standing);
    checkpoint.mutable_files()->Assign(kept.begin(), kept.end());
  }
  *base_.mutable_checkpoint() = std::move(checkpoint);
  *base_.mutable_standing() = std::move(standing);
  if (base_.standing().state() >= Standing::ENDED) {
    if (upgrade().has_spec()) base_.clear_upgrade();
    if (upgrade().is_stop() && !is_at(Upgrade::FAILED))
      base_.mutable_upgrade()->set_stage(Upgrade::DONE);
  }
  if (base_.standing().state() == Standing::PURGED) keep_only_name(base_);
  streams_ = Streams(base_.checkpoint().streams());
  batch_bytes_ = 0;
  std::vector<LogIndex> superseded{base_index_};
  for (LoggedBatch& logged : std::exchange(batches_, {})) {
    if (number++ >= base_.checkpoint().next_batch()) {
      add(std::move(logged));
    } else {
      superseded.push_back(logged.index);
    }
  }
  follow_cuts();
  drop_cut_chunks();
  write_base();
  log_.forget(superseded);
  on_append_();
  return base_index_;
}

void History::on_tick(Duration running) {
  base_.set_running_ns(std::max(running, ticked()).count());
}

void History::carry_forward() {
  std::uint64_t number = checkpoint().next_batch();
  for (auto& [index, batch] : batches_) {
    index = write_batch(number++, batch, blobs_of(batch.is_plain() ? Batch{} : batch.decode()));
  }
  write_base();
}

void History::close_gap() {
  base_.set_void_through(log_.appended().value());
  carry_forward();
}

void History::write_base() {
  Record record;
  record.set_process(id_.bytes());
  *record.mutable_base() = base_;
  std::vector<BlobId> blobs = blobs_of(base_);
  allowance_.on_base(blobs);
  allowance_.keep_shortcuts_of(checkpoint());
  base_index_ = log_.append(record, blobs);
}

LogIndex History::write_batch(std::uint64_t number, const EncodedBatch& batch,
                              const std::vector<BlobId>& blobs) {
  std::string numbered;
  calls::append_field(numbered, Batch::kNumberFieldNumber, number);
  // The store copies it, so one buffer serves every batch.
  thread_local std::string record;
  record.clear();
  calls::append_field(record, Record::kVersionFieldNumber, record_version);
  calls::append_field(record, Record::kProcessFieldNumber, calls::bytes_of(id_));
  calls::begin_field(record, Record::kBatchFieldNumber, numbered.size() + batch.bytes().size());
  record.append(numbered).append(batch.bytes());
  return log_.append(std::move(record), blobs);
}

void History::add(LoggedBatch logged) {
  if (!logged.batch.is_plain()) apply(logged.batch.decode());
  batch_bytes_ += logged.batch.bytes().size();
  batches_.push_back(std::move(logged));
}

void History::apply(const Batch& batch) {
  for (const Entry& entry : batch.entries()) streams_.apply(entry);
}

}  // namespace perdure::process
