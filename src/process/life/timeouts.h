#pragma once

#include <functional>
#include <map>

#include "calls/client.h"
#include "io/loop.h"
#include "process/life/call_table.h"
#include "process/life/gate.h"

namespace perdure::process {

/// Decides when a call has waited its whole allowance. The count leaves out the runtime's own
/// delays: a commit, a rebuilt connection, a stalled node. It starts afresh in each life.
class Timeouts {
 public:
  Timeouts(io::Loop& loop, const calls::Client& client, const CallTable& table, const Gate& gate,
           std::function<void(CallId)> on_timeout)
      : loop_(loop),
        client_(client),
        table_(table),
        gate_(gate),
        on_timeout_(std::move(on_timeout)) {}

  /// The count waits for `causes` to be committed.
  void start(CallId call, Mark causes);
  /// The call has only now passed the gate.
  void on_released(CallId call);
  void stop(CallId call) { counts_.erase(call); }

 private:
  struct Count {
    Instant since;
    Mark causes;
  };

  void check_at(Instant when);
  void check();

  io::Loop& loop_;
  const calls::Client& client_;
  const CallTable& table_;
  const Gate& gate_;
  std::function<void(CallId)> on_timeout_;
  std::map<CallId, Count> counts_;
  /// One timer serves all calls, and is left running when they are answered.
  Hold timer_;
  Instant due_ = Instant::max();
};

}  // namespace perdure::process
