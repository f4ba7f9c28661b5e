#include "site/etcd/opening.h"

#include <fmt/format.h>
#include <unistd.h>

#include <ctime>
#include <sstream>

#include "base/file.h"

namespace perdure::site {
namespace {

constexpr std::uint64_t usual_memory_bytes = 256 << 20;
/// It reads its whole log, decodes that, and has yet to collect the garbage.
constexpr std::uint64_t memory_per_data = 8;
constexpr Duration cpu_time_max = 1min;
/// A member that serves, and only fails to answer its keeper, uses much less of its time.
constexpr int age_per_cpu_time = 4;

std::optional<std::uint64_t> count_data_bytes(const Part& member) {
  std::uint64_t bytes = 0;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator next(member.dir() / "data", error), end;
       !error && next != end; next.increment(error)) {
    if (next->is_regular_file(error) && next->path().extension() != ".tmp")
      bytes += next->file_size(error);
    if (error) return std::nullopt;
  }
  return error ? std::nullopt : std::optional(bytes);
}

}  // namespace

std::optional<Opening> Opening::of(const Part& member, pid_t etcd, Duration age) {
  std::istringstream pages(read_file(fmt::format("/proc/{}/statm", etcd)).value_or(""));
  std::uint64_t mapped = 0;
  std::uint64_t resident = 0;
  std::uint64_t shared = 0;
  clockid_t clock{};
  timespec used{};
  const std::optional<std::uint64_t> data_bytes = count_data_bytes(member);
  if (!data_bytes || !(pages >> mapped >> resident >> shared) ||
      ::clock_getcpuclockid(etcd, &clock) != 0 || ::clock_gettime(clock, &used) != 0) {
    return std::nullopt;
  }
  return Opening{.data_bytes = *data_bytes,
                 .memory_bytes = (resident - shared) * ::sysconf(_SC_PAGESIZE),
                 .cpu_time = used.tv_sec * 1s,
                 .age = age};
}

bool Opening::is_runaway() const {
  return memory_bytes > usual_memory_bytes + memory_per_data * data_bytes ||
         (cpu_time > cpu_time_max && age_per_cpu_time * cpu_time > age);
}

}  // namespace perdure::site
