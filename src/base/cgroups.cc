#include "base/cgroups.h"

#include <sstream>

namespace perdure {

std::vector<Path> own_cgroups(const std::string& controller) {
  std::vector<Path> groups;
  std::istringstream lines(read_file("/proc/self/cgroup").value_or(""));
  for (std::string number, controllers, place; std::getline(lines, number, ':') &&
                                               std::getline(lines, controllers, ':') &&
                                               std::getline(lines, place);) {
    if (!("," + controllers + ",").contains("," + controller + ",")) continue;
    groups.push_back(Path("/sys/fs/cgroup") / controller);
    for (const Path& step : Path(place).relative_path()) groups.push_back(groups.back() / step);
  }
  return groups;
}

std::optional<CpuQuota> CpuQuota::find() {
  std::optional<CpuQuota> tightest;
  // A group that has none says "max", or -1.
  const auto consider = [&](const Path& group, const std::string& text) {
    double quota = 0;
    double period = 0;
    if (!(std::istringstream(text) >> quota >> period) || quota <= 0) return;
    if (!tightest || quota / period < tightest->cores) tightest = {group, quota / period};
  };
  const auto read = [](const Path& file) { return read_file(file).value_or(""); };
  for (const Path& group : own_cgroups()) consider(group, read(group / "cpu.max"));
  for (const Path& group : own_cgroups("cpu"))
    consider(group, read(group / "cpu.cfs_quota_us") + read(group / "cpu.cfs_period_us"));
  return tightest;
}

}  // namespace perdure
