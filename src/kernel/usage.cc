#include "kernel/usage.h"

#include "kernel/bytes.h"
#include "kernel/time/cpu_time.h"
#include "kernel/waiting.h"
#include "outside/quirks.h"

namespace perdure::kernel {

guest::Residence observe_residence(System& system, Process& process) {
  const std::string seen =
      system.outside().host.observe([&] { return to_bytes(process.space->guest().residence()); });
  const auto residence = leading<guest::Residence>(seen).value_or(guest::Residence{});
  process.peak_bytes = std::max(process.peak_bytes, residence.peak_bytes);
  return residence;
}

MemoryLevels measure_memory(System& system) {
  // What is shown when the Spec sets no limit.
  constexpr std::uint64_t unlimited_bytes = 16ULL << 30;
  const std::uint64_t limit = system.spec().memory_bytes_max();
  const std::uint64_t total = limit != 0 ? limit : unlimited_bytes;
  const std::uint64_t in_spaces = system.has(quirk::rough_usage)
                                      ? system.memory_in_use(1)
                                      : system.outside().host.read_resident_bytes();
  return {total, total - std::min(total, in_spaces + system.vfs().private_bytes())};
}

// In whole numbers, so that every machine gets the same.
Load::Averages measure_load(System& system) {
  constexpr std::array<Duration, 3> spans{1min, 5min, 15min};
  charge_cpu_time(system);
  Load& load = system.load;
  const Duration now = system.outside().time.last_clocks().running;
  const Duration passed = now - load.measured_at;
  if (passed < 1s) return load.averages;
  load.measured_at = now;
  const Duration cpu_time = system.schedule.cpu_time_charged;
  const std::int64_t spent_ms = (cpu_time - std::exchange(load.cpu_time, cpu_time)) / 1ms;
  for (std::size_t index = 0; std::int64_t& average : load.averages) {
    const Duration span = spans.at(index++);
    average = (average * (span / 1ms) + spent_ms * Load::one) / ((span + passed) / 1ms);
  }
  return load.averages;
}

rusage to_rusage(CpuTime time, std::uint64_t peak_bytes) {
  rusage usage{.ru_utime = to_timeval(time.user()), .ru_stime = to_timeval(time.system)};
  usage.ru_maxrss = static_cast<long>(peak_bytes >> 10);
  return usage;
}

}  // namespace perdure::kernel
