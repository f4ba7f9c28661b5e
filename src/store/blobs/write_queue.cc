#include "store/blobs/write_queue.h"

#include <algorithm>
#include <ranges>

namespace perdure::store {
namespace {

/// By need. A node is pushed about three times what it puts. A checkpoint grows as old as twice
/// the time that it takes to store, and small ones wait their turn before they are copied. So bulk
/// needs the larger part for its checkpoints to be no older than those.
constexpr std::array<std::size_t, 6> shares{1, 1, 2, 20, 20, 1};

}  // namespace

void WriteQueue::add(Blob blob, Need need, Instant now) {
  Line& line = lines_[std::to_underlying(need)];
  // A line saves up nothing while it is empty.
  line.served = std::max(line.served, served_);
  line.bytes += blob.bytes->size();
  line.blobs.push_back({std::move(blob), now});
}

void WriteQueue::hurry(BlobId id, Need need) {
  for (Line& line : lines_ | std::views::drop(1)) {
    const auto found = std::ranges::find(line.blobs, id, &Blob::id);
    if (found == line.blobs.end()) continue;
    if (&line == &this->line(need)) return;
    line.bytes -= found->bytes->size();
    add(*found, need, found->since);
    line.blobs.erase(found);
    return;
  }
}

WriteQueue::Line* WriteQueue::next_to_share() {
  Line* next = nullptr;
  for (Line& line : lines_ | std::views::drop(1)) {
    if (!line.blobs.empty() && (next == nullptr || line.served < next->served)) next = &line;
  }
  return next;
}

std::vector<Blob> WriteQueue::take(std::size_t bytes, bool takes_all) {
  std::vector<Blob> blobs;
  const auto take_from = [&](Line& line) {
    const std::size_t size = blobs.emplace_back(std::move(line.blobs.front())).bytes->size();
    line.blobs.pop_front();
    line.bytes -= size;
    return size;
  };
  std::size_t taken = 0;
  while (has(Need::urgent) && taken < bytes) taken += take_from(lines_.front());
  if (!takes_all) return blobs;
  taken = std::min(taken, bytes - bytes / 4);
  for (Line* line = nullptr; taken < bytes && (line = next_to_share()) != nullptr;) {
    const std::size_t size = take_from(*line);
    served_ = std::exchange(line->served, line->served + size / shares[line - lines_.data()]);
    taken += size;
  }
  return blobs;
}

std::size_t WriteQueue::bytes() const {
  std::size_t sum = 0;
  for (const Line& line : lines_) sum += line.bytes;
  return sum;
}

std::optional<Instant> WriteQueue::oldest_small() const {
  std::optional<Instant> oldest;
  for (const Need need : {Need::own, Need::pushed, Need::pressed}) {
    if (!has(need)) continue;
    const Instant since = line(need).blobs.front().since;
    oldest = std::min(oldest.value_or(since), since);
  }
  return oldest;
}

bool WriteQueue::empty() const {
  return std::ranges::all_of(lines_, [](const Line& line) { return line.blobs.empty(); });
}

}  // namespace perdure::store
