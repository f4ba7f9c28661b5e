#pragma once

#include <thread>
#include <utility>

#include "lab/rig/devices.h"
#include "lab/rig/disk.h"
#include "lab/rig/kept_job.h"
#include "lab/rig/preload/dials.h"
#include "lab/rig/wiring.h"

namespace perdure::lab {

/// A machine on this host: a disk, a place on the wiring, and the processes below its keepers.
class HostMachine final : public Machine {
 public:
  struct Setup {
    int index = 0;
    MachineSpec spec;
    Path folder;
    Path programs;
    /// Whether the machine must stand still while its disk is copied.
    bool stops_for_copy = false;
  };

  HostMachine(Setup setup, std::unique_ptr<Disk> disk, Wiring& wiring)
      : setup_(std::move(setup)), disk_(std::move(disk)), wiring_(wiring) {}
  ~HostMachine() override { std::ignore = end_stall(); }

  [[nodiscard]] std::string host() const override { return wiring_.host(setup_.index); }
  [[nodiscard]] Path folder() const override { return setup_.folder; }
  Result<> switch_on() override;
  Result<std::shared_ptr<Job>> prepare(const Command& command, const Path& log) override;
  Result<std::string> ask(const Command& command) override;
  Result<> crash(int pid) override;
  Result<> step_clock(std::chrono::seconds step) override;
  Result<> fail_syncs() override;
  Result<> fill_disk() override { return disk_->fill(filler()); }
  Result<> mend_disk() override;
  [[nodiscard]] Speed speed() const override { return speed_; }
  Result<> set_speed(const Speed& speed) override;
  std::vector<LongStop> take_long_stops() override { return std::exchange(long_stops_, {}); }
  Result<> keep_old_disk() override;
  [[nodiscard]] DiskCounts disk_counts() const override { return count_disk(setup_.folder); }
  Result<LinkCounts> link_counts() override;
  Result<std::map<int, Arrivals>> arrivals() override;
  Result<> read_disk(const std::function<Result<>(const Path&)>& read) override;
  Result<> wipe_disk() override { return disk_->wipe(); }
  Result<> restore_old_disk() override { return disk_->restore_old(); }

  [[nodiscard]] std::vector<pid_t> keepers() const;
  /// Called before a pause, and after its end, since a slow CPU would wake the processes.
  void note_pause(bool paused);
  /// From now on nothing more reaches the disk.
  Result<> lose_power();
  /// The last part of a power cut: kills every process, and detaches the disk.
  Result<> switch_off();

 private:
  [[nodiscard]] Path dials_file() const { return setup_.folder.string() + ".dials"; }
  [[nodiscard]] Path filler() const { return setup_.folder / "filler"; }
  Result<> show_dials() const;
  /// A process cannot die while it waits for its disk.
  Result<> end_stall();
  void apply_cpu_speed();

  Setup setup_;
  std::unique_ptr<Disk> disk_;
  Wiring& wiring_;
  Dials dials_;
  std::vector<std::shared_ptr<KeptJob>> jobs_;
  Speed speed_;
  bool is_paused_ = false;
  /// Only the brake touches these while it runs.
  std::vector<LongStop> long_stops_;
  std::jthread brake_;
};

}  // namespace perdure::lab
