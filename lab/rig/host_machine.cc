#include "lab/rig/host_machine.h"

#include <sys/syscall.h>

#include <algorithm>
#include <csignal>

#include "lab/rig/processes.h"

namespace perdure::lab {
namespace {

/// Linux has no namespace for the wall clock, so this library shifts it in each program.
constexpr const char* clock_library = "/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1";

std::vector<std::string> shifted_clock_environment(const Path& clock_file) {
  return {fmt::format("LD_PRELOAD={}", clock_library),
          fmt::format("FAKETIME_TIMESTAMP_FILE={}", clock_file.string()),
          "FAKETIME_CACHE_DURATION=0",
          "FAKETIME_DONT_FAKE_MONOTONIC=1",
          "FAKETIME_FORCE_MONOTONIC_FIX=0",
          "FAKETIME_DISABLE_SHM=1",
          "NO_FAKE_STAT=1"};
}

}  // namespace

Result<> HostMachine::switch_on() {
  if (setup_.spec.steps_clock) TRY(step_clock(0s));
  TRY(disk_->attach());
  return wiring_.plug(setup_.index);
}

Result<std::shared_ptr<Job>> HostMachine::prepare(const Command& command, const Path& log) {
  Command local = command;
  if (setup_.spec.steps_clock) {
    std::ranges::copy(shifted_clock_environment(clock_file()),
                      std::back_inserter(local.environment));
  }
  TRY(wiring_.inside(setup_.index, [&]() -> Result<> {
    jobs_.push_back(TRY(KeptJob::prepare(setup_.keeper, local, log)));
    return {};
  }));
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
  if (::access(clock_library, R_OK) != 0) {
    return fail_errno("step_clock needs Debian's libfaketime; install it. {}", clock_library);
  }
  clock_offset_ += step;
  return replace_file(clock_file(), fmt::format("{:+}\n", clock_offset_.count()), 0644);
}

Result<> HostMachine::keep_old_disk() {
  if (!setup_.stops_for_copy) return disk_->keep_old();
  stop_descendants(keepers());
  const Result<> kept = disk_->keep_old();
  continue_descendants(keepers());
  return kept;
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
