#pragma once

#include <functional>
#include <map>
#include <optional>

#include "calls/gate.h"
#include "io/running_clock.h"
#include "process/calls/call_table.h"

namespace perdure::process {

/// Decides when a call times out: docs/design/calls.md has the rule, and its bounds.
///
/// Each call has one account. It is charged for the time that the call's server is away, or, if the
/// call waits by its nature, for all the time since it was sent. Once the allowance is spent, the
/// timeout is put off only while the server may yet answer.
class Timeouts {
 public:
  /// `on_timeout` must not change the table, nor call back but to `confirm`.
  Timeouts(io::Loop& loop, io::RunningClock& clock, const calls::Client& client,
           const CallTable& table, const calls::Gate& gate, std::function<void(CallId)> on_timeout)
      : loop_(loop),
        clock_(clock),
        client_(client),
        table_(table),
        gate_(gate),
        on_timeout_(std::move(on_timeout)) {}

  /// The count is kept in the call, and waits for `causes` to be committed.
  void start(Call& call, Mark causes);
  /// Whether to tell the process now of a timeout that was reported. On a crowded node its turn may
  /// come seconds later. If the server has returned meanwhile, the count starts again instead.
  [[nodiscard]] bool confirm(Call& call);
  /// Whether a timeout that was confirmed is no longer true. A starved program may come for it
  /// seconds later still.
  [[nodiscard]] bool is_outdated(const Call& call) const;

 private:
  using ServerState = calls::Client::ServerState;

  /// What a handle has sent.
  struct Lane {
    Instant last_sent;
    /// A call that may wait at the server, and so holds up the rest.
    const Call* waiter = nullptr;

    [[nodiscard]] Instant sent_at(const Call& call) const {
      return call.is_in_outbox() ? call.released_at : last_sent;
    }
  };
  using Lanes = std::map<HandleId, Lane>;

  /// What one check has found out so far.
  struct Survey {
    Instant now;
    std::optional<Lanes> lanes;
    std::map<const KnownServer*, ServerState> servers;
    bool has_put_off = false;
  };

  void check();
  /// When to look at the call again. Nothing if it has timed out.
  [[nodiscard]] std::optional<Instant> review(Call& call, Survey& survey) const;
  /// Brings its account up to date, and returns when its allowance is spent.
  [[nodiscard]] Instant charge(Call& call, Survey& survey) const;
  /// Until when a call to a server waits on if no news comes, although its allowance was spent at
  /// `due`. That is past if it does not.
  [[nodiscard]] Instant put_off_until(const Call& call, Instant due, Survey& survey) const;
  [[nodiscard]] const ServerState& state_of(const Call& call, Survey& survey) const;
  [[nodiscard]] Lanes lanes() const;
  /// The lane whose calls this one is among, or waits behind. Null if there is none.
  [[nodiscard]] const Lane* lane_of(const Call& call, Survey& survey) const;
  /// The call that may wait at the server, if it is this one or holds this one up. Otherwise null.
  [[nodiscard]] const Call* waiter_for(const Call& call, Survey& survey) const;
  /// Whether it waits only for its server to get to it.
  [[nodiscard]] bool is_queueing(const Call& call, Survey& survey) const;
  /// The last time at which the runtime, and not the server, was keeping the call waiting.
  [[nodiscard]] Instant last_delayed(const Call& call, Survey& survey) const;

  io::Loop& loop_;
  /// One timer serves all calls, and is left running when they are answered.
  io::Timer timer_{loop_, [this] { check(); }};
  io::RunningClock& clock_;
  const calls::Client& client_;
  const CallTable& table_;
  const calls::Gate& gate_;
  std::function<void(CallId)> on_timeout_;
};

}  // namespace perdure::process
