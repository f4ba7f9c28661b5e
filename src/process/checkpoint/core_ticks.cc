#include "process/checkpoint/core_ticks.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <sstream>

#include "base/file.h"

namespace perdure::process {

CoreTicks CoreTicks::read() {
  cpu_set_t cores;
  if (::sched_getaffinity(::getpid(), sizeof cores, &cores) != 0) return {};
  return parse(read_file("/proc/stat").value_or(""), cores);
}

CoreTicks CoreTicks::parse(std::string_view text, const cpu_set_t& cores) {
  CoreTicks sum;
  std::istringstream lines{std::string(text)};
  for (std::string line; std::getline(lines, line) && line.starts_with("cpu");) {
    if (line.starts_with("cpu ")) continue;
    std::istringstream fields(line.substr(3));
    std::size_t core = 0;
    std::array<std::uint64_t, 8> ticks{};
    fields >> core;
    for (std::uint64_t& count : ticks) fields >> count;
    if (!fields || CPU_ISSET(core, &cores) == 0) continue;
    const auto [user, nice, system, idle, waiting, interrupts, soft_interrupts, stolen] = ticks;
    sum.busy += user + nice + system + interrupts + soft_interrupts + stolen;
    sum.idle += idle + waiting;
  }
  return sum;
}

// The totals fall when the set of cores shrinks.
double CoreTicks::busy_since(CoreTicks before) const {
  const auto used = static_cast<double>(busy - std::min(busy, before.busy));
  return used / std::max(1.0, used + static_cast<double>(idle - std::min(idle, before.idle)));
}

}  // namespace perdure::process
