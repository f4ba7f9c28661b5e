#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "files/vfs.h"
#include "guest/host/launcher.h"
#include "kernel/fast_path/lender.h"
#include "kernel/kernel.h"
#include "kernel/objects/internet/conversations.h"
#include "kernel/objects/internet/lines.h"
#include "kernel/objects/pipe.h"
#include "kernel/objects/unix_network.h"
#include "kernel/proc/proc_tree.h"
#include "kernel/records.h"
#include "kernel/requests.h"
#include "kernel/signals/io_signals.h"
#include "kernel/upgrade/intake_pause.h"
#include "kernel/upgrade/upgrade_barrier.h"
#include "kernel/written_names.h"

namespace perdure::kernel {

/// For each image. Past either, clone(2) fails with EAGAIN.
inline constexpr std::size_t threads_max = 1024;
static_assert(threads_max < stub::threads_max);
inline constexpr std::size_t processes_max = 256;

class TimerFile;

/// Whose turn it is, and what Outside has been asked for.
struct Schedule {
  /// The thread that runs next, or that ran last.
  int running_thread = 0;
  /// The traps that it may make before another gets a turn.
  std::uint32_t turn_left = 0;
  /// As last given to outside::Time::wake_at.
  std::optional<Duration> wake_at;
  /// How much of the image's CPU time has been charged to threads.
  Duration cpu_time_charged{};
  Duration system_time_charged{};
  /// Set if a jump of the wall clock would outdate `wake_at`: its offset when that was worked out.
  std::optional<Duration> wall_offset;
  /// When the blocked threads were last served: the count of resumes, and of pending signals.
  std::uint64_t resumes_served = 0;
  std::uint64_t signals_served = 0;
};

/// How many cores the image has kept busy. It is worked out only when a program asks.
struct Load {
  /// Over about 1, 5 and 15 minutes, in units of which a core has `one`.
  using Averages = std::array<std::int64_t, 3>;
  static constexpr std::int64_t one = 1 << 16;

  Averages averages{};
  /// The running time and the CPU time that they reach to.
  Duration measured_at{};
  Duration cpu_time{};
};

/// Of an image whose first process has ended, while others run on.
struct Aftermath {
  /// The first process's, which will be the image's.
  Ending ending;
  /// They have been sent SIGTERM, since nothing else could ever have woken them.
  bool is_terminating = false;
};

/// Everything in one image. It keeps the records; the scheduler and the handlers act on them.
/// Making, restoring and destroying it call nothing in Outside.
class System {
 public:
  System(guest::Launcher& launcher, outside::Outside& outside, outside::Spec spec);

  /// Fills a new System with the first process, whose thread has yet to load the program.
  /// `trace` is a descriptor or -1.
  Result<> create(int trace, const Origin& origin);
  /// Fills a new System from a checkpoint.
  Result<> restore(std::string_view bytes, image::Source& source, int trace);
  [[nodiscard]] Result<std::string> save(image::Snapshot& snapshot);
  /// ENOTSUP unless a SavedKernel of that version can be read.
  static Result<> check_saved_version(std::uint32_t found);

  /// The log's until `convert`, and after it within each system call that had begun by then.
  [[nodiscard]] outside::Emulation emulation() const { return vfs_.emulation(); }
  [[nodiscard]] bool has(outside::Quirk quirk) const { return vfs_.has(quirk); }
  void convert();

  [[nodiscard]] outside::Outside& outside() const { return outside_; }
  [[nodiscard]] const outside::Spec& spec() const { return spec_; }
  void limit_memory(std::uint64_t bytes) { spec_.set_memory_bytes_max(bytes); }
  [[nodiscard]] bool is_parallel() const { return spec_.has_parallel_cores(); }
  [[nodiscard]] files::Vfs& vfs() { return vfs_; }
  [[nodiscard]] UnixNetwork& unix_network() { return unix_network_; }
  [[nodiscard]] Lines& lines() { return lines_; }
  [[nodiscard]] Conversations& conversations() { return conversations_; }
  [[nodiscard]] Requests& requests() { return requests_; }

  /// By ID, which is the order of every choice among them.
  [[nodiscard]] std::map<int, Process>& processes() { return processes_; }
  [[nodiscard]] std::map<int, Thread>& threads() { return threads_; }
  /// Null if there is none, or it has been reaped or has ended.
  [[nodiscard]] Process* find_process(int id);
  [[nodiscard]] Thread* find_thread(int id);
  [[nodiscard]] std::vector<Thread*> threads_of(const Process& process);
  /// Its affinity mask.
  [[nodiscard]] std::uint64_t cores_of(const Thread& thread) const;

  [[nodiscard]] const Identity& identity() const { return identity_; }
  /// Null once it has ended.
  [[nodiscard]] Process* first_process();
  /// For a thread or process. None is reused until all have been.
  [[nodiscard]] int new_id();
  [[nodiscard]] int last_id() const { return last_id_; }
  /// For whatever else needs a rising number.
  [[nodiscard]] std::uint64_t new_serial() { return ++last_serial_; }
  Process& add_process(int id, const files::Context& context);
  Thread& add_thread(int id, Process& process);
  /// Gives a thread its process's ID, as execve(2) does. Any other that has it must have ended.
  void make_leader(Thread& thread);
  /// Removes ended threads and reaped processes. Call it when nothing refers to them.
  void sweep();

  /// If the host cannot start either of these, the image is lost.
  Result<std::shared_ptr<Space>> empty_space_like(const Space& original);
  Result<std::shared_ptr<Space>> copy_space(const Space& original);
  /// Each once, in the order of their first processes, after that of the image's first.
  [[nodiscard]] std::vector<Space*> spaces() const;
  /// The pages that the address spaces could touch, if that leaves room for `wanted` more bytes.
  /// Otherwise those that they have touched, which costs a log entry.
  [[nodiscard]] std::uint64_t memory_in_use(std::uint64_t wanted);
  /// ENOMEM if that many more would pass the Spec's limit.
  Result<> check_memory_for(std::uint64_t bytes);
  [[nodiscard]] Duration host_cpu_time() const;

  /// The cause, if the host has failed the image. Nothing may reach Outside after that.
  [[nodiscard]] const std::optional<Error>& lost();
  void lose(Error cause);

  /// Tells the operator that the program asked for something that is not emulated, once a life.
  void report_unsupported(std::string_view what) { report_once("unsupported ", what); }
  void report_once(std::string_view prefix, std::string_view what);

  Schedule schedule;
  Load load;
  Lender lender;
  /// Set while a system call's handler runs.
  Thread* calling_thread = nullptr;
  /// In no fixed order.
  std::set<const TimerFile*> timer_files;
  Pipes pipes{.system = this};
  IoSignals io_signals;
  WrittenNames written_names;
  /// The first thread is still loading the program.
  bool starting = true;
  std::optional<Aftermath> aftermath;
  /// The latest signal from an operator, or 0.
  int operators_signal = 0;
  /// And all of them.
  SignalSet operators_signals = 0;
  /// Whose upgrade point last counted, or 0.
  int point_thread = 0;
  UpgradeBarrier upgrade_barrier;
  IntakePause intake_pause;
  /// Set once the last process has ended. The image ends when its last writes are answered.
  std::optional<Ending> ending;
  /// SIGKILL has come since, and cuts that wait short.
  bool killed_while_ending = false;
  /// For that wait.
  [[nodiscard]] files::Memo& ending_memo() { return ending_memo_; }

 private:
  [[nodiscard]] bool holds_socket(int process, const UnixEndpoint& socket);

  void take_identity(Identity identity);
  [[nodiscard]] guest::HostOptions host_options(int trace) const;
  Result<std::shared_ptr<Space>> make_space(Result<std::unique_ptr<guest::AddressSpace>> guest);

  guest::Launcher& launcher_;
  outside::Outside& outside_;
  outside::Spec spec_;
  Duration cpu_time_spent_{};
  std::optional<Error> lost_;
  std::set<std::string, std::less<>> reported_;
  Identity identity_;
  int last_id_ = init_process_id;
  std::uint64_t last_serial_ = 0;

  // Each of these refers to those before it.
  ProcTree proc_tree_{*this};
  Requests requests_;
  Lines lines_{outside_};
  files::Vfs vfs_;
  UnixNetwork unix_network_;
  Conversations conversations_{outside_, unix_network_, vfs_,
                               std::bind_front(&System::holds_socket, this)};
  std::map<int, Process> processes_;
  std::map<int, Thread> threads_;
  files::Memo ending_memo_;
};

}  // namespace perdure::kernel
