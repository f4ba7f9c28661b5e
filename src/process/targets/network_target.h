#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "process/targets/call_target.h"
#include "process/targets/host_socket.h"

namespace perdure::process {

/// Past either, a connect fails with ENOBUFS, so that programs cannot use up a node's descriptors.
inline constexpr std::size_t process_sockets_max = 256;
inline constexpr std::size_t node_sockets_max = 4096;
/// Further callers of a published port wait, so that they leave the program sockets of its own.
inline constexpr std::ptrdiff_t incoming_sockets_max = 128;

/// Carries out one life's calls of outside/network.h. Its sockets die with it, and a later life has
/// none of them, which is why no byte can be sent twice.
class NetworkTarget final : public CallTarget {
 public:
  explicit NetworkTarget(const TargetContext& context) : context_(context) {}
  ~NetworkTarget() { context_.facilities.sockets -= lines_.size(); }

  void start(Call& call) override;
  /// The earlier life may have sent it.
  void resume(Call& call) override { reset(call.id); }
  void cancel(Call& /*call*/) override {}
  /// Closes the socket that the call opened, if it did. outside/network.h says how.
  void on_forgotten(Call& call) override;
  void on_recorded(Call& /*call*/) override {}
  [[nodiscard]] CallReport report_on(const Call& call) const override;
  /// Its closed sockets must not hold up the end of the process for long.
  void on_program_ended();
  /// When each was sent that an outside server has yet to begin to answer.
  [[nodiscard]] std::vector<Instant> unanswered_requests() const;
  /// Whether this life has opened a stream to an outside server, and so may send it a request.
  [[nodiscard]] bool has_connected() const { return has_connected_; }

 private:
  struct Line {
    HostSocket socket;
    /// Set once it is hung up, while its last bytes wait for the peer to take them.
    Hold linger;
  };

  /// False, with a report, for a database that asks for no password and whose server the process
  /// was not granted.
  [[nodiscard]] bool may_connect(const std::string& address) const;
  void reset(CallId id) { answer(id, fail(ECONNRESET)); }
  /// Fails unless there is room for another socket.
  Result<> prepare_line();
  HostSocket& add_line(CallId opening);
  /// Gives callers of the published port to the calls in `accepting_`.
  void accept_callers();
  /// EAGAIN if nobody is calling, and `on_ready` will run when somebody does.
  Result<Fd> next_caller();
  void perform(HostSocket::Job job);
  void on_ready();
  /// Looks after this pause, and then after ever longer ones, for what peers have acknowledged.
  void watch_acknowledgements(Duration pause = 2ms);
  /// Lets go of the closed sockets whose bytes the host has.
  void stop_draining();
  /// Gives the peer more time to take a byte.
  void linger(CallId opening);
  void close(CallId opening);
  void answer(CallId id, Result<calls::Outcome> result);

  const TargetContext& context_;
  /// Made with the first socket.
  Fd epoll_;
  Hold watch_;
  std::map<CallId, Line> lines_;
  std::deque<CallId> accepting_;
  Hold accept_again_;
  Hold acknowledgement_check_;
  std::optional<Instant> ended_at_;
  bool has_connected_ = false;
};

}  // namespace perdure::process
