#include "guest/host/stall_watch.h"

#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <ctime>
#include <sstream>

#include "base/file.h"

namespace perdure::guest {
namespace {

/// More than one, so that a machine that is thawed one process after another loses none.
constexpr int idle_looks_max = 5;
constexpr Duration cpu_time_base = 100ms;
/// Unmapping and protecting take time in proportion to the pages that the process holds.
constexpr Duration cpu_time_per_kib = 500ns;
/// A pause of a virtual CPU can show as one leap in the CPU time of the thread that ran on it.
constexpr Duration cpu_time_per_look_max = 2 * StallWatch::look_interval;

/// Points past a label of /proc/PID/status, or at nothing.
const char* field(const std::string& status, std::string_view label) {
  const std::size_t place = status.find(label);
  return place == std::string::npos ? "" : status.c_str() + place + label.size();
}

/// From the text of proc_pid_stat(5), since no clock shows that of another process's thread.
Duration cpu_time_in(const std::string& stat) {
  constexpr int fields_before_user_time = 11;
  std::istringstream fields(stat.substr(stat.rfind(')') + 1));
  std::string skipped;
  for (int i = 0; i < fields_before_user_time; ++i) fields >> skipped;
  std::int64_t user = 0;
  std::int64_t system = 0;
  fields >> user >> system;
  return Duration(1s) / ::sysconf(_SC_CLK_TCK) * (user + system);
}

}  // namespace

Result<> StallWatch::look() {
  const Path folder = fmt::format("/proc/{}/task/{}", pid_, thread_);
  const std::string status = read_file(folder / "status").value_or("");
  const char state = *field(status, "\nState:\t");
  const bool is_idle = state == 'S' || state == 'T' || state == 't';
  if (is_idle && ++idle_looks_ == idle_looks_max) {
    return fail(ETIMEDOUT, "the host process is frozen, or sleeps when it should answer");
  }

  const Duration cpu_time = cpu_time_in(read_file(folder / "stat").value_or(""));
  computed_ += std::min(cpu_time - last_cpu_time_.value_or(cpu_time), cpu_time_per_look_max);
  last_cpu_time_ = cpu_time;
  const std::int64_t peak_kib = std::strtoll(field(status, "\nVmHWM:"), nullptr, 10);
  if (computed_ <= cpu_time_base + cpu_time_per_kib * peak_kib) return {};
  return fail(ETIMEDOUT, "the host process computes when it should answer");
}

Duration cpu_time_of(pid_t pid) {
  // What clock_getcpuclockid gives, without the system call that it spends on checking.
  constexpr clockid_t scheduler_clock = 2;
  const clockid_t clock = ~pid * 8 + scheduler_clock;
  timespec time{};
  ::clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace perdure::guest
