#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/id.h"
#include "base/result.h"
#include "base/time.h"
#include "calls/call.pb.h"

namespace perdure::outside {

/// Calls that have been started and not yet forgotten, for each process.
inline constexpr std::size_t calls_max = 4096 + 256;
/// Release 0.1.0's, which holds while its logs replay.
inline constexpr std::size_t old_calls_max = 4096;

struct Answer {
  calls::Outcome outcome;
  /// The handle that the call opened. Whoever takes it must close it.
  std::optional<HandleId> opened;
  /// The host file that the call pinned.
  std::optional<FileId> pinned;
};

/// Whatever takes time is a call. Starting one fails with EAGAIN at `calls_max`. Answers appear
/// only between the kernel's steps.
class Calls {
 public:
  /// Opens a server's root, or a folder under it. EACCES unless the Spec grants or mounts that.
  virtual Result<CallId> attach(std::string_view server, std::string_view folder) = 0;
  /// Calls on a handle apply in this order. One that is stale is answered with ESTALE.
  virtual Result<CallId> call(HandleId handle, const calls::Operation& operation) = 0;
  /// The same, for a write under quirk::writes_behind. It may be held back, so that it can grow,
  /// until the handle's next call or answer, or `hasten`.
  virtual Result<CallId> call_soon(HandleId handle, const calls::Operation& operation) = 0;
  /// Adds to the last string of a call that is still held back. False if it is not.
  virtual bool extend(CallId call, std::string_view bytes) = 0;
  virtual void hasten(CallId call) = 0;
  /// Looks at the host's files; host/query.h has the operations.
  virtual Result<CallId> ask_host(calls::Operation operation) = 0;
  /// Uses the host's network; outside/network.h has the operations.
  virtual Result<CallId> ask_network(calls::Operation operation) = 0;
  /// Answers strings[0]: the next bytes of standard input, or none at its end. One at a time.
  virtual Result<CallId> read_input() = 0;
  /// Answers once everything appended so far, to any stream, is durable.
  virtual Result<CallId> sync_streams() = 0;
  /// Does nothing, and answers once the node has seen to its other work and the log has room.
  virtual Result<CallId> yield() = 0;
  /// Answers strings[0]: up to `size` bytes, at most 1 MiB; or ERANGE if they were trimmed.
  virtual Result<CallId> read_stream(std::string_view stream, std::uint64_t offset,
                                     std::size_t size) = 0;

  /// Null until it is answered, then valid until `forget`.
  [[nodiscard]] virtual const Answer* answer(CallId call) const = 0;
  /// Some call has yet to be answered.
  [[nodiscard]] virtual bool awaits_answer() const = 0;
  /// Rises whenever the process acts on a server or the network, or learns something from one. Its
  /// output, the host's files and its conversations do not count.
  [[nodiscard]] virtual std::uint64_t outside_uses() const { return 0; }
  /// Starts the call's timeout afresh. It leaves out time away and the runtime's own delays.
  virtual void set_timeout(CallId call, Duration allowance) = 0;
  /// The timeout last set has run out. The call itself goes on.
  [[nodiscard]] virtual bool timed_out(CallId call) const = 0;
  /// Just before the program is told of a timeout, which may be long after that ran out. If the
  /// server has returned meanwhile, the timeout starts afresh instead, and this is true.
  virtual bool withdraw_timeout(CallId /*call*/) { return false; }
  /// The calls that have been answered or have timed out since this was last asked, so that nobody
  /// need scan them all. It may name others too, is not part of the image, and lasts until the
  /// next.
  [[nodiscard]] virtual std::span<const CallId> take_news() = 0;

  /// Asks the server to answer ECANCELED if it has not yet run the call.
  virtual void cancel(CallId call) = 0;
  /// Drops the answer. An unanswered call still runs, and a handle that it opens is closed.
  virtual void forget(CallId call) = 0;
  /// The same, for an answer that the program was never given. A message goes back to its queue.
  virtual void abandon(CallId call) = 0;
  /// Returns the message that the call has got to its queue, by a call of its own, and drops the
  /// answer. ENOMSG if it has none to return.
  virtual Result<CallId> give_back(CallId call) = 0;
  /// A call that nobody waits for keeps its place among `calls_max` until it is answered.
  [[nodiscard]] virtual bool has_room_to_abandon() const = 0;
  /// The writes with guards that may yet run, though the program has dropped or cancelled them or
  /// seen them time out. Oldest first.
  [[nodiscard]] virtual std::vector<CallId> stray_writes() const = 0;
  /// Closes the handle behind its calls, without waiting.
  virtual void close(HandleId handle) = 0;

 protected:
  ~Calls() = default;
};

}  // namespace perdure::outside
