#include "lab/scenario/host_meter.h"

#include <unistd.h>

#include <algorithm>
#include <utility>

#include "lab/rig/devices.h"
#include "lab/rig/processes.h"

namespace perdure::lab {
namespace {

using enum HostSample::Count;

constexpr Time period_min = 200 * millisecond;
/// A script that is long is sampled less often.
constexpr int samples_max = 20'000;
constexpr int looks_max = 5;

std::optional<HostSample::Count> role_of(pid_t pid, const ProcessStatus& status) {
  if (status.name.starts_with("perdure-guest")) return programs;
  if (status.name.starts_with("perdure-lab")) return HostSample::lab;
  const std::vector<std::string> words = command_line_of(pid);
  if (words.size() < 2) return std::nullopt;
  if (words[1] == "serve") return servers;
  return words[1] == "node" ? std::optional(nodes) : std::nullopt;
}

}  // namespace

HostMeter::HostMeter(const Script& script, const std::string& address)
    : interface_(address.empty() ? "" : interface_with(address).value_or("")) {
  const Time length = script.cues.empty() ? 0 : from_seconds(script.cues.back().at_s);
  const Duration period(std::max(period_min, length / samples_max));
  thread_ = std::jthread([this, period](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(period)) sample();
  });
}

std::vector<HostSample> HostMeter::stop() {
  thread_ = {};
  return std::move(samples_);
}

void HostMeter::sample() {
  count_tasks();
  count_sent();
  HostSample sample{real_time(), totals_};
  const CoreTimes cores = core_times();
  sample.counts[busy] = cores.busy / 1us;
  sample.counts[stolen] = cores.stolen / 1us;
  sample.counts[idle_on_disk] = cores.idle_on_disk / 1us;
  sample.counts[idle] = cores.idle / 1us;
  sample.counts[in_kernel] = cores.in_kernel / 1us;
  sample.counts[in_interrupts] = cores.in_interrupts / 1us;
  const DiskCounts disks = count_host_disks();
  sample.counts[read_bytes] = static_cast<std::int64_t>(disks.read_bytes);
  sample.counts[written_bytes] = static_cast<std::int64_t>(disks.written_bytes);
  samples_.push_back(sample);
}

// A machine's interface goes with its power, and comes back with fresh counts.
void HostMeter::count_sent() {
  auto before = std::exchange(links_, count_links());
  for (const auto& [name, link] : links_) {
    const std::uint64_t known = std::min(before[name].sent_bytes, link.sent_bytes);
    if (interface_.empty() || name == interface_)
      totals_[sent_bytes] += static_cast<std::int64_t>(link.sent_bytes - known);
  }
}

void HostMeter::count_tasks() {
  for (const pid_t pid : all_processes()) {
    Task& task = task_of(pid);
    task.last_seen = samples_.size();
    if (task.looks_left > 0) {
      task.role = role_of(pid, status_of(pid));
      task.looks_left = task.role == programs ? 0 : task.looks_left - 1;
    }
    timespec used{};
    if (!task.role || ::clock_gettime(task.clock, &used) != 0) continue;
    const std::int64_t used_us = used.tv_sec * 1'000'000 + used.tv_nsec / 1000;
    totals_[*task.role] += std::max<std::int64_t>(0, used_us - task.used_us);
    task.used_us = used_us;
  }
  std::erase_if(tasks_,
                [&](const auto& entry) { return entry.second.last_seen < samples_.size(); });
}

HostMeter::Task& HostMeter::task_of(pid_t pid) {
  const auto [entry, is_new] = tasks_.try_emplace(pid);
  Task& task = entry->second;
  if (!is_new || ::clock_getcpuclockid(pid, &task.clock) != 0) return task;
  const ProcessStatus status = status_of(pid);
  task.is_ours = pid == ::getpid() || (status.parent > 0 && task_of(status.parent).is_ours);
  if (task.is_ours) task.looks_left = looks_max;
  if (status.is_kernels) task.role = kernel_threads;
  return task;
}

}  // namespace perdure::lab
