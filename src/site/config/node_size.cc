#include "site/config/node_size.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <sstream>

#include "base/cgroups.h"
#include "coordinator/placement.h"
#include "io/real_time.h"

namespace perdure::site {
namespace {

/// Lowers `size` to the limits of one cgroup. One that has none says "max".
void apply_limits(const Path& group, store::Resources& size) {
  std::uint64_t bytes = 0;
  if (std::istringstream(read_file(group / "memory.max").value_or("")) >> bytes) {
    size.set_memory_bytes(std::min(size.memory_bytes(), bytes));
  }
  std::uint64_t quota = 0;
  std::uint64_t period = 0;
  if (std::istringstream(read_file(group / "cpu.max").value_or("")) >> quota >> period) {
    size.set_millicores(std::min<std::uint64_t>(size.millicores(), 1000 * quota / period));
  }
}

}  // namespace

bool has_cpu_quota() { return CpuQuota::find().has_value(); }

store::Resources size_of_host() {
  store::Resources size;
  size.set_memory_bytes(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
  cpu_set_t cores;
  const bool has_affinity = ::sched_getaffinity(0, sizeof cores, &cores) == 0;
  size.set_millicores(1000 * (has_affinity ? CPU_COUNT(&cores) : ::sysconf(_SC_NPROCESSORS_ONLN)));
  for (const Path& group : own_cgroups()) apply_limits(group, size);
  return size;
}

bool has_cores_for_real_time(const Site& site, std::string_view host,
                             const store::Resources& size) {
  constexpr int loops_per_node = 2;
  const std::int64_t nodes = std::ranges::count_if(
      site.parts_of(Kind::node), [&](const Part& node) { return node.machine->host == host; });
  const std::int64_t percent =
      std::max<std::int64_t>(nodes, 1) * loops_per_node * io::RealTime::percent_max;
  return 10 * percent < size.millicores();
}

store::Resources size_of_node(const Site& site, const Part& node, const store::Resources& host) {
  const Machine& machine = *node.machine;
  const std::vector<Part> nodes = site.parts_of(Kind::node);
  const auto count_sharing = [&](std::string Machine::* place) {
    return static_cast<std::size_t>(std::ranges::count(
        nodes, machine.*place, [&](const Part& other) { return *other.machine.*place; }));
  };
  const std::size_t on_machine = count_sharing(&Machine::name);
  const std::size_t on_host = count_sharing(&Machine::host);
  const auto has_size = [](const Machine& one) { return one.memory_mib > 0 || one.cores > 0; };
  if (on_host == nodes.size() && std::ranges::none_of(site.machines, has_size)) return {};

  store::Resources size;
  size.set_memory_bytes(machine.memory_mib > 0 ? (machine.memory_mib << 20) / on_machine
                                               : host.memory_bytes() / on_host);
  size.set_millicores(machine.cores > 0 ? 1000 * machine.cores / on_machine
                                        : host.millicores() / on_host);
  return size;
}

std::uint64_t free_memory_of_host() {
  constexpr std::string_view label = "MemAvailable:";
  const std::string text = read_file("/proc/meminfo").value_or("");
  const std::size_t at = text.find(label);
  if (at == std::string::npos) return size_of_host().memory_bytes();
  return std::stoull(text.substr(at + label.size())) << 10;
}

double rack_reserve(const Site& site) {
  const std::vector<Part> nodes = site.parts_of(Kind::node);
  std::map<std::string, int> racks;
  int largest = 0;
  for (const Part& node : nodes) largest = std::max(largest, ++racks[node.machine->rack]);
  if (racks.size() < coordinator::racks_to_outlive_one) return 0;
  return largest / static_cast<double>(nodes.size());
}

}  // namespace perdure::site
