#pragma once

#include <boost/container/small_vector.hpp>
#include <utility>

namespace perdure {

/// A queue whose first few items lie inside the object. It allocates only when it is fuller than it
/// has ever been.
template <typename T, std::size_t inline_count>
class Fifo {
 public:
  [[nodiscard]] bool empty() const { return items_.empty(); }
  [[nodiscard]] T& front() { return items_[popped_]; }
  [[nodiscard]] T& back() { return items_.back(); }
  [[nodiscard]] auto begin() { return items_.begin() + popped_; }
  [[nodiscard]] auto end() { return items_.end(); }

  void push(T item) { items_.push_back(std::move(item)); }
  T pop() {
    T item = std::move(items_[popped_++]);
    if (2 * popped_ >= items_.size()) {
      items_.erase(items_.begin(), begin());
      popped_ = 0;
    }
    return item;
  }

 private:
  /// How many at the start of `items_` have been taken. Always fewer than remain, if any.
  std::size_t popped_ = 0;
  boost::container::small_vector<T, inline_count> items_;
};

}  // namespace perdure
