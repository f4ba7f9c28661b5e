#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "base/fd.h"
#include "base/id.h"
#include "base/result.h"
#include "calls/call.pb.h"
#include "io/loop.h"

namespace perdure::process {

/// One socket of the host, and the calls of outside/network.h that wait on it. It never blocks.
///
/// Until a stream's last byte has been taken, it is set to be reset when it closes. So the host
/// does that by itself if the node dies.
class HostSocket {
 public:
  struct Job {
    CallId id;
    std::shared_ptr<const calls::Request> request;
  };
  using Answer = std::function<void(CallId, Result<calls::Outcome>)>;

  /// `answer` must not call back into this.
  HostSocket(const io::Loop& loop, CallId opening, Answer answer)
      : loop_(&loop), opening_(opening), answer_(std::move(answer)) {}

  /// Adds the socket to `epoll`, edge-triggered and under the number of the opening call.
  void open(const calls::Operation& operation, int epoll);
  /// The same, for a connection that a listener has accepted.
  void adopt(Fd connection, int epoll);
  void add(Job job);
  /// Does all that can be done now.
  void advance();
  /// Fails the calls that wait for input or for the connection.
  void stop_listening();
  void fail_output(int error);
  [[nodiscard]] bool has_output() const { return !output_.empty(); }
  /// Nothing tells of an acknowledgement, so `advance` must be called now and then.
  [[nodiscard]] bool awaits_acknowledgement() const { return unacknowledged_.has_value(); }
  /// The host has all its bytes, and its close waits only for the peer to acknowledge them.
  [[nodiscard]] bool is_draining() const { return is_draining_; }
  /// Answers that close, and leaves the bytes to the host.
  void stop_draining();
  /// Its output may go on after it is hung up: it is datagrams, or ends with `network_close`.
  [[nodiscard]] bool may_linger() const { return !is_stream_ || is_closing_; }
  [[nodiscard]] bool is_incoming() const { return is_incoming_; }
  /// Rises whenever the host takes some.
  [[nodiscard]] std::uint64_t bytes_sent() const { return bytes_sent_; }
  /// When it first sent a stream's bytes that nothing has come after. Empty while it is not
  /// reading.
  [[nodiscard]] std::optional<Instant> unanswered_since() const {
    return receiving_ && !is_incoming_ ? asked_at_ : std::nullopt;
  }
  /// Unless the program has closed it in order, the peer gets a reset when this goes.
  void reset_unless_closed();

 private:
  Result<> start_connecting(const calls::Operation& operation, int epoll);
  Result<> join(int epoll);
  /// These three give EAGAIN if it is too soon.
  Result<calls::Outcome> finish_connecting();
  Result<calls::Outcome> send(const calls::Operation& operation);
  Result<calls::Outcome> receive();
  /// False if the first job of the output must wait on.
  bool advance_output();
  /// A close that is unanswered shows a later life that the host may have lost the last bytes.
  bool must_drain(const calls::Operation& close);
  [[nodiscard]] bool has_bytes_in_flight() const;
  void confirm_send();
  /// False if the call must wait on.
  bool conclude(CallId id, Result<calls::Outcome> result);

  const io::Loop* loop_;
  Fd fd_;
  std::optional<CallId> opening_;
  Answer answer_;
  bool is_stream_ = true;
  bool is_incoming_ = false;
  bool is_closing_ = false;
  bool is_draining_ = false;
  std::uint64_t bytes_sent_ = 0;
  std::optional<Instant> asked_at_;
  Instant greeting_until_;
  std::deque<Job> output_;
  /// How much of the first of those the host has taken.
  std::size_t sent_ = 0;
  std::optional<CallId> receiving_;
  /// The latest send, which the host has taken. A reset would drop what the peer has yet to get.
  std::optional<CallId> unacknowledged_;
};

}  // namespace perdure::process
