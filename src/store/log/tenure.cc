#include "store/log/tenure.h"

#include <spdlog/spdlog.h>

#include "base/invariant.h"

namespace perdure::store {

Tenure::Tenure(Log& log, Owner& owner, std::uint64_t& probe)
    : log_(log),
      owner_(owner),
      probe_(probe),
      ballot_(log.promise()),
      opening_(log.head().index + 1) {
  append({}, {});
}

LogIndex Tenure::append(std::string payload, std::vector<BlobId> blobs) {
  INVARIANT(payload.size() <= record_bytes_max && blobs.size() <= record_blobs_max);
  const std::uint64_t index = log_.head().index + 1;
  log_.put(index, {ballot_, std::move(payload), std::move(blobs)});
  return LogIndex{index};
}

void Tenure::trim(LogIndex keep_from) {
  const std::uint64_t head = log_.head().index;
  INVARIANT(keep_from.value() <= head + 1);
  // An entry of an earlier ballot can be committed and still be missing from a better log. Such an
  // entry must not become a base, which no replica could give up for that log.
  if (keep_from.value() > opening_) trims_.push_back({head, keep_from.value() - 1});
}

void Tenure::confirm(Task done) { confirmations_.push_back({++probe_, std::move(done)}); }

void Tenure::step(const Roster& roster) {
  const std::uint64_t reached = roster.quorum_reaches([&](const Report& report) {
    return report.promise == ballot_ && report.head.ballot == ballot_ ? report.head.index : 0;
  });
  if (reached > committed_) {
    committed_ = reached;
    if (owned_) owner_.on_committed(log_.shard(), LogIndex{committed_});
  }
  // A lone replica has nowhere to fetch a lost blob from. The loss shows when it is read.
  if (!owned_ && tail_committed() && (roster.size() == 1 || log_.has_every_blob())) hand_over_log();
  apply_trims();
  run_confirmations(roster);
}

void Tenure::hand_over_log() {
  std::vector<Record> records;
  records.reserve(opening_ - log_.base().index);
  for (std::uint64_t index = log_.base().index + 1; index < opening_; ++index) {
    const Entry& entry = log_.at(index);
    const bool opens_ballot = entry.ballot != log_.position_at(index - 1).ballot;
    if (!opens_ballot) records.push_back({LogIndex{index}, entry.payload});
  }
  owned_ = true;
  spdlog::info("shard {}: owned at ballot {}", log_.shard().value(), ballot_.value());
  owner_.on_owned(log_.shard(), ballot_, std::move(records));
}

void Tenure::apply_trims() {
  for (; !trims_.empty() && trims_.front().after_commit_of <= committed_; trims_.pop_front()) {
    log_.rebase({ballot_, trims_.front().base});
  }
}

void Tenure::run_confirmations(const Roster& roster) {
  if (confirmations_.empty()) return;
  const std::uint64_t echoed = roster.quorum_reaches(
      [&](const Report& report) { return report.promise == ballot_ ? report.echo : 0; });
  while (!confirmations_.empty() && confirmations_.front().probe <= echoed) {
    Task done = std::move(confirmations_.front().done);
    confirmations_.pop_front();
    done();
  }
}

}  // namespace perdure::store
