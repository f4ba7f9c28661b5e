#pragma once

#include <functional>
#include <map>
#include <memory>
#include <utility>

#include "process/calls/host_socket.h"
#include "process/life/facilities.h"

namespace perdure::process {

/// Past either, a connect fails with ENOBUFS, so that programs cannot use up a node's descriptors.
inline constexpr std::size_t process_sockets_max = 256;
inline constexpr std::size_t node_sockets_max = 4096;

/// Carries out one life's calls of outside/network.h. Its sockets die with it, and a later life has
/// none of them, which is why no byte can be sent twice.
class SocketTable {
 public:
  struct Events {
    /// It must not call back into the table.
    std::function<void(CallId, const calls::Outcome&)> answer;
    /// The output gate.
    std::function<void(Task)> after_commit;
  };

  SocketTable(Facilities& facilities, Events events)
      : facilities_(facilities), events_(std::move(events)) {}
  SocketTable(const SocketTable&) = delete;
  SocketTable& operator=(const SocketTable&) = delete;
  ~SocketTable() { facilities_.sockets -= lines_.size(); }

  void start(CallId id, std::shared_ptr<const calls::Request> request);
  /// For a call that an earlier life may have made.
  void reset(CallId id) { answer(id, fail(ECONNRESET)); }
  /// Closes the socket that this call opened, if it did. outside/network.h says how.
  void hang_up(CallId opening);

 private:
  struct Line {
    HostSocket socket;
    /// Set once it is hung up, while its last bytes wait for the peer to take them.
    Hold linger;
  };

  Result<> add_line(CallId opening);
  void perform(HostSocket::Job job);
  void on_ready();
  /// Gives the peer more time to take a byte.
  void linger(CallId opening);
  void close(CallId opening);
  void answer(CallId id, Result<calls::Outcome> result);

  Facilities& facilities_;
  Events events_;
  /// Made with the first socket.
  Fd epoll_;
  Hold watch_;
  std::map<CallId, Line> lines_;
};

}  // namespace perdure::process
