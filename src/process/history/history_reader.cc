#include "process/history/history_reader.h"

#include "base/fields.h"
#include "base/formats.h"
#include "base/invariant.h"
#include "store/era.h"

namespace perdure::process {
namespace {

/// What a step costs, however few its bytes.
constexpr std::size_t step_bytes = 64;

}  // namespace

void HistoryReader::read(LogIndex index, std::string_view payload) {
  INVARIANT(index > last_index_ && digested_.empty());
  last_index_ = index;
  if (outcome_) outcome_ = gather(index, payload);
}

void HistoryReader::follow(const Tick& tick) {
  if (tick.has_owner()) {
    if (std::exchange(owner_, tick.owner()) != tick.owner()) end_followers();
    owners_clock_ = Duration(tick.clock_ns());
  }
  for (const auto& sleeper : tick.sleepers()) {
    const auto id = stored_id<ProcessId>(sleeper.process());
    gathered_[id].ticked = Duration(sleeper.running_ns());
    followers_.erase(id);
    if (sleeper.follows_clock()) followers_[id] = gathered_[id].ticked - owners_clock_;
  }
}

void HistoryReader::end_followers() {
  for (const auto& [id, offset] : std::exchange(followers_, {}))
    gathered_[id].ticked = owners_clock_ + offset;
}

Result<> HistoryReader::gather(LogIndex index, std::string_view payload) {
  Record record;
  // It has passed its checksum, so this is no damage.
  if (!record.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    return fail(ENOTSUP, "its log is in an unknown format; run the release that wrote that");
  }
  // Releases up to 0.3.1 wrote this one, and 0.4.0 the next. Each later one only added fields.
  constexpr std::uint32_t old_record_version = 2;
  if (record.version() < old_record_version || record.version() > record_version)
    TRY(check_format("its log", record.version(), record_version));
  clock_s_ = std::max(clock_s_, record.clock_s());
  gone_through_ = std::max(gone_through_, LogIndex{record.gone_through()});
  follow(record.tick());
  if (record.has_tick()) return {};
  if (record.has_note()) {
    const Note& note = record.note();
    notes_.erase(note.key());
    if (note.has_value()) notes_[note.key()] = {note, index};
    return {};
  }
  Gathered& process = gathered_[stored_id<ProcessId>(record.process())];
  process.has_changed = true;
  if (record.has_base()) {
    process.base = std::move(*record.mutable_base());
    process.base_index = index;
  } else {
    const std::string_view bytes = find_bytes(payload, Record::kBatchFieldNumber).value_or("");
    process.batches[record.batch().number()] = {index, {record.batch(), bytes}};
  }
  return {};
}

bool HistoryReader::digest() {
  end_followers();
  for (std::size_t bytes = 0; outcome_ && !gathered_.empty();) {
    if (bytes >= store::adoption_step_bytes) return false;
    const Result<std::size_t> taken = digest_next();
    if (!taken) outcome_ = std::unexpected(taken.error());
    bytes += step_bytes + taken.value_or(0);
  }
  return true;
}

Result<std::size_t> HistoryReader::digest_next() {
  auto& [id, process] = *gathered_.begin();
  const bool has_begun = !digested_.empty() && digested_.back().id == id;
  if (!has_begun && process.base) {
    Base& base = *process.base;
    base.set_running_ns(std::max(Duration(base.running_ns()), process.ticked).count());
    Streams streams(base.checkpoint().streams());
    const std::uint64_t bytes = base.ByteSizeLong();
    digested_.push_back({id, std::move(base), process.base_index, {}, std::move(streams)});
    return bytes;
  }
  // Without a base, they are the last traces of one that was purged.
  if (!has_begun || process.batches.empty()) {
    gathered_.erase(gathered_.begin());
    return 0;
  }
  History::Saved& saved = digested_.back();
  const auto next = process.batches.extract(process.batches.begin());
  const std::uint64_t first = saved.base.checkpoint().next_batch();
  if (next.key() < first || next.mapped().index.value() <= saved.base.void_through()) return 0;
  if (next.key() != first + saved.batches.size()) {
    gapped_.push_back(digested_.size() - 1);
    process.batches.clear();
    return 0;
  }
  const EncodedBatch& batch = saved.batches.emplace_back(std::move(next.mapped())).batch;
  if (batch.is_plain()) return 0;
  const Batch decoded = batch.decode();
  for (const Entry& entry : decoded.entries()) saved.streams.apply(entry);
  return batch.bytes().size();
}

std::optional<Duration> HistoryReader::clock() const {
  std::int64_t latest_s = clock_s_;
  for (const History::Saved& saved : digested_) {
    for (const auto& [name, stream] : saved.streams.all()) {
      // A mark is rounded up.
      for (const std::int64_t second : stream.mark_seconds())
        latest_s = std::max(latest_s, second - 1);
    }
  }
  return latest_s > 0 ? std::optional<Duration>(latest_s * 1s) : std::nullopt;
}

Result<std::vector<std::unique_ptr<History>>> HistoryReader::finish(ShardLog& log) {
  TRY(outcome_);
  INVARIANT(gathered_.empty());
  log.note_gone(gone_through_);
  std::vector<std::unique_ptr<History>> histories;
  histories.reserve(digested_.size());
  for (History::Saved& saved : digested_) histories.push_back(History::load(log, std::move(saved)));
  for (const std::size_t at : gapped_) {
    History& history = *histories[at];
    const auto status = log.store().find_status(log.shard());
    if (!status || !store::has_accepted_loss(status->era()) || log.ballot() == Ballot{}) {
      return fail(EIO, "the log of {} lacks batch {}", history.spec().name(), history.next_batch());
    }
    history.close_gap();
  }
  return histories;
}

Result<std::vector<std::unique_ptr<History>>> HistoryReader::copy_changed(ShardLog& log) {
  TRY(outcome_);
  std::vector<std::unique_ptr<History>> histories;
  for (auto& [id, process] : gathered_) {
    if (!std::exchange(process.has_changed, false) || !process.base) continue;
    const Base& base = *process.base;
    const std::uint64_t first = base.checkpoint().next_batch();
    std::erase_if(process.batches, [&](const auto& entry) {
      return entry.first < first || entry.second.index.value() <= base.void_through();
    });
    History::Saved saved{id, base, process.base_index, {}, Streams(base.checkpoint().streams())};
    for (const auto& [number, batch] : process.batches) {
      if (const std::uint64_t next = first + saved.batches.size(); number != next)
        return fail(EIO, "the log of {} lacks batch {}", base.spec().name(), next);
      saved.batches.push_back(batch);
    }
    histories.push_back(History::load(log, std::move(saved)));
  }
  return histories;
}

}  // namespace perdure::process
