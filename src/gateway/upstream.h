#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "calls/client.h"
#include "calls/protocol.h"
#include "io/timer.h"

namespace perdure::gateway {

/// Calls of the gateway to one server, as a process with one life and no log.
///
/// A write cannot be skipped, since its handle's later ones follow it. So once any call has had no
/// answer for 10 s, or the server has been rebound, the whole Upstream breaks. Every call then
/// fails with ETIMEDOUT, and its owner makes another.
class Upstream : public std::enable_shared_from_this<Upstream> {
 public:
  /// Called once, perhaps at once. A refusal comes as an Error.
  using Done = std::move_only_function<void(Result<calls::Outcome>)>;
  using Opened = std::move_only_function<void(Result<calls::Capability>)>;

  Upstream(io::Loop& loop, calls::Client& client, std::string server, std::string caller);

  [[nodiscard]] bool is_broken() const { return is_broken_; }
  /// It is broken, and owes its server nothing more.
  [[nodiscard]] bool has_ended() const { return session_ == nullptr; }

  /// Drops every call, and so the requests that keep this alive.
  void abandon();

  /// ENOENT if the server is of another kind. These two remember what they have opened.
  void open_root(std::string_view kind, Opened opened);
  void open_queue(const std::string& name, Opened opened);

  /// For any operation that cannot wait, and leaves nothing with its handle.
  void call(const calls::Capability& on, calls::Operation operation, Done done);
  /// For a read that may wait.
  CallId wait(const calls::Capability& on, calls::Operation read, Done done);
  /// That wait ends soon with ECANCELED, unless it has ended already.
  void cancel(CallId wait);

  /// A handle for the reads of an open file. It is closed when the last copy goes.
  std::shared_ptr<const HandleId> adopt(const calls::Capability& file);
  void read(HandleId handle, const calls::Capability& on, calls::Operation read, Done done);

 private:
  CallId send(HandleId handle, std::uint64_t sequence, const calls::Capability* on,
              calls::Operation operation, Done done);
  void on_outcome(CallId call, calls::Outcome outcome);
  void look_later();
  void look_for_delay();
  void give_up(const std::string& reason);
  void end_process();

  io::Loop& loop_;
  calls::Client& client_;
  const std::string server_;
  const calls::Caller caller_;
  std::unique_ptr<calls::Session> session_;
  bool is_broken_ = false;

  std::string kind_;
  calls::Capability root_;
  std::map<std::string, calls::Capability> queues_;

  /// Of the one handle that all writes share.
  std::uint64_t sequence_ = 0;
  HandleId last_handle_;
  /// A wait holds up its handle, so each has its own.
  std::vector<HandleId> spare_handles_;
  CallId last_call_;
  std::map<CallId, Done> calls_;
  /// When each of those that cannot wait was sent, less the `transfer_time_` of then.
  std::map<CallId, Instant> sent_at_;
  /// As in calls::Client::ServerState, at the last look. It does not count against the server.
  Duration transfer_time_{};
  io::Timer timer_;
};

/// Each has its own Upstream, so that a write which a full disk holds up fails no read.
enum class Lane : std::uint8_t { reads, writes };

class Upstreams {
 public:
  /// Ledgers and audits show `caller` in place of a process's name.
  Upstreams(io::Loop& loop, calls::Client& client, std::string caller)
      : loop_(loop), client_(client), caller_(std::move(caller)) {}
  ~Upstreams() {
    for (const auto& [server, upstream] : current_) upstream->abandon();
  }

  /// One that is not broken.
  Result<std::shared_ptr<Upstream>> find(const std::string& server, Lane lane);

 private:
  io::Loop& loop_;
  calls::Client& client_;
  std::string caller_;
  std::map<std::pair<std::string, Lane>, std::shared_ptr<Upstream>> current_;
  std::vector<std::shared_ptr<Upstream>> ending_;
};

}  // namespace perdure::gateway
