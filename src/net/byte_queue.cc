#include "net/byte_queue.h"

#include <utility>
#include <vector>

#include "base/thread_cache.h"

namespace perdure::net {
namespace {

constexpr std::size_t spare_bytes_max = 32 << 10;
constexpr std::size_t spares_max = 8;
/// Empty buffers, with the last to be used at the back.
thread_local ThreadCache<std::vector<std::string>> spares;

}  // namespace

void ByteQueue::take_buffer() {
  if (spares->empty() || !bytes_.empty()) return bytes_.reserve(buffer_bytes_min);
  bytes_.swap(spares->back());
  spares->pop_back();
}

void ByteQueue::pop(std::size_t count) {
  start_ += count;
  if (start_ < size() || count == 0) return;
  bytes_.erase(0, std::exchange(start_, 0));
  if (!bytes_.empty()) return;
  std::string spent;
  spent.swap(bytes_);
  if (spent.capacity() > spare_bytes_max || spares->size() == spares_max) return;
  spares->push_back(std::move(spent));
}

}  // namespace perdure::net
