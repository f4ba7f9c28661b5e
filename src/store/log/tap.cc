#include "store/log/tap.h"

#include <algorithm>

namespace perdure::store {
namespace {

/// Of unread entries. Their blobs are on the disk.
constexpr std::size_t bytes_max = 256 << 20;

}  // namespace

Tap::Tap(const Log& log, BlobStore& blob_store) : log_(log), blob_store_(blob_store) {
  *span_.mutable_config() = log.config();
  span_.set_era(log.era());
  span_.set_ballot(log.promise().value());
  log.base().copy_to(span_.mutable_base());
  span_.set_last_index(log.base().index);
  log.watch_releases(watcher_);
}

Tap::~Tap() {
  read_ = entries_.size();
  release_blobs();
}

void Tap::on_committed(std::uint64_t through) {
  if (phase_ != Phase::following) return;
  has_overflowed_ |= bytes_ > bytes_max;
  while (!has_overflowed_ && span_.last_index() < through) {
    span_.set_last_index(span_.last_index() + 1);
    const Entry& entry = entries_.emplace_back(log_.at(span_.last_index()));
    bytes_ += entry.weight();
  }
}

void Tap::retain_dropped() {
  // Under another ballot, the log may have been emptied or replaced.
  const bool was_only_trimmed =
      log_.promise() == Ballot{span_.ballot()} && log_.head().index >= span_.last_index();
  for (; retained_ < entries_.size(); ++retained_) {
    if (was_only_trimmed && first_index() + retained_ > log_.base().index) return;
    for (const BlobId id : entries_[retained_].blobs()) blob_store_.retain(id, log_.participants());
  }
}

LogSlice Tap::read(std::size_t& budget_bytes) {
  LogSlice slice;
  slice.set_shard(log_.shard().value());
  slice.set_first_index(first_index() + read_);
  for (; read_ < entries_.size() && budget_bytes > 0; ++read_) {
    const Entry& entry = entries_[read_];
    wire::Entry& copy = *slice.add_entries();
    copy.set_ballot(entry.ballot().value());
    if (entry.is_record()) copy.set_payload(std::string(entry.payload()));
    for (const BlobId id : entry.blobs()) *copy.mutable_blob_ids() += id.bytes();
    bytes_ -= entry.weight();
    budget_bytes -= std::min(budget_bytes, entry.weight());
  }
  return slice;
}

void Tap::release_blobs() {
  for (; read_ > 0; --read_, entries_.pop_front()) {
    if (retained_ == 0) continue;
    --retained_;
    for (const BlobId id : entries_.front().blobs()) blob_store_.release(id);
  }
}

}  // namespace perdure::store
