#pragma once

// What a scenario needs of the machines under a site. Nothing here knows about Perdure.

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/result.h"
#include "base/time.h"
#include "lab/rig/command.h"
#include "lab/rig/drive/speed.h"

namespace perdure::lab {

/// Places in a Rig's list of machines.
using Victims = std::vector<int>;

/// A command that stands ready on a machine, so that starting it costs the lab nothing.
class Job {
 public:
  virtual ~Job() = default;
  /// Does nothing if the machine has lost power since the job was prepared.
  virtual void start() = 0;
  /// Fails if the command does. Whatever the command left running stays on the machine.
  virtual Result<> wait(Duration limit) = 0;
};

/// What some processes have used so far.
struct Usage {
  int processes = 0;
  Duration cpu{};
  /// Shared pages are split among their users. Page tables count.
  std::uint64_t memory_bytes = 0;
  std::uint64_t descriptors = 0;
  /// How often its threads have given up the CPU to wait.
  std::uint64_t sleeps = 0;
};

/// The usage of one process, and of all that descend from it.
struct FamilyUsage {
  Usage head;
  Usage descendants;
};

/// What a block device has done so far, for all its users.
struct DiskCounts {
  /// Machines that share a device have the same name for it.
  std::string device;
  std::uint64_t read_bytes = 0;
  std::uint64_t writes = 0;
  std::uint64_t written_bytes = 0;
};

/// What a network interface has sent so far, for all its users.
struct LinkCounts {
  std::string device;
  std::uint64_t sent_bytes = 0;
  std::uint64_t packets = 0;
};

/// What has come in on the open TCP connections to one port.
struct Arrivals {
  std::uint64_t connections = 0;
  /// Those that carried data.
  std::uint64_t segments = 0;
  std::uint64_t bytes = 0;
};

/// How a machine's link carries packets, each way. The default has no limit, and loses none.
struct LinkQuality {
  /// What is over it queues, for up to a second. 0 is no limit.
  double mbit_per_s = 0;
  /// The share of packets that vanish.
  double loss = 0;
  /// Nothing passes between it and these machines.
  std::vector<int> cut_from;
  bool operator==(const LinkQuality&) const = default;
};

/// How far below par a machine is. By default it is not.
struct Speed {
  /// Needs MachineSpec::has_slow_disk.
  DiskSpeed disk;
  /// The share of the time for which its programs run.
  double cpu = 1;
  LinkQuality link;
};

struct ProcessNames {
  std::vector<std::string> command_line;
  std::set<std::string> threads;
};

/// A slow CPU kept a process stopped for much longer than it should, since the host was busy.
struct LongStop {
  ProcessNames process;
  Instant from;
  Instant until;
};

/// One machine, which starts out off and with an empty disk. Its folder can be read only while it
/// is on, or through `read_disk`.
class Machine {
 public:
  virtual ~Machine() = default;

  [[nodiscard]] virtual std::string host() const = 0;
  /// Where the machine's programs find its disk.
  [[nodiscard]] virtual Path folder() const = 0;

  /// Mounts the disk and connects the network. Nothing runs yet.
  virtual Result<> switch_on() = 0;
  /// The command's output is appended to `log`, which no fault touches.
  virtual Result<std::shared_ptr<Job>> prepare(const Command& command, const Path& log) = 0;
  /// Runs a command in its network, out of reach of any fault, and gives its output.
  virtual Result<std::string> ask(const Command& command) = 0;
  /// Kills one of the machine's processes, and waits until it has gone.
  virtual Result<> crash(int pid) = 0;
  /// Needs MachineSpec::has_dials. The step outlasts a power cut.
  virtual Result<> step_clock(std::chrono::seconds step) = 0;
  /// Until `mend_disk`, syncs fail with EIO and sync nothing. Needs MachineSpec::has_dials.
  virtual Result<> fail_syncs() = 0;
  /// Takes all the room that is left, until `mend_disk`.
  virtual Result<> fill_disk() = 0;
  virtual Result<> mend_disk() = 0;
  [[nodiscard]] virtual Speed speed() const = 0;
  /// It outlasts a power cut, except that one ends a stall of the disk.
  virtual Result<> set_speed(const Speed& speed) = 0;
  /// Those since the last call. The CPU must be at full speed again.
  virtual std::vector<LongStop> take_long_stops() = 0;
  /// Keeps the disk as a power cut now would leave it. Needs MachineSpec::keeps_old_disk.
  virtual Result<> keep_old_disk() = 0;
  [[nodiscard]] virtual DiskCounts disk_counts() const = 0;
  virtual Result<LinkCounts> link_counts() = 0;
  /// By local port.
  virtual Result<std::map<int, Arrivals>> arrivals() = 0;

  // These need the machine to be off.
  virtual Result<> read_disk(const std::function<Result<>(const Path& folder)>& read) = 0;
  virtual Result<> wipe_disk() = 0;
  virtual Result<> restore_old_disk() = 0;
};

/// What a scenario will ask of a machine. Only those that need these pay for them.
struct MachineSpec {
  std::string name;
  bool has_dials = false;
  bool keeps_old_disk = false;
  /// Space that its disk frees goes back to the host. Otherwise a long run touches all of it.
  bool returns_space = false;
  bool has_slow_disk = false;
};

/// Called once a fault stands ready, to hold it back until its time. It is called off by a failure.
using AwaitTurn = std::function<Result<>()>;
inline Result<> at_once() { return {}; }

/// A set of machines, and the faults that strike several at once. Each fault returns the instant
/// at which it struck. Different machines may be worked from different threads.
class Rig {
 public:
  virtual ~Rig() = default;

  [[nodiscard]] virtual Machine& machine(int index) = 0;
  /// In plain words, each way in which this rig's faults are milder than real ones.
  [[nodiscard]] virtual std::vector<std::string> shortcomings() const = 0;

  /// The victims go silent, lose their unsynced writes and caches, and are then off.
  virtual Result<Instant> cut_power(const Victims& victims, const AwaitTurn& await_turn) = 0;
  virtual Result<Instant> pause(const Victims& victims, const AwaitTurn& await_turn) = 0;
  Result<Instant> cut_power(const Victims& victims) { return cut_power(victims, at_once); }
  Result<Instant> pause(const Victims& victims) { return pause(victims, at_once); }
  virtual Result<Instant> unpause(const Victims& victims) = 0;
  /// From now on, the machines of each island reach only each other. Replaces the last call.
  virtual Result<Instant> isolate(const std::vector<Victims>& islands) = 0;

  /// Every process of these machines, each after the place of its machine.
  [[nodiscard]] virtual std::vector<std::pair<int, int>> processes(
      const Victims& machines) const = 0;
  /// For each of `pids`, in order. One that has ended has used nothing. None counts among
  /// the descendants of another.
  [[nodiscard]] virtual std::vector<FamilyUsage> usage(std::span<const int> pids) const = 0;
};

}  // namespace perdure::lab
