#pragma once

#include <map>
#include <memory>
#include <vector>

#include "calls/gate.h"

namespace perdure::calls {

/// A Session: it keeps the records of a caller that has no log, and passes them through a Gate.
class UnloggedSession final : public Session, private Sender {
 public:
  UnloggedSession(io::Loop& loop, Client& client, Caller caller, Events events)
      : loop_(loop),
        events_(std::make_shared<const Events>(std::move(events))),
        gate_(loop, client, std::move(caller), *this, false),
        admit_endings_(loop, [this] { admit_endings(); }) {}

  void send(CallId call, const std::string& server,
            std::shared_ptr<const Request> request) override;
  void set_write_life(Duration life) override { write_life_ = life; }
  [[nodiscard]] Instant last_deadline() const override { return last_deadline_; }
  void cancel(CallId call) override;
  void settle(const std::string& server, HandleId handle, std::uint64_t sequence,
              bool closed) override;

 private:
  void on_answer(Rpc& rpc, Answer::Kind kind) override;
  std::optional<Instant> vouch_for(Rpc&) override {
    return last_deadline_ = loop_.now() + write_life_;
  }
  Route& route_to(const std::string& server);
  void admit_endings();

  io::Loop& loop_;
  Duration write_life_{};
  Instant last_deadline_{};
  /// Shared, so that a callback may destroy the session.
  std::shared_ptr<const Events> events_;
  std::map<std::string, Route> routes_;
  std::map<CallId, Rpc> calls_;
  /// END_PROCESS calls that wait for the answers to the others on their route.
  std::vector<Rpc*> endings_;
  Gate gate_;
  io::Deferred admit_endings_;
};

}  // namespace perdure::calls
