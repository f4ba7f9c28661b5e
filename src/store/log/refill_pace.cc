#include "store/log/refill_pace.h"

#include <algorithm>

namespace perdure::store {
namespace {

constexpr std::int64_t bytes_per_tick = (32 << 20) / ticks(1s);
/// Lets a node that was away only briefly catch up at once.
constexpr std::int64_t credit_bytes_max = 8 << 20;
/// A small blob costs a sync too.
constexpr std::size_t charge_bytes_min = 64 << 10;
constexpr std::size_t awaited_max = 16;
/// A blob that has been trimmed never comes, and must not keep its place.
constexpr Ticks patience_ticks = ticks(2s);
constexpr Ticks pause_ticks = ticks(100ms);
/// CommitTime::limit when commits take a millisecond.
constexpr Duration quick_commit_limit = 3ms;
constexpr std::int64_t weight_max = 4;

}  // namespace

RefillPace::RefillPace(const BlobStore& blob_store, const CommitTime& commit_time)
    : blob_store_(blob_store), commit_time_(commit_time), credit_bytes_(credit_bytes_max) {}

bool RefillPace::admit(BlobId id, bool is_for_newcomer) {
  settle();
  // The pause slows the others without stopping them, since that replica may wait for ever.
  const bool is_giving_way = gave_way_ && now_ - *gave_way_ <= pause_ticks;
  if (credit_bytes_ <= 0 || awaited_.size() >= (is_giving_way ? 1 : awaited_max)) return false;
  const std::int64_t slowness = 1 + (commit_time_.limit() - quick_commit_limit) / 1ms;
  awaited_.push_back({id, now_, is_for_newcomer ? std::clamp(slowness, 1L, weight_max) : 1});
  return true;
}

void RefillPace::on_denied(BlobId id) {
  std::erase_if(awaited_, [&](const Admitted& blob) { return blob.id == id; });
}

void RefillPace::settle() {
  std::erase_if(awaited_, [&](const Admitted& blob) {
    if (!blob_store_.has(blob.id))
      return now_ - blob.at >= patience_ticks && !blob_store_.is_writing(blob.id);
    credit_bytes_ -= blob.weight * static_cast<std::int64_t>(
                                       std::max(blob_store_.size_of(blob.id), charge_bytes_min));
    return true;
  });
}

void RefillPace::tick() {
  ++now_;
  settle();
  credit_bytes_ = std::min(credit_bytes_ + bytes_per_tick, credit_bytes_max);
}

}  // namespace perdure::store
