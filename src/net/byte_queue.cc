#include "net/byte_queue.h"

#include <utility>
#include <vector>

#include "base/thread_cache.h"

namespace perdure::net {
namespace {

constexpr std::size_t spares_max = 8;
/// It holds all that a link reads or sends at once, so a stream of blobs allocates no buffer.
constexpr std::size_t large_bytes = 320 << 10;
constexpr std::size_t large_spares_max = 2;
/// Empty buffers, with the last to be used at the back.
thread_local ThreadCache<std::vector<std::string>> spares;
thread_local ThreadCache<std::vector<std::string>> large_spares;

}  // namespace

void ByteQueue::take_buffer() {
  if (spares->empty() || !bytes_.empty()) return bytes_.reserve(buffer_bytes_min);
  bytes_.swap(spares->back());
  spares->pop_back();
}

void ByteQueue::reserve(std::size_t count) {
  if (start_ + count <= bytes_.capacity()) return;
  if (count <= small_bytes_max || count > large_bytes) return bytes_.reserve(start_ + count);
  std::string large;
  if (large_spares->empty()) {
    large.reserve(large_bytes);
  } else {
    large.swap(large_spares->back());
    large_spares->pop_back();
  }
  large.append(view());
  clear();
  bytes_.swap(large);
}

void ByteQueue::pop(std::size_t count) {
  start_ += count;
  if (start_ < size() || count == 0) return;
  bytes_.erase(0, std::exchange(start_, 0));
  if (!bytes_.empty()) return;
  std::string spent;
  spent.swap(bytes_);
  if (spent.capacity() <= small_bytes_max && spares->size() < spares_max) {
    spares->push_back(std::move(spent));
  } else if (spent.capacity() == large_bytes && large_spares->size() < large_spares_max) {
    large_spares->push_back(std::move(spent));
  }
}

}  // namespace perdure::net
