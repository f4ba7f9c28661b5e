#pragma once

#include <string>
#include <string_view>

namespace perdure::net {

/// First in, first out. It holds no memory while it is empty, because most links are idle.
class ByteQueue {
 public:
  void push(std::string_view bytes) { bytes_.append(bytes); }

  void pop(std::size_t count) {
    start_ += count;
    if (start_ < size()) return;
    std::string(view()).swap(bytes_);
    start_ = 0;
  }

  [[nodiscard]] std::string_view view() const { return std::string_view(bytes_).substr(start_); }
  [[nodiscard]] std::size_t size() const { return bytes_.size() - start_; }
  [[nodiscard]] bool empty() const { return size() == 0; }

 private:
  std::string bytes_;
  std::size_t start_ = 0;
};

}  // namespace perdure::net
