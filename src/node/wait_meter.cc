#include "node/wait_meter.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "base/file.h"

namespace perdure::node {
namespace {

constexpr Duration span = 1s;
/// Each takes two readings of a file in every span.
constexpr std::size_t timed_programs_max = 4;
/// A program that waits for this part of the time is always waiting or running. The host counts a
/// wait only when it ends, so a higher share says no more.
constexpr double share_max = 0.8;

}  // namespace

Duration time_waited_for_core(int pid) {
  if (pid <= 0) return {};
  const Result<std::string> text = read_file(fmt::format("/proc/{}/schedstat", pid));
  std::int64_t ran_ns = 0;
  std::int64_t waited_ns = 0;
  if (text) std::istringstream(*text) >> ran_ns >> waited_ns;
  return Duration(waited_ns);
}

void WaitMeter::look(const Sample& sample) {
  samples_.push_back(sample);
  while (samples_.size() > 2 && sample.at - samples_[1].at >= span) samples_.pop_front();
  if (sample.at - timed_at_ >= span) time_programs(sample.at);
}

void WaitMeter::time_programs(Instant now) {
  const double spans = 1.0 * (now - std::exchange(timed_at_, now)) / span;
  Duration waited{};
  for (const auto& [pid, before] : waited_) waited += std::max(time_waited_(pid) - before, 0ns);
  const double share = std::min(
      1.0 * waited / span / spans / std::max(1.0, static_cast<double>(waited_.size())), share_max);
  core_wait_ = std::chrono::round<std::chrono::microseconds>(share / (1 - share) * span);

  std::vector<Program> programs = list_programs_();
  const auto busiest_end = programs.begin() + std::min(programs.size(), timed_programs_max);
  std::ranges::partial_sort(programs, busiest_end, std::greater{}, &Program::cores);
  programs.erase(busiest_end, programs.end());
  waited_.clear();
  for (const Program& program : programs) waited_[program.pid] = time_waited_(program.pid);
}

void WaitMeter::add_to(store::Delays& delays) const {
  if (samples_.empty()) return;
  const Sample& first = samples_.front();
  const Sample& last = samples_.back();
  const auto jobs = static_cast<std::int64_t>(std::max<std::uint64_t>(last.jobs - first.jobs, 1));
  // Jobs that never begin are in no total.
  const Duration starved = std::ranges::min(samples_, {}, &Sample::next_job).next_job;
  delays.set_job_us(std::max((last.jobs_waited - first.jobs_waited) / jobs, starved) / 1us);
  delays.set_core_us(core_wait_ / 1us);
  delays.set_checkpoint_us(
      std::max<std::uint64_t>(delays.checkpoint_us(), last.next_checkpoint / 1us));
}

}  // namespace perdure::node
