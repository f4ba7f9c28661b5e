#include "lab/rig/host_machine.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <csignal>

#include "lab/rig/arrivals.h"
#include "lab/rig/cpu_brake.h"
#include "lab/rig/processes.h"

namespace perdure::lab {

Result<> HostMachine::switch_on() {
  TRY(show_dials());
  TRY(disk_->attach());
  note_pause(false);
  TRY(wiring_.plug(setup_.index));
  return speed_.link == LinkQuality{} ? Result<>() : wiring_.degrade(setup_.index, speed_.link);
}

Result<std::shared_ptr<Job>> HostMachine::prepare(const Command& command, const Path& log) {
  Command local = command;
  if (setup_.spec.has_dials) {
    local.environment.push_back("LD_PRELOAD=" + (setup_.programs / preload_library).string());
    local.environment.push_back(fmt::format("{}={}", dials_variable, dials_file().string()));
  }
  TRY(wiring_.inside(setup_.index, [&]() -> Result<> {
    jobs_.push_back(TRY(KeptJob::prepare(setup_.programs / "perdure-lab-keeper", local, log)));
    return {};
  }));
  apply_cpu_speed();
  return jobs_.back();
}

Result<> HostMachine::crash(int pid) {
  const Fd process(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0)));
  const std::vector<pid_t> ours = ProcessTree().descendants(keepers());
  if (!process || std::ranges::find(ours, pid) == ours.end()) {
    return fail(ESRCH, "{} runs no process {}", setup_.spec.name, pid);
  }
  ::syscall(SYS_pidfd_send_signal, process.get(), SIGKILL, nullptr, 0);
  if (!wait_readable(process.get(), 60s)) return fail(ETIMEDOUT, "process {} will not die", pid);
  return {};
}

Result<> HostMachine::step_clock(std::chrono::seconds step) {
  dials_.clock_shift_s += step.count();
  return show_dials();
}

Result<> HostMachine::fail_syncs() {
  dials_.sync_error = EIO;
  return show_dials();
}

Result<> HostMachine::mend_disk() {
  ::unlink(filler().c_str());
  dials_.sync_error = 0;
  return show_dials();
}

Result<> HostMachine::set_speed(const Speed& speed) {
  if (speed.disk != speed_.disk) TRY(disk_->set_speed(speed.disk));
  if (speed.link != speed_.link) TRY(wiring_.degrade(setup_.index, speed.link));
  speed_ = speed;
  apply_cpu_speed();
  return {};
}

Result<> HostMachine::end_stall() {
  if (!std::exchange(speed_.disk.stalled, false)) return {};
  return disk_->set_speed(speed_.disk);
}

void HostMachine::apply_cpu_speed() {
  brake_ = {};
  if (speed_.cpu < 1 && !is_paused_) brake_ = brake_descendants(keepers(), speed_.cpu, long_stops_);
}

void HostMachine::note_pause(bool paused) {
  is_paused_ = paused;
  apply_cpu_speed();
}

Result<> HostMachine::lose_power() {
  TRY(end_stall());
  return disk_->lose_power();
}

Result<> HostMachine::show_dials() const {
  if (!setup_.spec.has_dials) return {};
  const Fd file = TRY(open_file(dials_file(), O_WRONLY | O_CREAT));
  return write_at(file.get(), 0, {reinterpret_cast<const char*>(&dials_), sizeof dials_});
}

Result<> HostMachine::keep_old_disk() {
  if (!setup_.stops_for_copy) return disk_->keep_old();
  note_pause(true);
  TRY(stop_descendants(keepers(), at_once));
  const Result<> kept = disk_->keep_old();
  continue_descendants(keepers());
  note_pause(false);
  return kept;
}

Result<std::string> HostMachine::ask(const Command& command) {
  std::string output;
  TRY(wiring_.inside(setup_.index, [&]() -> Result<> {
    output = TRY(run_command(command));
    return {};
  }));
  return output;
}

Result<LinkCounts> HostMachine::link_counts() {
  LinkCounts counts;
  TRY(wiring_.inside(setup_.index, [&]() -> Result<> {
    counts = TRY(count_link(host()));
    return {};
  }));
  return counts;
}

Result<std::map<int, Arrivals>> HostMachine::arrivals() {
  std::map<int, Arrivals> ports;
  TRY(wiring_.inside(setup_.index, [&]() -> Result<> {
    ports = TRY(count_arrivals(host()));
    return {};
  }));
  return ports;
}

Result<> HostMachine::read_disk(const std::function<Result<>(const Path&)>& read) {
  TRY(disk_->attach());
  const Result<> outcome = read(folder());
  TRY(disk_->detach());
  return outcome;
}

std::vector<pid_t> HostMachine::keepers() const {
  std::vector<pid_t> pids;
  pids.reserve(jobs_.size());
  for (const auto& job : jobs_) pids.push_back(job->keeper());
  return pids;
}

Result<> HostMachine::switch_off() {
  for (const auto& job : jobs_) job->start_killing();
  for (const auto& job : jobs_) job->finish_killing();
  jobs_.clear();
  return disk_->detach();
}

}  // namespace perdure::lab
