#pragma once

#include <span>
#include <string>
#include <string_view>

namespace perdure::net {

/// First in, first out. It holds no memory while it is empty, because most links are idle. Instead
/// a thread's queues pass a few buffers round, which so stay in its caches.
class ByteQueue {
 public:
  /// The string that it ends with, to append to.
  [[nodiscard]] std::string& tail() {
    if (bytes_.capacity() < buffer_bytes_min) take_buffer();
    return bytes_;
  }
  void push(std::string_view bytes) {
    if (bytes.size() > small_bytes_max) reserve(size() + bytes.size());
    if (!bytes.empty()) tail().append(bytes);
  }
  /// Adds bytes for the caller to fill in.
  [[nodiscard]] std::span<char> extend(std::size_t count) {
    const std::size_t size = bytes_.size() + count;
    tail().resize_and_overwrite(size, [size](char*, std::size_t) { return size; });
    return std::span(bytes_).last(count);
  }
  void drop_last(std::size_t count) { bytes_.erase(bytes_.size() - count); }
  /// Makes room for `count` bytes in all, so that they are not moved as they arrive.
  void reserve(std::size_t count);
  void pop(std::size_t count);
  void clear() { pop(size()); }

  [[nodiscard]] std::string_view view() const { return {bytes_.data() + start_, size()}; }
  [[nodiscard]] std::size_t size() const { return bytes_.size() - start_; }
  [[nodiscard]] bool empty() const { return size() == 0; }

 private:
  static constexpr std::size_t buffer_bytes_min = 500;
  static constexpr std::size_t small_bytes_max = 32 << 10;

  void take_buffer();

  std::string bytes_;
  /// The bytes before it have left.
  std::size_t start_ = 0;
};

}  // namespace perdure::net
