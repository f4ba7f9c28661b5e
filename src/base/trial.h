#pragma once

#include <sched.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <array>
#include <cmath>
#include <filesystem>
#include <fstream>

#include "base/time.h"
#include "io/priority.h"

/// A measuring aid. All parts change their variant together, by the wall clock, and nodes log what
/// each phase gave.
namespace perdure::trial {

enum Setting : unsigned {
  no_pauses = 1, old_loop = 2, slots_8 = 4, slots_16 = 8, slots_4 = 16, no_gathering = 32, nap = 64,
  all_asked = 128, always_direct = 256, never_wary = 512, rare_pauses = 1024, any_cpu = 2048,
  slots_12 = 4096, fifo_node = 1 << 13, fifo_host = 1 << 14, long_slices = 1 << 15,
  idle_programs = 1 << 16, heavy_session = 1 << 17, more_jobs = 1 << 18, waking_programs = 1 << 19,
};
inline constexpr unsigned lean = nap | always_direct | never_wary;
inline constexpr unsigned fifo = fifo_node | fifo_host;
inline constexpr std::array<unsigned, 12> table{
    0, fifo_node, fifo, long_slices, idle_programs, heavy_session, lean, fifo | lean,
    fifo | slots_8, fifo | all_asked | slots_8, more_jobs, fifo | waking_programs};
inline constexpr int variants = table.size();
inline int variant = 0;
inline bool is(Setting which) { return (table[variant] & which) != 0; }

inline void schedule_threads() {
  static const std::string command = [] {
    std::ifstream file("/proc/self/cmdline");
    std::string first, second;
    std::getline(std::getline(file, first, '\0'), second, '\0');
    return second;
  }();
  static const io::Priority usual = io::Priority::of(::getpid());
  static std::vector<std::pair<pid_t, io::Priority>> changed;
  if ((command != "node" && command != "serve") || usual.nice >= 0) return;
  io::Priority own = usual;
  if (is(long_slices)) own.slice_ns = 3'000'000;
  if (is(command == "node" ? fifo_node : fifo_host)) own.policy = SCHED_FIFO, own.priority = 1;
  own.give_to(::getpid());
  if (command != "node") return;
  static bool was_heavy = false;
  if (std::exchange(was_heavy, is(heavy_session)) != is(heavy_session)) {
    std::ofstream("/proc/self/autogroup") << (is(heavy_session) ? "-5" : "0");
  }
  for (const auto& [pid, priority] : std::exchange(changed, {})) priority.give_to(pid);
  if (!is(idle_programs) && !is(waking_programs)) return;
  const pid_t session = ::getsid(0);
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    const pid_t pid = std::atoi(entry.path().filename().c_str());
    if (pid <= 0 || ::getsid(pid) != session) continue;
    io::Priority priority = io::Priority::of(pid);
    if (priority.policy != SCHED_BATCH || priority.nice != 0) continue;
    priority.slice_ns = 0;
    changed.emplace_back(pid, priority);
    priority.policy = is(idle_programs) ? SCHED_IDLE : SCHED_OTHER;
    priority.give_to(pid);
  }
}

struct Counts {
  double writes, at_node, at_server, jobs, job_wait, rounds, urgent, syncs, threaded, flights, commit,
      wary, turns, pauses, sends, slow, slow_wait, by_cpu, by_sleep, takeovers, demotions;
  std::array<int, 100> calls;
};
inline Counts counts{};
inline double ms(Duration time) { return time.count() / 1e6; }
inline void on_call(Duration time, int weight) {
  counts.calls[std::clamp(static_cast<int>(8 * std::log2(1 + ms(time))), 0, 99)] += weight;
}

inline std::array<double, 4> host() {
  std::ifstream stat("/proc/stat");
  std::string word;
  std::array<double, 8> ticks{};
  stat >> word;
  double all = 0;
  for (double& each : ticks) stat >> each, all += each;
  timespec cpu{};
  ::clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &cpu);
  return {all, ticks[3] + ticks[4], ticks[7], cpu.tv_sec * 1e3 + cpu.tv_nsec / 1e6};
}

inline void follow(Duration wall) {
  static std::int64_t phase = 0;
  static bool is_counting = false;
  static std::array<double, 4> before{};
  constexpr Duration length = 2s;
  if (const std::int64_t now = wall / length; now != phase) {
    if (is_counting && counts.writes > 0) {
      const auto after = host();
      const Counts& c = counts;
      spdlog::info("trial {} {} {} {} {} {:.1f} {} {:.1f} {:.1f} {} {:.1f} {} {} {} {} {} {:.1f} {} {} {} {} {} {:.1f} {} {} {} {} {}",
                   phase, variant, after[0] - before[0], after[1] - before[1], after[2] - before[2],
                   after[3] - before[3], c.writes, c.at_node, c.at_server, c.jobs, c.job_wait, c.rounds,
                   c.urgent, c.syncs, c.threaded, c.flights, c.commit, c.wary, c.turns, c.pauses, c.sends, c.slow, c.slow_wait, c.by_cpu, c.by_sleep, c.takeovers, c.demotions,
                   fmt::join(c.calls, ","));
    }
    phase = now;
    is_counting = false;
    std::array<int, variants> order{};
    std::uint64_t seed = phase / variants;
    for (int i = 0; i < variants; ++i) {
      seed = seed * 6364136223846793005 + 1442695040888963407;
      order[i] = i;
      std::swap(order[i], order[(seed >> 33) % (i + 1)]);
    }
    variant = order[phase % variants];
    schedule_threads();
  } else if (!is_counting && wall % length > 500ms) {
    is_counting = true;
    if (counts.writes > 0) before = host();
    counts = {};
  }
}

}  // namespace perdure::trial
