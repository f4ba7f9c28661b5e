#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "calls/channel.h"
#include "calls/client.h"

namespace perdure::calls {

/// A Session over the client's channels.
///
/// Calls are pipelined, except that those behind a call that may wait stay here until it is
/// answered. So a server holds at most one waiting call for each handle, and needs no credit for
/// it.
class OrderedSession final : public Session, private Sender {
 public:
  using FindChannel = std::function<Channel&(const std::string& server)>;

  OrderedSession(io::Loop& loop, FindChannel find_channel, Caller caller, Events events);
  ~OrderedSession() override;

  void send(CallId call, const std::string& server,
            std::shared_ptr<const Request> request) override;
  void cancel(CallId call) override;
  void settle(const std::string& server, HandleId handle, std::uint64_t sequence,
              bool closed) override;

 private:
  struct Pending {
    Channel* channel = nullptr;
    std::shared_ptr<const Request> request;
    bool cancelled = false;
    /// Set while it is in the channel's outbox.
    std::optional<Ticket> ticket;
  };

  [[nodiscard]] const Caller& caller() const override { return caller_; }
  void on_answer(CallId call, Answer answer) override;

  void release(CallId call);
  void cancel_if_waiting(CallId call);
  void advance(HandleId handle, CallId answered);
  void release_endings();

  io::Loop& loop_;
  FindChannel find_channel_;
  Caller caller_;
  /// Shared, so that a callback may destroy the session.
  std::shared_ptr<const Events> events_;
  std::map<CallId, Pending> pending_;
  /// For each handle with a call that may wait: that call, and then those behind it.
  std::map<HandleId, std::list<CallId>> lines_;
  /// END_PROCESS calls that wait for the answers to the others on their channel.
  std::vector<CallId> endings_;
  /// A server has found this life fenced or diverged, so nothing more may leave.
  bool disowned_ = false;
  Lifetime lifetime_;
};

}  // namespace perdure::calls
