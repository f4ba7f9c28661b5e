#include "node/cpu_pool.h"

#include <sched.h>
#include <sys/stat.h>

#include <array>
#include <numeric>
#include <sstream>

#include "base/file.h"
#include "base/hash.h"

namespace perdure::node {
namespace {

std::istringstream text_of(const Path& file) {
  return std::istringstream(read_file(file).value_or(""));
}

void add_cores(CpuPool& pool) {
  cpu_set_t allowed;
  const bool has_affinity = ::sched_getaffinity(0, sizeof allowed, &allowed) == 0;
  std::istringstream lines = text_of("/proc/stat");
  for (std::string line; std::getline(lines, line) && line.starts_with("cpu");) {
    // The first line is the sum, and has no number.
    if (line.starts_with("cpu ")) continue;
    std::istringstream words(line.substr(3));
    unsigned core = 0;
    words >> core;
    if (has_affinity && !CPU_ISSET(core, &allowed)) continue;
    std::array<std::uint64_t, 8> ticks{};
    for (std::uint64_t& count : ticks) words >> count;
    const auto [user, nice, system, idle, waiting, interrupts, soft_interrupts, stolen] = ticks;
    pool.id = hash64(core, pool.id);
    ++pool.cores;
    pool.all_ticks += std::reduce(ticks.begin(), ticks.end());
    pool.idle_ticks += idle + waiting;
    pool.stolen_ticks += stolen;
  }
}

/// A group that has no quota says "max".
void apply_quota(const Path& group, CpuPool& pool) {
  double quota = 0;
  double period = 0;
  if (!(text_of(group / "cpu.max") >> quota >> period)) return;
  if (quota / period >= (pool.quota_cores > 0 ? pool.quota_cores : pool.cores)) return;
  struct stat status{};
  std::string label;
  std::int64_t used_us = 0;
  if (::stat(group.c_str(), &status) != 0 || !(text_of(group / "cpu.stat") >> label >> used_us)) {
    return;
  }
  // Each container may see its own group under the same path.
  pool.id = hash64(status.st_ino, pool.id);
  pool.quota_cores = quota / period;
  pool.quota_used = 1us * used_us;
}

}  // namespace

CpuPool sample_cpu_pool() {
  CpuPool pool{.id = hash64(text_of("/proc/sys/kernel/random/boot_id").view())};
  add_cores(pool);
  std::istringstream groups = text_of("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (!line.starts_with("0::/")) continue;
    Path group = "/sys/fs/cgroup";
    apply_quota(group, pool);
    for (const Path& step : Path(line.substr(4))) apply_quota(group /= step, pool);
  }
  return pool;
}

}  // namespace perdure::node
