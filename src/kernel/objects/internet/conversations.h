#pragma once

#include <list>
#include <string>
#include <vector>

#include "kernel/objects/internet/conversation.h"

namespace perdure::kernel {

/// All of an image's Conversations. Only `advance` and `has_news` call anything in Outside.
class Conversations {
 public:
  Conversations(outside::Outside& outside, UnixNetwork& network, files::Vfs& vfs,
                HoldsSocket holds_socket)
      : outside_(outside), network_(network), vfs_(vfs), holds_socket_(std::move(holds_socket)) {}

  Conversation& add(SavedConversation state) {
    return all_.emplace_back(outside_, network_, vfs_, holds_socket_, std::move(state));
  }
  /// Call after the threads have been served. True if they must be served again.
  bool advance();
  void abandon();
  /// Those that have not been left. They last until the next `advance`.
  [[nodiscard]] std::vector<Conversation*> still_connected();
  [[nodiscard]] bool has_programs_end(const UnixEndpoint* end) const;
  [[nodiscard]] bool has_stray_commit() const;
  [[nodiscard]] bool has_news() const;
  /// An image does not end while this is true.
  [[nodiscard]] bool has_calls() const;
  /// A server cannot finish what it was sent until the program reads its output.
  [[nodiscard]] bool await_program() const;
  [[nodiscard]] const std::list<Conversation>& all() const { return all_; }

 private:
  outside::Outside& outside_;
  UnixNetwork& network_;
  files::Vfs& vfs_;
  const HoldsSocket holds_socket_;
  std::list<Conversation> all_;
};

}  // namespace perdure::kernel
