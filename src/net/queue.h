#pragma once

#include <cstdint>
#include <span>
#include <utility>
#include <vector>

namespace perdure::net {

/// First in, first out, in an array that is used again and again. Each item gets a ticket, by
/// which it can be found while it waits.
template <typename Item>
class Queue {
 public:
  using Ticket = std::uint32_t;

  [[nodiscard]] bool empty() const { return front_ == items_.size(); }
  [[nodiscard]] std::size_t size() const { return items_.size() - front_; }

  Ticket push(Item item) {
    items_.push_back(std::move(item));
    return first_ticket_ + items_.size() - 1;
  }

  [[nodiscard]] Item pop() {
    Item item = std::move(items_[front_++]);
    if (empty() || (front_ >= spent_max && front_ >= size())) {
      items_.erase(items_.begin(), items_.begin() + front_);
      first_ticket_ += std::exchange(front_, 0);
    }
    return item;
  }

  /// Null if it has left.
  [[nodiscard]] Item* find(Ticket ticket) {
    const Ticket at = ticket - first_ticket_;
    return at >= front_ && at < items_.size() ? &items_[at] : nullptr;
  }

  /// Those that wait.
  [[nodiscard]] std::span<Item> items() { return std::span(items_).subspan(front_); }

 private:
  /// How many spent places a queue that never empties may keep.
  static constexpr std::uint32_t spent_max = 64;

  std::vector<Item> items_;
  /// The items before it have left.
  std::uint32_t front_ = 0;
  /// That of `items_[0]`. Tickets wrap round.
  Ticket first_ticket_ = 0;
};

}  // namespace perdure::net
