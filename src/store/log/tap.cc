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
}

Tap::~Tap() {
  for (const Entry& entry : entries_) {
    std::ranges::copy(entry.blobs(), std::back_inserter(read_blobs_));
  }
  release_blobs();
}

void Tap::on_committed(std::uint64_t through) {
  if (phase_ != Phase::following) return;
  has_overflowed_ |= bytes_ > bytes_max;
  while (!has_overflowed_ && span_.last_index() < through) {
    span_.set_last_index(span_.last_index() + 1);
    const Entry& entry = entries_.emplace_back(log_.at(span_.last_index()));
    bytes_ += entry.weight();
    for (const BlobId id : entry.blobs()) blob_store_.retain(id, log_.participants());
  }
}

LogSlice Tap::read(std::size_t& budget_bytes) {
  LogSlice slice;
  slice.set_shard(log_.shard().value());
  slice.set_first_index(span_.last_index() + 1 - entries_.size());
  for (; !entries_.empty() && budget_bytes > 0; entries_.pop_front()) {
    const Entry& entry = entries_.front();
    wire::Entry& copy = *slice.add_entries();
    copy.set_ballot(entry.ballot().value());
    if (entry.is_record()) copy.set_payload(std::string(entry.payload()));
    for (const BlobId id : entry.blobs()) {
      *copy.mutable_blob_ids() += read_blobs_.emplace_back(id).bytes();
    }
    bytes_ -= entry.weight();
    budget_bytes -= std::min(budget_bytes, entry.weight());
  }
  return slice;
}

void Tap::release_blobs() {
  for (const BlobId id : std::exchange(read_blobs_, {})) blob_store_.release(id);
}

}  // namespace perdure::store
