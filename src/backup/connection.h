#pragma once

#include <google/protobuf/message_lite.h>

#include <deque>

#include "site/context.h"

namespace perdure::backup {

/// A link to one part, on which a command waits for each reply. Every failure is EAGAIN.
class Connection {
 public:
  Connection(const site::Context& context, const site::Part& part, std::string_view service);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;

  void send(const google::protobuf::MessageLite& request) {
    link_->send(request.SerializeAsString());
  }

  /// Runs the loop until the next message has come. One that is moving outlasts the deadline.
  template <typename Reply>
  Result<Reply> receive(Instant deadline) {
    Reply reply;
    if (!reply.ParseFromString(TRY(receive_bytes(deadline)))) return blame("it makes no sense");
    return reply;
  }

  template <typename Reply>
  Result<Reply> ask(const google::protobuf::MessageLite& request) {
    send(request);
    return receive<Reply>(context_.loop->now() + patience);
  }

  [[nodiscard]] std::unexpected<Error> blame(std::string_view reason) const {
    return fail(EAGAIN, "{}: {}", part_, reason);
  }

 private:
  /// A request takes a few MiB of the part's disk.
  static constexpr Duration patience = 20s;

  Result<std::string> receive_bytes(Instant deadline);

  const site::Context& context_;
  std::string part_;
  std::deque<std::string> received_;
  std::optional<Error> closed_by_;
  /// Since the last whole message.
  std::optional<Instant> progressed_at_;
  std::unique_ptr<io::Link> link_;
};

}  // namespace perdure::backup
