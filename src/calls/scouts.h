#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string_view>

#include "io/network.h"

namespace perdure::calls {

/// Spare links to a server whose own link is silent, which only say hello. After a loss, TCP may
/// wait for seconds before it tries an old link again, and so miss the times when the network
/// works.
class Scouts {
 public:
  /// `on_answer` says that the server has accepted a hello. They have all been recalled by then.
  explicit Scouts(std::function<void()> on_answer) : on_answer_(std::move(on_answer)) {}

  /// It may take the place of the oldest.
  void send(std::unique_ptr<io::Link> link, std::string_view hello);
  void recall() { links_.clear(); }
  [[nodiscard]] bool is_empty() const { return links_.empty(); }
  /// The server's machine has a hello that the server has yet to read. Another would only queue.
  [[nodiscard]] bool has_one_arrived() const;

 private:
  std::function<void()> on_answer_;
  std::deque<std::unique_ptr<io::Link>> links_;
};

}  // namespace perdure::calls
