#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <string>
#include <vector>

#include "base/caller_patience.h"
#include "base/fifo.h"
#include "calls/rpc.h"
#include "io/timer.h"

namespace perdure::calls {

/// The output gate of one life of one caller: it decides when each call, cancel and settle may go
/// to its server's Outbox. On each handle, calls leave in the order of their admission.
///
/// - A write, a cancel and a settle wait until their causes are committed.
/// - A read has no effect, so it needs no commit. But a later write on its handle waits until the
///   read's result is committed. Otherwise a replay could make the read again, and see that write.
/// - Nothing follows a call that may wait, until that is answered. So a server holds at most one
///   waiting call for each handle, and needs no credit for it. A close cancels such calls.
/// - A guarded write leaves with a deadline from the Sender, and waits until that has one.
/// - The notice of a renewal waits for nothing, since the log may stall for a whole term.
/// - Nothing leaves by a route that a call *bars*, until that call is retired.
///
/// Marks must never decrease. Destroying the gate withdraws the calls in flight, whose successors
/// in the next life carry the same IDs.
class Gate {
 public:
  /// A caller with no log gives every mark as zero, and its writes do not wait for reads.
  Gate(io::Loop& loop, Client& client, Caller caller, Sender& sender, bool has_log);
  ~Gate();

  [[nodiscard]] Mark committed() const { return committed_; }
  /// Make one for each server, and keep it in place for as long as the gate lasts.
  [[nodiscard]] Route make_route(const std::string& server);

  /// The call is kept at, across lost connections and restarts, until the sender has its answer.
  void admit(Rpc& rpc, Route& route, Mark causes);
  /// It overtakes the handle's queue. The answer is ECANCELED, or a write's original outcome.
  void cancel(Rpc& rpc, Mark causes);
  /// The renewal still leaves in its turn, but no longer keeps its lease until then.
  void end_notice(Rpc& renewal);
  /// For a call that was answered with LATE. It leaves again, in its first order on its handle.
  void take_back(Rpc& rpc);
  /// The Sender may now vouch for writes that wait.
  void look_again();
  /// Lets go of a call whose answer is recorded at `result`. If the caller has a log, a write is
  /// then settled. True if other calls now wait for that commit.
  bool retire(Rpc& rpc, Mark result);
  /// Lets the server free the handle's records up to `sequence`, and its mark too if `closed`.
  void settle(Route& route, HandleId handle, std::uint64_t sequence, bool closed, Mark causes);
  /// The closed handles that the route's server may not have been told to forget, each with the
  /// sequence of its close.
  [[nodiscard]] std::map<HandleId, std::uint64_t> unconfirmed_closes(const Route& route);
  /// No further call leaves by this route until it is released. False if it is held already.
  [[nodiscard]] bool hold(const Route& route);
  void release(const Route& route);
  [[nodiscard]] bool is_held(const Route* route) const {
    return std::ranges::count(held_, route) > 0;
  }
  /// An admitted call bars its route once it has left, and those ahead of it on its handle are
  /// retired. It must not wait at its server.
  void bar_once_out(Rpc& rpc);
  /// An admitted call, the first on its handle, bars its route now, and passes any other bar.
  void bar_now(Rpc& rpc);
  /// A call that bars the route and is at its server, or null.
  [[nodiscard]] const Rpc* bar_at_server(const Route* route) const;
  /// A server has found this life fenced or diverged, so nothing more may leave.
  void shut() { is_shut_ = true; }

  void on_committed(Mark mark);

 private:
  using Calls = List<Rpc, &Rpc::in_gate>;

  /// A handle that has calls.
  struct Lane {
    Calls gated;
    /// Those that have left, or were cancelled before they could. Only the last may be a waiter.
    Calls out;
    std::uint32_t reads_out = 0;
    /// Some of `out` have been taken back, and wait for the others' answers.
    bool has_late = false;
    /// Where the latest result of a read is recorded.
    Mark read_result;
  };

  /// What to do once `causes` is committed.
  struct Wait {
    enum class For : std::uint8_t { lane, cancel, settle };
    Mark causes;
    For what = For::lane;
    /// The settle frees a mark or much room, so it does not wait long for a call to ride with.
    bool is_urgent = false;
    bool closed = false;
    HandleId handle;
    std::uint64_t sequence = 0;
    Route* route = nullptr;
    /// To cancel. Null if that is no longer wanted.
    Rpc* rpc = nullptr;
  };

  struct Bar {
    const Route* route;
    /// Null once it is retired. The bar lasts for that turn, in which another may take its place.
    Rpc* rpc;
  };

  [[nodiscard]] bool is_barred(const Rpc& rpc) const;
  void raise_bar(Rpc& rpc);
  void raise_due_bar(Lane& lane);
  void pass_bar_toward_close(Lane& lane);
  void lift_bars();
  void wait(const Wait& wait);
  void perform(const Wait& wait);
  void drain(Lane& lane);
  /// False while the calls that were taken back must stay in `out`.
  static bool regate_late(Lane& lane);
  [[nodiscard]] bool set_deadline(Rpc& rpc);
  void cancel_now(Rpc& rpc);
  void answer_cancelled_read();

  io::Loop& loop_;
  Mark committed_;
  /// Of the latest answer, or else of the start.
  Instant answered_at_ = loop_.turn_time();
  CallerPatience patience_;
  bool has_log_;
  bool is_shut_ = false;
  boost::unordered_flat_map<HandleId, Lane, std::hash<HandleId>> lanes_;
  /// In the order of their causes. There are at most three for each call.
  Fifo<Wait, 3> waits_;
  std::vector<const Route*> held_;
  std::vector<Bar> bars_;
  Caller caller_;

  Client& client_;
  Sender& sender_;
  /// Those whose sender has yet to be told.
  Fifo<Rpc*, 1> cancelled_reads_;
  io::Deferred answer_{loop_, [this] { answer_cancelled_read(); }};
  io::Deferred lift_{loop_, [this] { lift_bars(); }};
};

}  // namespace perdure::calls
