#pragma once

#include <functional>
#include <list>
#include <memory>

#include "base/fifo.h"
#include "outside/grants.h"
#include "process/calls/call_table.h"
#include "process/calls/mapping_check.h"
#include "process/life/facilities.h"

namespace perdure::process {

/// Queues the answers and timeouts of a live process's calls, and gives them to its life one at a
/// time, as events for the tape. News from outside first waits for the MappingCheck.
class Inbox {
 public:
  struct Events {
    /// Only inside `resume` and `deliver`, or from the loop.
    std::function<void(Entry&&)> on_event;
    std::function<void(std::string_view how)> on_divergence;
    /// Asked just before a timeout is delivered.
    std::function<bool(Call&)> confirm_timeout;
  };

  Inbox(Facilities& facilities, const outside::Spec& spec, const CallTable& table, Events events)
      : facilities_(facilities), grants_(spec), table_(table), events_(std::move(events)) {}

  /// Keeps events back until `resume`, even from inside `on_event`. A new inbox is paused.
  void pause() { is_paused_ = true; }
  void resume();

  void add_watch(const Call& call) { mappings_.add_watch(call); }
  /// The server whose look at a mapped file holds up the process's input, or empty.
  [[nodiscard]] std::string waiting_for() const { return mappings_.waiting_for(); }

  // These two are delivered later in the loop's turn.

  /// `pin` is the host's file that comes with the answer.
  void answer(CallId id, const calls::Outcome& outcome, std::shared_ptr<const Pin> pin = {});
  void time_out(CallId id);

  // These two wait for `deliver`.

  /// The call already holds its encoded reply.
  void add_reply(CallId id);
  /// The call's server holds another request under its ID.
  void add_mismatch(CallId id) { arrivals_.push({id, Arrival::Kind::mismatch}); }
  /// Delivers at once, unless it is paused. Never call it inside a request of the kernel.
  void deliver();

 private:
  struct Arrival {
    enum class Kind : std::uint8_t { reply, timeout, mismatch };
    CallId call;
    Kind kind = Kind::reply;
  };

  void release_held();
  void keep_to_grants(Call& call) const;
  void deliver_reply(Call& call);
  void deliver_timeout(const Call& call);

  Facilities& facilities_;
  outside::Grants grants_;
  const CallTable& table_;
  bool is_paused_ = true;
  /// In order. There is at most one reply for each call, and one timeout for each that was set.
  Fifo<Arrival, 2> arrivals_;
  /// Those that have yet to join them, in order.
  std::list<std::pair<Arrival, MappingCheck::Ticket>> held_;
  Events events_;
  io::Deferred deliver_{facilities_.loop, [this] { deliver(); }};
  MappingCheck mappings_{facilities_.loop, facilities_.client, table_,
                         [this] { deliver_.schedule(); }};
};

}  // namespace perdure::process
