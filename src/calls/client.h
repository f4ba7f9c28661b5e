#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/id.h"
#include "base/time.h"
#include "calls/call.pb.h"

namespace perdure::calls {

class Channel;

struct Caller {
  ProcessId process;
  /// For audits.
  std::string name;
  /// Servers refuse a shard's older ballots.
  ShardId shard;
  Ballot ballot;
};

/// The calls of a caller that has no log, such as a command. Destroying it forgets the calls in
/// flight; a callback may do so. A process's own calls go through a Gate instead.
///
/// A request may leave at once. On each handle, requests are sent in the order given here.
class Session {
 public:
  struct Events {
    /// Once for each `send`, never inside it. On each handle, writes are answered in order.
    std::function<void(CallId, Outcome)> on_outcome;
    /// The server holds a different request under this ID, so the process has diverged.
    std::function<void(CallId)> on_mismatch;
    /// The server has seen a higher ballot for the shard: this life is a zombie.
    std::function<void()> on_fenced;
  };

  virtual ~Session() = default;

  /// Keeps at it, across any number of lost connections and server restarts, until it is answered.
  virtual void send(CallId call, const std::string& server,
                    std::shared_ptr<const Request> request) = 0;
  /// The writes that are sent from now on have a deadline so far ahead, unless it is zero. One that
  /// comes too late is sent again with a new one.
  virtual void set_write_life(Duration life) = 0;
  [[nodiscard]] virtual Instant last_deadline() const = 0;
  /// Overtakes the handle's queue. The call is answered with ECANCELED or its original outcome.
  virtual void cancel(CallId call) = 0;
  /// The outcomes of this handle's writes up to `sequence` will not be asked for again, so the
  /// server may free their records; and the handle's high-water mark too if the last was its close.
  virtual void settle(const std::string& server, HandleId handle, std::uint64_t sequence,
                      bool closed) = 0;
};

/// A node's way to every server. Its connections are shared by all sessions.
class Client {
 public:
  struct ServerState {
    /// False if the name service has answered and has never heard of this name.
    bool known = true;
    bool is_retired = false;
    /// When it last announced a new incarnation or its connection became ready, or now while it
    /// is known to run and is yet to be reached, or its replies wait for its shard. Time before
    /// that was the runtime's own delay, and no timeout counts it.
    Instant rebuilt_at;
    /// When it last got through some of this node's calls, which are all for `volume`, or through
    /// others' ahead of them. It takes them in turn, so until then the rest were queueing.
    Instant served_at;
    /// For how long in all long messages have been crossing a slow link, to it or from it.
    Duration transfer_time{};
    /// When this incarnation last turned the connection away, as it does with a full disk. A call
    /// that was waiting then waits for the server, whatever else it gets through.
    Instant refused_at;
    std::string volume;
    /// Empty when it answers. Otherwise why calls wait, such as "not registered".
    std::string trouble;
    /// Calls are trying to reach it, and its last dial or ping came to nothing.
    bool is_down = false;
    /// If so: the first of those that did.
    Instant down_since;
    /// It does not answer, and its shard says that no successor is on its way.
    bool is_said_down = false;
    /// It does not answer, and the name service could not have said if it had started again.
    bool may_have_restarted = false;
    /// When its last connection ended, if it has had one.
    Instant lost_at;
    /// As last announced, or 0 and empty.
    std::uint64_t incarnation = 0;
    std::string address;
  };

  virtual ~Client() = default;

  [[nodiscard]] virtual std::unique_ptr<Session> open_session(Caller caller,
                                                              Session::Events events) = 0;
  /// It lasts as long as the client.
  virtual Channel& channel_to(const std::string& server) = 0;
  /// Starts connecting now, because calls are about to follow.
  virtual void prepare(const std::string& server) = 0;
  [[nodiscard]] virtual ServerState state_of(const std::string& server) const = 0;
  /// No earlier than any outcome that the server has given. Empty before its first reply.
  [[nodiscard]] virtual Sighting last_seen(const std::string& server) const = 0;
  /// From now on, no call runs on a copy of that volume that lacks this point.
  virtual void recall(const std::string& server, const Sighting& sighting) = 0;
  /// The servers whose data lies open to a connection to this sockaddr: open_database.h.
  [[nodiscard]] virtual std::vector<std::string> servers_open_at(std::string_view /*peer*/) const {
    return {};
  }
};

}  // namespace perdure::calls
