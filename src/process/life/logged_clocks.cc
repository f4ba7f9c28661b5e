#include "process/life/logged_clocks.h"

#include <numeric>

#include "io/loop_lock.h"

namespace perdure::process {
namespace {

/// Readings come from the program's own memory, and may be anything.
template <typename Operation>
std::int64_t wrapping(std::uint64_t one, std::uint64_t other) {
  return static_cast<std::int64_t>(Operation{}(one, other));
}

}  // namespace

void LoggedClocks::restore(const Image& image) {
  if (image.has_wake_at_ns()) alarm_ = Duration(image.wake_at_ns());
  owed_.assign(image.readings().begin(), image.readings().end());
  lent_at_step_ = image.position().step();
  cpu_offset_ = Duration(image.position().cpu_ns());
}

void LoggedClocks::save(Image& image) const {
  image.mutable_position()->set_cpu_ns(cpu_time_now().count());
  if (alarm_) image.set_wake_at_ns(alarm_->count());
  image.mutable_readings()->Assign(owed_.begin(), owed_.end());
}

void LoggedClocks::on_live() { cpu_offset_ = cpu_time_now() - host_cpu_time_(); }

outside::Clocks LoggedClocks::read_clocks() {
  const io::OnLoop lock;
  tape_.observe(Entry::kClocks, 0, [](Entry& entry) { entry.mutable_clocks(); });
  return last_clocks();
}

Duration LoggedClocks::cpu_time_now() const {
  return std::max(cpu_offset_ + host_cpu_time_(), Duration(tape_.position().cpu_ns()));
}

Duration LoggedClocks::read_cpu_time() {
  const io::OnLoop lock;
  tape_.observe(Entry::kCpuNs, 0, [&](Entry& entry) { entry.set_cpu_ns(cpu_time_now().count()); });
  return Duration(tape_.position().cpu_ns());
}

outside::Clocks LoggedClocks::last_clocks() const {
  const io::OnLoop lock;
  const Position& position = tape_.position();
  return {.running = Duration(position.running_ns()),
          .boot = Duration(position.running_ns()) + tape_.boot_lead(),
          .wall = Duration(position.wall_ns()) - tape_.wall_lag(),
          .hidden = tape_.wall_lag()};
}

outside::Resumes LoggedClocks::resumes() const {
  const io::OnLoop lock;
  return {tape_.position().resumes(), Duration(tape_.position().away_ns())};
}

void LoggedClocks::wake_at(std::optional<Duration> deadline) {
  const io::OnLoop lock;
  alarm_ = deadline;
}

void LoggedClocks::on_alarm() {
  if (alarm_ <= last_clocks().running) alarm_.reset();
}

// A replay gives all of a step's readings in one run, so each step has only one loan of fresh ones.
outside::LoanTerms LoggedClocks::lend() {
  const Position& position = tape_.position();
  const bool is_first_run = std::exchange(lent_at_step_, position.step()) != position.step();
  if (!owed_.empty()) return {.replay = owed_};
  if ((!is_first_run && tape_.is_logged()) || !tape_.is_live()) return {};
  const Duration offset = tape_.running_offset();
  return {.offsets = {{.running = offset,
                       .boot = offset + tape_.boot_lead(),
                       .wall = -tape_.wall_lag()}},
          .doze_until = tape_.running_now() + unlogged_sleep_max};
}

const Entry* LoggedClocks::take_readings(std::span<std::int64_t> readings, bool has_cpu_time,
                                         std::string_view output) {
  if (!owed_.empty() || !tape_.is_live()) {
    owed_.erase(owed_.begin(), owed_.begin() + std::min(readings.size(), owed_.size()));
    return nullptr;
  }
  // The run may have taken steps since its loan.
  lent_at_step_ = tape_.position().step();
  std::adjacent_difference(readings.begin(), readings.end(), readings.begin(),
                           wrapping<std::minus<>>);
  Entry& entry = reused_entry(Entry::kReadings);
  Entry::Readings& fresh = *entry.mutable_readings();
  fresh.mutable_steps()->Assign(readings.begin(), readings.end());
  fresh.set_cpu_ns(has_cpu_time ? cpu_time_now().count() : 0);
  fresh.mutable_output()->assign(output);
  return &tape_.record(entry);
}

void LoggedClocks::on_readings(const Entry::Readings& logged) {
  std::partial_sum(logged.steps().begin(), logged.steps().end(), std::back_inserter(owed_),
                   wrapping<std::plus<>>);
}

}  // namespace perdure::process
