#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/id.h"
#include "base/result.h"
#include "base/time.h"
#include "calls/call.pb.h"
#include "image/snapshot.h"

namespace perdure::outside {

/// Calls that have been started and not yet forgotten, for each process.
inline constexpr std::size_t calls_max = 4096 + 256;
/// Release 0.1.0's, which holds while its logs replay.
inline constexpr std::size_t old_calls_max = 4096;
inline constexpr std::size_t append_bytes_max = 1 << 20;

/// The streams of standard output and error. A journal's name holds no slash.
inline constexpr std::string_view standard_output = "/stdout";
inline constexpr std::string_view standard_error = "/stderr";
/// The private files that a process had at its end. It is kept and removed as the output is.
inline constexpr std::string_view leftovers = "/leftovers";

[[nodiscard]] inline bool is_journal(std::string_view stream) { return !stream.starts_with('/'); }

struct Clocks {
  /// CLOCK_MONOTONIC. It stands still while the process is down or catching up.
  Duration running;
  /// CLOCK_BOOTTIME: running time and all the time away.
  Duration boot;
  /// CLOCK_REALTIME.
  Duration wall;
};

/// A smaller change between the wall clock and running time may be only a pause between readings.
inline constexpr Duration clock_jump_min = std::chrono::milliseconds(100);

/// So many calls, with so many bytes in all.
inline constexpr struct {
  std::size_t count = 32;
  std::size_t bytes = 16 << 10;
} small_calls;

/// How a program may read clocks and write output in its next run without asking the kernel. With
/// neither of these, it may not.
struct LoanTerms {
  /// The readings that it got before, to be given again in order.
  std::span<const std::int64_t> replay;
  /// What to add to the host's monotonic clock, or for `wall` to its real-time one.
  std::optional<Clocks> offsets;
  /// With `offsets`: until what running time it may sit out waits, unless Outside has a change.
  std::optional<Duration> doze_until;
  /// With `offsets`: if `small_calls` are the next to start, whatever is answered first, each is
  /// accepted and they are numbered from here.
  std::optional<CallId> next_call;
};

struct Resumes {
  std::uint64_t count = 0;
  /// In all.
  Duration away{};
};

struct Answer {
  calls::Outcome outcome;
  /// The handle that the call opened. Whoever takes it must close it.
  std::optional<HandleId> opened;
  /// The host file that the call pinned.
  std::optional<FileId> pinned;
};

/// Who took the messages that an image holds at an upgrade point. `only_thread` says that it has
/// never had another, and so also covers those whose takers release 0.1.0 did not note.
enum class Takers : std::uint8_t { only_thread, this_thread, ended_processes, ended_threads };

/// The only way from an emulated kernel to anything that it cannot compute itself.
///
/// Every result comes from the image or the log, so a replay that makes the same calls gets the
/// same results. The caller's duty is to be deterministic too: no host clock, no chance, no order
/// that depends on a pointer or a hash table. Answers appear only between the kernel's steps.
///
/// A new method needs a line in process/life/locked_outside.h.
class Outside {
 public:
  virtual ~Outside() = default;

  /// Each of these four costs a log entry.
  virtual Clocks read_clocks() = 0;
  virtual Duration read_cpu_time() = 0;
  /// What the image's pages take of the host's memory.
  virtual std::uint64_t read_resident_bytes() = 0;
  virtual std::string read_random(std::size_t count) = 0;
  /// So does this. It gives what `look` finds out about the host, or found in an earlier life.
  virtual std::string observe(const std::function<std::string()>& look) { return look(); }
  /// And this. True if the process's standing lease on that server has this token, and is known to
  /// last a while longer.
  virtual bool read_lease_is_fresh(const std::string& /*server*/, std::uint64_t /*token*/) {
    return true;
  }

  /// Before and after each run of a program. The readings of a whole run cost one log entry.
  /// `has_cpu_time` says that some may be of a CPU clock, which must then never go back behind
  /// them. `output` is as stub::Shared has it, and may be malformed.
  virtual LoanTerms lend() { return {}; }
  virtual void take_readings(std::span<std::int64_t> /*readings*/, bool /*has_cpu_time*/,
                             std::string_view /*output*/) {}
  /// True if that much more output, in any pieces, would not be refused.
  [[nodiscard]] virtual bool has_room_for_output(std::size_t /*bytes*/) const { return false; }

  /// The clocks as of the latest log entry, for free. Good for testing a deadline or stamping a
  /// file, but too old to start a sleep from.
  [[nodiscard]] virtual Clocks last_clocks() const = 0;
  /// Asks to be woken once running time reaches `deadline`. It replaces the previous request, and
  /// is part of the image. Until then, a jump of the wall clock wakes it too.
  virtual void wake_at(std::optional<Duration> deadline) = 0;
  [[nodiscard]] virtual Resumes resumes() const = 0;

  // Whatever takes time is a call. Starting one fails with EAGAIN at `calls_max`.

  /// Opens a server's root, or a folder under it. EACCES unless the Spec grants or mounts that.
  virtual Result<CallId> attach(std::string_view server, std::string_view folder) = 0;
  /// Calls on a handle apply in this order. One that is stale is answered with ESTALE.
  virtual Result<CallId> call(HandleId handle, const calls::Operation& operation) = 0;
  /// The same, for a write behind unanswered ones on its handle. It may be held back, so that it
  /// can grow, until the handle's next call or answer, or `hasten`.
  virtual Result<CallId> call_soon(HandleId handle, const calls::Operation& operation) {
    return call(handle, operation);
  }
  /// Adds to the last string of a call that is still held back. False if it is not.
  virtual bool extend(CallId /*call*/, std::string_view /*bytes*/) { return false; }
  virtual void hasten(CallId /*call*/) {}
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
  [[nodiscard]] virtual bool awaits_answer() const { return true; }
  /// Starts the call's timeout afresh. It leaves out time away and the runtime's own delays.
  virtual void set_timeout(CallId call, Duration allowance) = 0;
  /// The timeout last set has run out. The call itself goes on.
  [[nodiscard]] virtual bool timed_out(CallId call) const = 0;
  /// The calls that have been answered or have timed out since this was last asked, so that nobody
  /// need scan them all. It may name others too, is not part of the image, and lasts until the
  /// next.
  [[nodiscard]] virtual std::span<const CallId> take_news() = 0;
  /// Asks the server to answer ECANCELED if it has not yet run the call.
  virtual void cancel(CallId call) = 0;
  [[nodiscard]] virtual bool is_take(CallId /*call*/) const { return false; }
  /// The call's own handle may have closed since.
  [[nodiscard]] virtual bool has_same_server(CallId /*call*/, HandleId /*handle*/) const {
    return true;
  }
  /// The program has read the answer and keeps it. It may act on a message from now on.
  virtual void note_peek(CallId /*call*/) {}
  /// If it has peeked at that dequeue's message, it may have passed it to somebody who acts later.
  virtual void expect_work_on(CallId /*call*/) {}
  /// Drops the answer. An unanswered call still runs, and a handle that it opens is closed.
  virtual void forget(CallId call) = 0;
  /// The same, for an answer that the program was never given. A message goes back to its queue.
  virtual void abandon(CallId call) { forget(call); }
  /// Returns the message that the call has got to its queue, by a call of its own, and drops the
  /// answer. ENOMSG if it has none to return.
  virtual Result<CallId> give_back(CallId /*call*/) { return fail(ENOMSG); }
  /// A call that nobody waits for keeps its place among `calls_max` until it is answered.
  [[nodiscard]] virtual bool has_room_to_abandon() const { return true; }
  /// Closes the handle behind its calls, without waiting.
  virtual void close(HandleId handle) = 0;
  /// The handle is about to close while the program may hold writes in buffers of its own. So the
  /// messages that were taken on it count as acted on.
  virtual void expect_late_writes(HandleId /*handle*/) {}

  /// Valid for an uploaded file, and for any file pinned since the last snapshot or kept by it.
  [[nodiscard]] virtual image::PinnedFile pinned(FileId file) const = 0;

  /// Appends whole or not at all, making the stream if it is new. Returns its new end.
  virtual Result<std::uint64_t> append(std::string_view stream, std::string_view bytes) = 0;
  /// The same for a later piece of one write, which retention must not part from the earlier.
  virtual Result<std::uint64_t> append_more(std::string_view stream, std::string_view bytes) {
    return append(stream, bytes);
  }
  /// Gives up the bytes before `offset`. Offsets do not shift.
  virtual Result<> trim(std::string_view stream, std::uint64_t offset) = 0;
  [[nodiscard]] virtual std::optional<std::uint64_t> stream_end(std::string_view stream) const = 0;
  [[nodiscard]] virtual std::vector<std::string> journals() const = 0;

  /// The program is at an upgrade point. True if the thread must wait there, which only that of a
  /// parallel process can be asked to: any other is simply not run on.
  virtual bool pass_upgrade_point(Takers /*takers*/) { return false; }
  /// Costs a log entry.
  virtual bool read_upgrade_wanted() { return false; }
  /// An upgrade has started the program, and can be undone until that first asks for a change. It
  /// costs such a program a log entry.
  virtual bool read_is_on_trial() { return false; }

  /// Tells the operator, not the program: "unsupported system call io_uring_setup", say.
  virtual void report(std::string event) = 0;
};

}  // namespace perdure::outside
