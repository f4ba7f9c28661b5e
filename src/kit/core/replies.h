#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "kit/core/arrival.h"

namespace perdure::kit {

[[nodiscard]] inline std::string disk_is_full(std::string_view server) {
  return fmt::format("the disk of {} is full", server);
}

/// What is to be told to clients, in order, and already encoded.
class Replies {
 public:
  struct Item {
    ConnectionId connection;
    /// If not 0, one more part of that message has been worked through.
    std::uint64_t message = 0;
    /// Where its answer ends, if it has one.
    std::size_t end = 0;
    /// A call needs room on a full disk. All that the connection has had no answer to is forgotten.
    bool lacks_room = false;
    /// That call's.
    std::uint64_t ticket = 0;
  };

  /// `outcome` is an encoded Outcome.
  void answer(Arrival& call, calls::Answer::Kind kind, std::string_view outcome);
  /// Gives its credit back, unless that has been done.
  void acknowledge(Arrival& arrival);
  void refuse_for_room(const Arrival& call) {
    items_.push_back({.connection = call.header.connection,
                      .end = bytes_.size(),
                      .lacks_room = true,
                      .ticket = call.header.ticket});
  }

  [[nodiscard]] const std::vector<Item>& items() const { return items_; }
  [[nodiscard]] std::size_t size_bytes() const { return bytes_.size(); }
  /// As a field of calls::ToClient, or empty.
  [[nodiscard]] std::string_view answer_of(std::size_t item) const;
  void clear();

 private:
  std::vector<Item> items_;
  std::string bytes_;
};

}  // namespace perdure::kit
