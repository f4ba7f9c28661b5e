#include "guest/host/core_limit.h"

#include <fmt/format.h>
#include <pthread.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <condition_variable>
#include <random>
#include <sstream>
#include <utility>
#include <vector>

#include "base/cgroups.h"
#include "base/threads.h"
#include "base/time.h"

namespace perdure::guest {
namespace {

/// The nodes of one cgroup choose the same cores, and those of two seldom do.
cpu_set_t choose_cores(const cpu_set_t& allowed, int count, const Path& group) {
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed) != 0) cores.push_back(core);
  }
  struct stat status{};
  ::stat(group.c_str(), &status);
  std::ranges::shuffle(cores, std::mt19937_64(status.st_ino));
  cores.resize(count);
  cpu_set_t chosen{};
  for (const int core : cores) CPU_SET(core, &chosen);
  return chosen;
}

void bind_threads(pid_t process, const cpu_set_t& cores) {
  std::error_code error;
  for (std::filesystem::directory_iterator next(fmt::format("/proc/{}/task", process), error), end;
       next != end; next.increment(error)) {
    ::sched_setaffinity(std::stoi(next->path().filename()), sizeof cores, &cores);
  }
}

}  // namespace

int CoreLimit::next(int cores, int all, double quota_cores, bool was_throttled) {
  const int paid_for = static_cast<int>(std::ceil(quota_cores));
  const int step = std::max(1, cores / 4);
  return std::min(all,
                  was_throttled ? std::clamp(cores - step, paid_for, 2 * paid_for) : cores + step);
}

void CoreLimit::add(pid_t process) {
  const std::scoped_lock lock(mutex_);
  processes_.insert(process);
  if (cores_) ::sched_setaffinity(process, sizeof *cores_, &*cores_);
}

void CoreLimit::remove(pid_t process) {
  const std::scoped_lock lock(mutex_);
  processes_.erase(process);
}

void CoreLimit::watch(const std::stop_token& stop) {
  block_signals();
  ::pthread_setname_np(::pthread_self(), "core-limit");
  std::mutex mutex;
  std::condition_variable_any stopping;
  std::unique_lock lock(mutex);
  while (!stopping.wait_for(lock, stop, 1s, [&] { return stop.stop_requested(); })) look();
}

void CoreLimit::look() {
  const std::optional<CpuQuota> quota = CpuQuota::find();
  cpu_set_t allowed;
  if ((!quota && !cores_) || ::sched_getaffinity(::getpid(), sizeof allowed, &allowed) != 0) return;
  const int all = CPU_COUNT(&allowed);
  const int before = cores_ ? CPU_COUNT(&*cores_) : all;
  int count = all;
  if (quota) {
    Periods now;
    std::istringstream lines(read_file(quota->group / "cpu.stat").value_or(""));
    std::uint64_t value = 0;
    for (std::string name; lines >> name >> value;) {
      if (name == "nr_periods") now.all = value;
      if (name == "nr_throttled") now.throttled = value;
    }
    const Periods last = std::exchange(last_periods_, now).value_or(now);
    count =
        next(before, all, quota->cores, 2 * (now.throttled - last.throttled) > now.all - last.all);
  }
  if (count == before && (count < all || !cores_)) return;

  const cpu_set_t cores = count < all ? choose_cores(allowed, count, quota->group) : allowed;
  std::unique_lock lock(mutex_);
  cores_ = count < all ? std::optional(cores) : std::nullopt;
  const std::set<pid_t> processes = processes_;
  lock.unlock();
  // The lock keeps an ID from passing to another process, but the loop must not wait for them all.
  for (const pid_t process : processes) {
    const std::scoped_lock relock(mutex_);
    if (processes_.contains(process)) bind_threads(process, cores);
  }
}

}  // namespace perdure::guest
