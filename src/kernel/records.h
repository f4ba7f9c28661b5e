#pragma once

#include <sys/resource.h>

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "files/caller.h"
#include "guest/address_space.h"
#include "kernel/identity.h"
#include "kernel/memory/space.h"
#include "kernel/signals/signal_set.h"
#include "kernel/time/countdown.h"
#include "kernel/time/deadline.h"
#include "outside/emulation.h"

namespace perdure::kernel {

/// The fs and gs bases must lie below this.
inline constexpr Address segment_base_limit = Address{1} << 47;

struct CpuTime {
  Duration total{};
  /// The part of that which went on system calls.
  Duration system{};

  [[nodiscard]] Duration user() const { return total - system; }
  CpuTime operator+(CpuTime other) const { return {total + other.total, system + other.system}; }
};

/// One that sends a signal.
struct Timer {
  /// A CPU clock is pinned. On any other, `countdown` has its own base.
  clockid_t clock = CLOCK_MONOTONIC;
  /// Zero for none.
  int signal = 0;
  /// The signal's si_value.
  std::uint64_t value = 0;
  /// Who gets the signal, or zero for the whole process.
  int thread = 0;
  Countdown countdown;
  /// Of its last signal that was taken.
  int overruns = 0;
  /// The running time before which it is not looked at.
  Duration check_at{};
};

/// Where writes to standard error have gone. A channel is a pipe or a socket.
enum class Complaints : std::uint8_t { none, to_a_file, to_a_channel };

/// What a process's threads share.
struct Process final : files::ProcessView {
  Process(int process_id, const files::Context& files_context)
      : id(process_id), context(files_context) {}

  int id;
  int parent = init_process_id;
  int group = id;
  int session = id;
  /// It has called execve(2) since it was forked.
  bool has_executed = false;
  /// By CLOCK_BOOTTIME.
  Duration started_at{};

  /// Null once it has ended. After vfork(2) it is the parent's.
  std::shared_ptr<Space> space;
  files::DescriptorTable descriptors;
  files::Context context;

  /// Those that are absent have the default action.
  std::map<int, SignalAction> actions;
  PendingSignals pending;
  /// By the ID from timer_create(2). The three of setitimer(2) have -1, -2 and -3, and
  /// that of RLIMIT_CPU has -4.
  std::map<int, Timer> timers;
  /// Those that are absent are as `limit` has them. By RLIMIT number.
  std::map<int, rlimit> limits;
  /// Its first thread's, which outlasts that.
  int nice = 0;
  /// The name that its first thread had when that ended.
  std::string last_name;
  /// PR_SET_DUMPABLE.
  bool dumpable = true;
  /// PR_SET_PDEATHSIG, or 0.
  int parent_death_signal = 0;

  /// As of the last charge: its own, and that of the children that it has waited for.
  CpuTime cpu_time;
  CpuTime children_cpu_time;
  /// Its CPU time at its last getrusage(2).
  Duration usage_asked_at{};
  /// How many of those the kernel has answered.
  std::uint64_t usage_answers = 0;
  /// Its stub may have shown it all the time since the last charge as user time.
  bool usage_on_loan = false;
  /// The most that it has been seen to hold of the host's memory, and that any of those has.
  std::uint64_t peak_bytes = 0;
  std::uint64_t children_peak_bytes = 0;

  /// By a signal, until SIGCONT.
  bool stopped = false;
  /// Its last stop or continuation, as wait(2) gives it, until its parent has asked.
  std::optional<int> unreported_change;

  /// What its parent gets when it ends, or 0.
  int exit_signal = SIGCHLD;
  /// Its parent is waiting in vfork(2).
  bool holds_parent = false;
  /// The `wait_status` that it will have, while its exit waits. Signals no longer count.
  std::optional<int> exiting_with;
  /// Set once it has ended, as wait(2) gives it.
  std::optional<int> wait_status;
  /// It has ended, but nobody is told so until its writes on mounts are answered, and its releases
  /// are over.
  bool awaits_writes = false;
  /// Those that it or a tool of its own made while a job was held, and that its parent may read:
  /// see upgrade/late_writes.h.
  Complaints complaints = Complaints::none;
  /// They include all that it has begun and that may be unfinished: see releases.h.
  files::Releases releases;
  /// Nobody will ask about it again. System::sweep removes it.
  bool reaped = false;

  [[nodiscard]] SignalAction action(int signal) const {
    const auto found = actions.find(signal);
    return found == actions.end() ? SignalAction{} : found->second;
  }

  [[nodiscard]] rlimit limit(int resource) const;

  [[nodiscard]] int pid() const override { return id; }
  [[nodiscard]] int parent_pid() const override { return parent; }
  [[nodiscard]] SignalSet ignored_signals() const override;
  [[nodiscard]] std::string memory_map() const override { return space->describe_as_of_old(); }
  [[nodiscard]] std::uint64_t memory_bytes() const override { return space->charged_bytes(); }
};

struct FutexWait {
  /// From futex_key.
  std::uint64_t key = 0;
  std::uint32_t bits = 0;
  /// Waiters are woken in this order.
  std::uint64_t ticket = 0;
};

/// What a system call does with a file in the tree, as far as another must wait for it.
struct FileUse {
  /// It goes by the cursor, and moves it.
  bool needs_cursor = false;
  /// It leaves the cursor at the file's end, wherever that was.
  bool moves_cursor_to_end = false;
  bool writes = false;
  /// It is too long for one call or step.
  bool has_pieces = false;
};

/// A blocked system call's place in the line for a file (syscalls/files/turns.h).
struct FileTurn {
  /// Checkpoints hold these numbers.
  enum class Stage : std::uint8_t {
    /// It has begun, and every call that conflicts with it waits.
    active = 0,
    /// Calls with later tickets wait.
    in_line = 1,
    /// Its turn has come, but something else holds it up. Others may pass it.
    aside = 2,
  };

  std::uint64_t ticket = 0;
  FileUse use;
  Stage stage = Stage::active;
};

/// How far a system call has got. Its number and arguments stay in the thread's registers.
struct Progress {
  /// It has blocked before.
  bool repeated_attempt = false;
  /// Only its deadline or a signal can end the wait, so it is not run again at every change.
  bool parked = false;
  /// Its last attempt ended with files::blocked().
  bool call_in_flight = false;
  std::optional<Deadline> deadline;
  std::optional<FutexWait> futex;
  std::optional<FileTurn> turn;
  /// For its first attempt: the running time at which it was made, if the stub has dozed since.
  std::optional<Duration> began_at;
  /// If it began before the image was converted: the emulation of then. It must end under that, or
  /// it might not find the calls that it has made.
  std::optional<outside::Emulation> emulation;
};

/// In a parallel image: a thread's time on a processor, until its stop has been served.
struct Run {
  guest::Processor* processor = nullptr;
  /// By the host's clock: how far `Thread::executed` has been counted.
  Instant noted_at{};
  std::optional<guest::Stop> stop;
};

/// Why a thread may have a message that another dequeued (heirs.h). Its own point clears this.
struct Legacy {
  /// The thread that had a message when it started this one, directly or not. 0 for none.
  int starter = 0;
  /// That one has ended.
  bool is_likely = false;
  /// A thread of its process that may have had a message has ended.
  bool is_possible = false;
};

struct Thread {
  Thread(int thread_id, Process& owner, outside::Outside& outside)
      : id(thread_id), process(owner), memo(outside) {}

  int id;
  Process& process;
  std::string name;

  /// Out of date only while it is executing.
  guest::Registers registers{};
  /// Out of date while it is the one loaded in its Space.
  std::string vector_state;

  /// Set while it is in a system call. Any other thread can run.
  std::optional<Progress> progress;
  files::Memo memo;

  SignalSet mask = 0;
  /// Set while a call such as ppoll(2) has replaced `mask`.
  std::optional<SignalSet> mask_to_restore;
  PendingSignals pending;
  SignalStack signal_stack;

  /// set_tid_address(2) and set_robust_list(2).
  Address clear_id_at = 0;
  Address robust_list = 0;

  /// Of its last fault. As on Linux, every later handler's frame has them.
  std::uint32_t trap_number = 0;
  std::uint32_t trap_error = 0;

  /// As of the last charge.
  CpuTime cpu_time;
  /// The system calls that it has made since.
  std::uint64_t calls_uncharged = 0;

  /// Since its latest upgrade point it has been given a message that no queue has any more.
  bool has_dequeued = false;
  /// Or it has taken one.
  bool has_taken = false;
  Legacy legacy;

  /// These four are hints, which only the program is told of.
  int nice = 0;
  /// A bit for each core, or 0 for all.
  std::uint64_t cores = 0;
  /// How late its timers may be, and what it inherited. 0 stands for Linux's default.
  std::uint64_t timer_slack_ns = 0;
  std::uint64_t first_timer_slack_ns = 0;

  /// Nothing else may touch the thread while this is set. Neither is saved.
  std::optional<Run> run;
  /// In a parallel image: for how long since the last charge.
  Duration executed{};

  [[nodiscard]] bool can_run() const { return !progress && !process.stopped; }

  /// It will not run again. System::sweep removes it.
  bool ended = false;
};

/// Space::grow_down_to, within the thread's RLIMIT_STACK.
bool grow_stack_to(const Thread& thread, Address address);

}  // namespace perdure::kernel
