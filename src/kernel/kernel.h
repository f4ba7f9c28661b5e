#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/fd.h"
#include "base/id.h"
#include "base/lifetime.h"
#include "base/result.h"
#include "image/snapshot.h"
#include "io/loop.h"
#include "kernel/inspection.h"
#include "outside/emulation.h"
#include "outside/outside.h"
#include "outside/spec.pb.h"

namespace perdure::guest {
class Launcher;
class PageKeeper;
}  // namespace perdure::guest

namespace perdure::kernel {

/// A shell's exit status for a death by signal 0.
inline constexpr int signal_status_base = 128;

/// The signal for which a shell would give this status, or 0.
[[nodiscard]] constexpr int signal_named_by(int status) {
  return status > signal_status_base ? status - signal_status_base : 0;
}

struct Ending {
  /// As a shell gives it: the exit code, or 128 plus the signal.
  int status = 0;
  /// Empty for a plain exit. Otherwise the cause, such as "SIGSEGV at 0x0".
  std::string reason;
  /// While `lost`: the errno value behind that.
  int error = 0;
  /// The signal that ended the first process, or an operator's that its own status names, as a
  /// shell's or Java's does, or one that has asked the remaining processes to stop. Otherwise 0.
  int signal = 0;
  /// The program itself gave 0. Any other `status` then says that something of its work was lost.
  bool has_succeeded = false;
};

/// What is on its way between an image's processes, in pipes and inner sockets, as the thread with
/// an upgrade point finds it.
struct PipeBacklog {
  /// Another process is at work, or somebody other than that thread has bytes to read.
  bool has_busy_reader = false;
  /// Of those bytes, the ones that an upgrade must not drop.
  std::uint64_t owed_bytes = 0;
  /// And the ones that perhaps nobody means to read, such as a jobserver's tokens.
  std::uint64_t other_bytes = 0;
  /// Some of the owed ones come from that thread's process.
  bool has_output = false;
  /// Further bytes, which wait for that thread itself.
  std::uint64_t input_bytes = 0;
  bool is_input_owed = false;
};

/// What an upgrade would find in an image at this instant.
struct Stance {
  /// A thread waits at an upgrade point.
  bool waits_at_point = false;
  /// The latest point is no longer true of every thread and child.
  bool is_barred = false;
  /// A proxy has yet to finish what it was sent, or a thread a long write.
  bool has_requests = false;
  /// A thread may be at work on a message that an ended one dequeued.
  bool has_busy_heir = false;
  PipeBacklog pipes;
};

/// What a new kernel needs besides its Spec.
struct Origin {
  /// From which it derives its host name and process IDs.
  ProcessId process;
  /// What its log was begun under.
  outside::Emulation emulation;
};

/// The Linux that one durable process sees: its threads, address spaces and descriptors.
///
/// It is a deterministic function of the program and of what Outside tells it. It never lets the
/// program run by itself: its owner calls `proceed`, and so decides when to log, replay or save.
///
/// If its Spec is parallel, it is not deterministic, and runs threads side by side. After `proceed`
/// it may then go on executing through any number of steps, until `interrupt`.
class Kernel {
 public:
  enum class State {
    ready,      ///< A thread can run. Call `proceed`.
    executing,  ///< A thread is running on the host, until `on_stop`.
    trapped,    ///< It made a system call or faulted. Call `step`.
    blocked,    ///< Every thread waits. Call `wake` after each change in Outside, or `signal`.
    ended,      ///< By the program's own doing.
    lost,       ///< The host killed it or ran short. Restore it.
  };

  /// These two block, touch neither `outside` nor the loop, and are called on a Worker. A new
  /// kernel is `blocked`, and loads the program at its first `wake`. A restored one is as saved.
  /// `trace` is the lab's write-only socket, or empty.
  static Result<std::unique_ptr<Kernel>> create(guest::Launcher& launcher,
                                                outside::Outside& outside,
                                                const outside::Spec& spec, Fd trace,
                                                const Origin& origin);
  static Result<std::unique_ptr<Kernel>> restore(guest::Launcher& launcher,
                                                 outside::Outside& outside,
                                                 const outside::Spec& spec, Fd trace,
                                                 std::string_view saved, image::Source& source);
  /// Kills its host processes, and calls nothing in Outside. `on_stop` may do this.
  virtual ~Kernel() = default;

  /// First call on the loop. `on_stop` runs when `executing` ends, and when it becomes `lost`.
  virtual void attach(io::Loop& loop, Task on_stop) = 0;

  [[nodiscard]] virtual State state() const = 0;
  virtual void proceed() = 0;
  /// Stops an executing thread at whatever instruction it has reached: `on_stop` follows, with the
  /// state `ready` or `trapped`. The program cannot tell.
  virtual void interrupt() = 0;
  /// An executing thread may be dozing: sitting out a timed wait on the host, unknown to the owner.
  /// So call this after any change in Outside. True if the state has become `trapped`.
  virtual bool rouse() { return false; }
  [[nodiscard]] virtual bool is_dozing() const { return false; }

  /// While `trapped`: a hash of the call and its arguments, by which a divergence shows.
  [[nodiscard]] virtual std::uint64_t trap_fingerprint() const = 0;
  /// Serves the trap, and whatever waits on changes in Outside since the last step or wake.
  virtual void step() = 0;
  virtual void wake() = 0;
  /// True while `blocked`. A parallel kernel can also be woken while `ready` or `executing`.
  [[nodiscard]] virtual bool can_wake() const = 0;
  /// In any state: queues a signal, which the next `step`, `wake` or `preempt` acts on.
  virtual void signal(int number) = 0;
  /// In place of the Spec's. It is not saved, and a replay must set it between the same steps.
  virtual void limit_memory(std::uint64_t /*bytes*/) {}

  /// True if the current thread keeps a signal or another thread waiting.
  [[nodiscard]] virtual bool wants_preemption() const = 0;
  /// While `ready`: the kernel still hopes to end that thread's turn by itself, in a step.
  [[nodiscard]] virtual bool may_yield_soon() const { return false; }
  /// While `ready`: acts on those, at this instruction. No replay can repeat that, so the owner
  /// lets nothing out until it has a later checkpoint.
  virtual void preempt() = 0;

  /// It behaves as the release did that recorded its log, so that the log can be replayed.
  [[nodiscard]] virtual outside::Emulation emulation() const = 0;
  /// Between steps: changes to the current one. No replay can repeat this, as with `preempt`.
  virtual void convert() = 0;

  /// While `ready` or `blocked`: returns the small state, and puts the bulk into `snapshot`.
  /// It changes nothing that the program or Outside can see.
  [[nodiscard]] virtual Result<std::string> save(image::Snapshot& snapshot) = 0;
  /// In the same states: of each address space, for the work that shortens a save.
  [[nodiscard]] virtual std::vector<guest::PageKeeper*> page_keepers() = 0;

  /// While `ended` or `lost`.
  [[nodiscard]] virtual Ending ending() const = 0;
  /// That of the first process, if it has ended and others run on. Otherwise 0.
  [[nodiscard]] virtual int early_status() const { return 0; }
  /// Its last process has ended, and it waits for the outside.
  [[nodiscard]] virtual bool is_ending() const { return false; }
  /// The servers on which the program holds file locks.
  [[nodiscard]] virtual std::vector<std::string> servers_with_locks() const = 0;
  /// Of the lease behind its locks on that server, or 0.
  [[nodiscard]] virtual std::uint64_t lock_token(const std::string& /*server*/) const { return 0; }
  /// An event, like `signal`. If it holds locks under that token it is killed, and this gives true.
  virtual bool on_lease_ended(const std::string& /*server*/, std::uint64_t /*token*/) {
    return false;
  }
  [[nodiscard]] virtual bool holds_host_locks() const { return false; }
  /// A write on a mount has failed, and the program has not been told.
  [[nodiscard]] virtual bool has_untold_failure() const = 0;
  /// A socket that it had closed was reset with bytes unsent.
  [[nodiscard]] virtual bool has_dropped_bytes() const { return false; }
  /// The same has happened to one that is still open, and the program has not been told.
  [[nodiscard]] virtual bool has_cut_stream() const { return false; }
  [[nodiscard]] virtual Stance stance() const { return {}; }
  /// The first few of the files in its private folders, for the user.
  [[nodiscard]] virtual std::string name_leftovers() const { return {}; }
  [[nodiscard]] virtual bool has_private_files() const { return false; }
  /// The size of an archive of those files, or 0 if there are none.
  [[nodiscard]] virtual std::uint64_t weigh_leftovers() const { return 0; }
  /// Adds to `archive`, which has its start, until that has this size.
  virtual void pack_leftovers(std::string& /*archive*/, std::uint64_t /*size*/) const {}
  /// The program has yet to take a signal that `signal` gave it.
  [[nodiscard]] virtual bool has_untaken_signal() const { return false; }
  /// What the host has charged to the program in this life.
  [[nodiscard]] virtual Duration host_cpu_time() const = 0;
  [[nodiscard]] virtual int host_pid() const = 0;
  /// What the program's pages take of the host's memory. Replay would not repeat it.
  [[nodiscard]] virtual std::uint64_t resident_bytes() const = 0;
  /// For an operator, in any state.
  [[nodiscard]] virtual std::vector<ThreadInfo> threads() const = 0;
  [[nodiscard]] virtual HandlePaths handle_paths() const = 0;
};

}  // namespace perdure::kernel
