#pragma once

#include <boost/container/devector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "io/loop.h"
#include "io/network.h"
#include "kit/core/identity.h"
#include "kit/core/renewal.h"
#include "kit/core/replies.h"

namespace perdure::kit {

/// A server's connections. It checks each hello, answers pings, grants credit, turns messages into
/// Arrivals, and turns Replies into messages.
class Front {
 public:
  struct Events {
    /// `take` or `take_closed` has something to give.
    std::function<void()> on_work;
    /// A client has seen a position that is not on the lineage. It must not destroy the Front.
    std::function<void(const std::string& evidence)> on_disproved;
    /// Optional: a client says that this renewal waits.
    std::function<void(const Renewal&)> on_notice;
    /// Optional: as in Service::kept_waiting.
    std::function<std::optional<std::vector<ProcessId>>()> kept_waiting;
  };
  /// A message is sent at the end of the loop's turn, unless the loop is about to block.
  enum class Haste { usual, at_once };

  Front(const io::Loop& loop, io::Port& port, const Identity& identity, const Lineage& lineage,
        Events events);

  /// What has arrived, except from clients that are not reading their replies.
  [[nodiscard]] Arrivals take();
  /// Those that clients have given notice of since the last call, and those that `take` has left.
  [[nodiscard]] std::vector<Renewal> take_renewals();
  /// The connections that have ended.
  [[nodiscard]] std::vector<ConnectionId> take_closed() { return std::exchange(closed_, {}); }
  [[nodiscard]] bool has_work() const { return !with_work_.empty() || !closed_.empty(); }
  /// Takes them for later arrivals.
  void reuse(Arrivals& spent);

  /// Empties `replies`. Call `send` before returning to the loop.
  void gather(Replies& replies);
  /// One message to each connection for which anything has been gathered.
  void send(Haste haste = Haste::usual);
  /// Tells those clients, and any with unfinished messages, that replies wait for the volume's
  /// shard. False if there is none. Every message says so until `end_hold`, which needs a `send`.
  /// If it `is_quiet`, no message is sent only for that.
  bool announce_hold(std::string cause, const std::set<ConnectionId>& awaiting, bool is_quiet);
  void end_hold();
  /// Makes every client send its unanswered calls again, after a pause.
  void refuse_all(const std::string& reason);
  [[nodiscard]] std::size_t connections() const { return connections_.size(); }
  [[nodiscard]] std::uint64_t answers() const { return answers_; }

 private:
  /// One that has not been worked through.
  struct Message {
    std::uint32_t arrivals_left = 0;
    std::uint32_t calls = 0;
  };

  struct Connection {
    ConnectionId id;
    std::unique_ptr<io::Link> link;
    /// From its hello, and 0 before that.
    std::uint64_t number = 0;
    /// It has been told to go, and whatever it still sends is ignored.
    bool refused = false;
    bool knows_of_hold = false;
    /// Not yet taken. While there are any, it is in `with_work_`.
    Arrivals arrivals;
    /// In order, from the one at `first_message`.
    boost::container::devector<Message> messages;
    std::uint64_t first_message = 1;
    /// In those messages.
    std::size_t calls = 0;

    // From `gather` until `send`.
    bool is_addressed = false;
    /// The tickets of the calls that lack room.
    std::vector<std::uint64_t> lacking_room;
    std::string answers;
  };

  void accept(std::unique_ptr<io::Link> link);
  void on_message(Connection& connection, std::string_view bytes);
  Result<Arrivals> read(Connection& connection, std::string_view bytes);
  Result<> read_arrival(Arrival::Kind kind, std::string_view bytes, Arrivals& into);
  Result<> note(const calls::Notice& notice);
  Result<> check(const calls::Hello& hello);
  Result<> check(const names::Position& known);
  void answer_ping(Connection& connection);
  void reply(Connection& connection, Haste haste);
  void refuse(Connection& connection, const std::string& reason);
  void close(Connection& connection);

  const io::Loop& loop_;
  std::string name_;
  std::string volume_;
  const Lineage& lineage_;
  Events events_;
  ConnectionId last_id_;
  boost::unordered_flat_map<std::uint64_t, std::unique_ptr<Connection>> connections_;
  std::vector<Connection*> with_work_;
  /// Those that `send` has something for.
  std::vector<Connection*> addressed_;
  std::vector<ConnectionId> closed_;
  /// By the renewal's ID and ballot, so that repeats take no room.
  std::map<std::tuple<Holder, std::uint64_t, Ballot>, Renewal> noticed_;
  /// The one that was used last comes first, since it is the likeliest to be in the CPU's cache.
  Arrivals spare_;
  std::uint64_t answers_ = 0;
  /// ToClient.worked.
  std::uint64_t worked_ = 0;
  std::optional<std::string> held_because_;
  Hold serving_;
};

/// Says how a position that is not on a lineage came to be known.
[[nodiscard]] std::string evidence_of(std::string_view witness, const names::Position& position);

}  // namespace perdure::kit
