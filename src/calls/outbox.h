#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "calls/rpc.h"

namespace perdure::calls {

/// What a node has still to say to one server, or to hear from it. It does no I/O.
///
/// Each caller's calls leave in order, as far as credit allows, and in that order again on each new
/// connection until they are answered. Callers take turns, a call at a time. Those with a backlog
/// get every other turn, and never all the credit, so that a lone call does not wait for them.
class Outbox {
 public:
  /// As the message Settle.
  struct Settlement {
    ProcessId process;
    ShardId shard;
    Ballot ballot;
    HandleId handle;
    std::uint64_t sequence = 0;
    bool closed = false;
  };

  void add(Rpc& rpc);
  /// Ends a call that is waiting at the server. `abandon` is as in the message Cancel.
  void recall(const Rpc& rpc, bool abandon);
  /// Takes a call out, as answered.
  void remove(Rpc& rpc);
  void settle(Settlement settlement);
  void drop_settles() { settles_.resize(settles_sent_); }

  /// Those that the server has yet to work through, sent or not.
  [[nodiscard]] const auto& settles() const { return settles_; }
  /// Null if it has been answered or withdrawn.
  [[nodiscard]] Rpc* find(Ticket ticket) const;
  /// The calls for other volumes than the present one, in order.
  [[nodiscard]] std::vector<Ticket> set_aside() const;

  /// Starts over for a new connection, to `volume`.
  void rewind(const std::string& volume);
  /// The same for a server that may be full, and would then refuse the same calls again. Calls that
  /// need no room go first, and the callers that have just had a turn go last. The handles of the
  /// calls whose tickets are `lacking_room` go behind their callers' other handles.
  void rewind_after_refusal(std::span<const std::uint64_t> lacking_room = {});
  /// Whether `compose` would add anything. Settles only ride along with other work, unless
  /// `force_settles`.
  [[nodiscard]] bool has_work(bool force_settles) const;
  /// Appends what there is to send, as fields of a ToServer.
  void compose(std::string& out, bool force_settles);
  /// How far the server's clock is ahead of the client's, at least. While that is not known, every
  /// deadline is sent as one that has passed, and the answer brings the clock.
  void set_clock_lead(std::optional<Duration> lead) { clock_lead_ = lead; }
  /// False if the server claims to have finished more than was sent.
  [[nodiscard]] bool on_receipt(std::uint32_t finished, std::uint32_t credit);

  /// Calls for the present volume, sent or not.
  [[nodiscard]] bool has_calls() const { return !sent_.empty() || has_unsent(); }
  [[nodiscard]] bool has_unsent() const { return !lone_.empty() || !backlogged_.empty(); }
  [[nodiscard]] bool has_set_aside() const { return !aside_.empty(); }
  [[nodiscard]] bool has_settles() const { return settles_.size() > settles_sent_; }
  /// The server has yet to work through some of its messages.
  [[nodiscard]] bool is_queueing() const { return !flights_.empty(); }
  /// The server has got to that call, and keeps it until it has something to give.
  [[nodiscard]] bool is_parked(const Rpc& rpc) const {
    return rpc.is_waiter() && rpc.stage == Rpc::Stage::sent && rpc.flight < flights_finished_;
  }
  [[nodiscard]] bool expects_reply() const { return has_calls() || !flights_.empty(); }

 private:
  using Calls = List<Rpc, &Rpc::in_outbox>;
  using Routes = List<Route, &Route::turn>;

  struct Load {
    std::uint32_t calls = 0;
    std::uint32_t bytes = 0;

    void operator+=(Load other) { *this = {calls + other.calls, bytes + other.bytes}; }
    void operator-=(Load other) { *this = {calls - other.calls, bytes - other.bytes}; }
  };
  /// A message that the server has not yet worked through, or all of those together.
  struct Flight {
    Load all;
    /// The part that came from `backlogged_`.
    Load backlog;
    std::uint32_t settles = 0;
  };

  void line_up(Rpc& rpc);
  [[nodiscard]] bool may_send_lone() const;
  [[nodiscard]] bool may_send_backlog() const;
  void send_next(std::string& out, bool is_backlog, Flight& flight);

  Ticket last_ticket_;
  /// Every call. Each is also in `sent_`, in `aside_` or in its route's queue.
  boost::unordered_flat_map<Ticket, Rpc*, std::hash<Ticket>> calls_;
  /// In the order of sending.
  Calls sent_;
  Calls aside_;
  /// Routes with calls queued: those that had no other call under way, and the rest.
  Routes lone_;
  Routes backlogged_;
  bool is_backlogs_turn_ = false;
  /// A connection was given up with work on it, which the server may yet receive.
  bool left_stragglers_ = false;
  std::uint32_t credit_ = credit_min;
  std::optional<Duration> clock_lead_;
  /// Oldest first, and the sum of their loads.
  boost::container::small_vector<Flight, 2> flights_;
  Flight in_flight_;
  std::uint64_t flights_finished_ = 0;
  /// The first `settles_sent_` are in flight. Each stands for at least one answered call.
  boost::container::small_vector<Settlement, 2> settles_;
  std::size_t settles_sent_ = 0;
  /// Encoded, at most two for each waiting call.
  std::string cancels_;
  /// The present one, or empty if none is known.
  std::string volume_;
};

}  // namespace perdure::calls
