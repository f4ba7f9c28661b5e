#pragma once

#include <functional>
#include <string>

#include "calls/gate.h"
#include "process/calls/lock_keeper.h"
#include "process/targets/call_target.h"

namespace perdure::process {

/// Sends calls to the site's servers, through the life's output gate.
class ServerTarget final : public CallTarget, private calls::Sender {
 public:
  ServerTarget(const TargetContext& context, const KnownServers& servers, LockKeeper& locks,
               std::function<void()> on_fenced);

  void start(Call& call) override;
  /// It keeps its ID, so its server runs it at most once.
  void resume(Call& call) override { start(call); }
  void cancel(Call& call) override;
  /// If the call may get a message that must go back, later calls to its server wait for that. They
  /// would otherwise miss the message, and get the one behind it.
  void on_forgotten(Call& call) override;
  void on_recorded(Call& call) override;
  [[nodiscard]] CallReport report_on(const Call& call) const override;

  [[nodiscard]] const calls::Gate& gate() const { return gate_; }
  void on_committed(Mark mark) { gate_.on_committed(mark); }
  /// The call has been granted a standing lease, which is renewed from now on.
  void on_standing(const Call& call);
  void on_lease_refused(const Call& call) { locks_.doubt(call.server->name); }
  /// Lets the server forget a handle whose close an earlier life saw answered.
  void settle_close(KnownServer& server, HandleId handle, std::uint64_t sequence);
  [[nodiscard]] auto unconfirmed_closes(const calls::Route& route) {
    return gate_.unconfirmed_closes(route);
  }
  /// It has left, or its server has yet to answer the farewell of an earlier process of the name.
  [[nodiscard]] bool waits_for_server(const Call& call) const;
  /// The oldest call that waits for a server, in words. Empty if there is none.
  [[nodiscard]] std::string waiting_for() const;

 private:
  calls::Route& route_to(KnownServer& server);
  void await_farewells(const KnownServer& server);
  /// Withdraws those that name no server of the site.
  void check_attaches();
  void on_answer(calls::Rpc& rpc, calls::Answer::Kind kind) override;
  std::optional<Instant> vouch_for(calls::Rpc& rpc) override;

  const TargetContext& context_;
  calls::Gate gate_;
  std::function<void()> on_fenced_;
  LockKeeper& locks_;
  /// Runs while an attach waits.
  io::Timer attach_check_{context_.facilities.loop, [this] { check_attaches(); }};
  Lifetime lifetime_;
};

}  // namespace perdure::process
