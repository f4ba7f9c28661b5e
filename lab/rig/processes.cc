#include "lab/rig/processes.h"

#include <sched.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <ranges>
#include <sstream>
#include <unordered_set>

namespace perdure::lab {
namespace {

/// The entries of a folder of /proc that are numbers. A process may end at any moment, so here
/// and below a failure means only that there is nothing to see.
std::vector<pid_t> numbers_in(const Path& folder) {
  std::vector<pid_t> numbers;
  std::error_code gone;
  for (std::filesystem::directory_iterator entry(folder, gone), end; entry != end;
       entry.increment(gone)) {
    const pid_t number = std::atoi(entry->path().filename().c_str());
    if (number > 0) numbers.push_back(number);
  }
  return numbers;
}

std::string proc_file(pid_t pid, std::string_view name) {
  return read_file(fmt::format("/proc/{}/{}", pid, name)).value_or("");
}

std::uint64_t number_after(const std::string& text, std::string_view label) {
  const std::size_t found = text.find(label);
  return found == std::string::npos ? 0 : std::atoll(text.c_str() + found + label.size());
}

void add_usage(pid_t pid, Usage& usage) {
  clockid_t clock = 0;
  timespec used{};
  if (pid <= 0 || ::clock_getcpuclockid(pid, &clock) != 0 || ::clock_gettime(clock, &used) != 0) {
    return;
  }
  usage.processes += 1;
  usage.descriptors += numbers_in(fmt::format("/proc/{}/fd", pid)).size();
  usage.cpu += std::chrono::seconds(used.tv_sec) + Duration(used.tv_nsec);
  usage.memory_bytes += 1024 * (number_after(proc_file(pid, "smaps_rollup"), "\nPss:") +
                                number_after(proc_file(pid, "status"), "\nVmPTE:"));
  for (const pid_t thread : numbers_in(fmt::format("/proc/{}/task", pid))) {
    usage.sleeps += number_after(proc_file(pid, fmt::format("task/{}/status", thread)),
                                 "\nvoluntary_ctxt_switches:");
  }
}

}  // namespace

std::vector<pid_t> all_processes() { return numbers_in("/proc"); }

ProcessStatus status_of(pid_t pid) {
  constexpr unsigned kernel_thread_flag = 0x200000;
  // "PID (NAME) STATE PARENT GROUP SESSION TERMINAL ITS_GROUP FLAGS", with anything in the name.
  const std::string stat = proc_file(pid, "stat");
  const std::size_t name_start = stat.find('(') + 1;
  const std::size_t name_end = stat.rfind(") ");
  ProcessStatus status;
  unsigned flags = 0;
  if (name_end == std::string::npos ||
      std::sscanf(&stat[name_end], ") %*c %d %*d %*d %*d %*d %u", &status.parent, &flags) != 2) {
    return {};
  }
  status.name = stat.substr(name_start, name_end - name_start);
  status.is_kernels = (flags & kernel_thread_flag) != 0;
  return status;
}

ProcessTree::ProcessTree() {
  for (const pid_t pid : all_processes()) {
    if (const pid_t parent = status_of(pid).parent; parent > 0) children_.emplace(parent, pid);
  }
}

std::vector<pid_t> ProcessTree::descendants(std::span<const pid_t> roots) const {
  std::vector<pid_t> found(roots.begin(), roots.end());
  for (std::size_t next = 0; next < found.size(); ++next) {
    const auto [first, last] = children_.equal_range(found[next]);
    for (auto child = first; child != last; ++child) found.push_back(child->second);
  }
  found.erase(found.begin(), found.begin() + std::ssize(roots));
  return found;
}

FamilyUsage ProcessTree::usage(pid_t head, const std::unordered_set<pid_t>& left_out) const {
  FamilyUsage usage;
  add_usage(head, usage.head);
  for (const pid_t pid : descendants({&head, 1})) {
    if (!left_out.contains(pid)) add_usage(pid, usage.descendants);
  }
  return usage;
}

std::vector<std::string> command_line_of(pid_t pid) {
  std::vector<std::string> words;
  std::istringstream line(proc_file(pid, "cmdline"));
  for (std::string word; std::getline(line, word, '\0');) words.push_back(word);
  return words;
}

ProcessNames names_of(pid_t pid) {
  ProcessNames names{command_line_of(pid)};
  for (const pid_t thread : numbers_in(fmt::format("/proc/{}/task", pid))) {
    std::string name = proc_file(pid, fmt::format("task/{}/comm", thread));
    std::erase(name, '\n');
    names.threads.insert(std::move(name));
  }
  return names;
}

Duration own_cpu() {
  Duration total{};
  for (const auto who : {RUSAGE_SELF, RUSAGE_CHILDREN}) {
    rusage used{};
    ::getrusage(who, &used);
    for (const timeval time : {used.ru_utime, used.ru_stime}) {
      total += std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_usec);
    }
  }
  return total;
}

CoreTimes core_times() {
  cpu_set_t allowed{};
  ::sched_getaffinity(::getpid(), sizeof allowed, &allowed);
  const Duration tick = Duration(1s) / ::sysconf(_SC_CLK_TCK);
  CoreTimes times;
  std::istringstream lines(read_file("/proc/stat").value_or(""));
  // The first line has their sum.
  std::string line;
  for (std::getline(lines, line); std::getline(lines, line) && line.starts_with("cpu");) {
    std::istringstream words(line.substr(3));
    int core = 0;
    words >> core;
    std::array<std::int64_t, 8> ticks{};
    for (std::int64_t& count : ticks) words >> count;
    if (!CPU_ISSET(core, &allowed)) continue;
    const auto [user, nice, system, idle, on_disk, hard, soft, stolen] = ticks;
    times.busy += (user + nice + system + hard + soft) * tick;
    times.stolen += stolen * tick;
    times.idle_on_disk += on_disk * tick;
    times.idle += idle * tick;
    times.in_kernel += (system + hard + soft) * tick;
    times.in_interrupts += (hard + soft) * tick;
  }
  return times;
}

Result<Instant> stop_descendants(std::span<const pid_t> roots, const AwaitTurn& await_turn) {
  // Each thread gets its own signal. One sent to the process would wait for its main thread to
  // leave a sync, while the other threads ran on.
  std::unordered_set<pid_t> stopped;
  std::optional<Instant> first;
  for (;;) {
    std::vector<std::pair<pid_t, pid_t>> threads;
    for (const pid_t pid : ProcessTree().descendants(roots)) {
      for (const pid_t thread : numbers_in(fmt::format("/proc/{}/task", pid))) {
        if (stopped.insert(thread).second) threads.emplace_back(pid, thread);
      }
    }
    if (first && threads.empty()) return *first;
    if (!first) {
      TRY(await_turn());
      first = std::chrono::steady_clock::now();
    }
    for (const auto& [pid, thread] : threads) ::tgkill(pid, thread, SIGSTOP);
  }
}

Instant continue_descendants(std::span<const pid_t> roots) {
  std::vector<pid_t> pids = ProcessTree().descendants(roots);
  std::ranges::reverse(pids);
  for (const pid_t pid : pids) ::kill(pid, SIGCONT);
  return std::chrono::steady_clock::now();
}

}  // namespace perdure::lab
