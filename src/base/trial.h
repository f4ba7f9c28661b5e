#pragma once

#include <spdlog/spdlog.h>

#include <array>
#include <cmath>
#include <fstream>

#include "base/time.h"

/// A measuring aid. All parts change their variant together, by the wall clock, and nodes log what
/// each phase gave.
namespace perdure::trial {

enum Variant : int {
  as_is, no_pauses, old_loop, slots_8, slots_16, slots_4, no_gathering, nap, all_asked,
  always_direct, never_wary, rare_pauses, any_cpu, slots_12, variants
};
inline int variant = as_is;
inline bool is(Variant which) { return variant == which; }

struct Counts {
  double writes, at_node, at_server, jobs, job_wait, rounds, urgent, syncs, threaded, flights, commit,
      wary, turns, pauses, sends;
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
  constexpr Duration length = 1500ms;
  if (const std::int64_t now = wall / length; now != phase) {
    if (is_counting && counts.writes > 0) {
      const auto after = host();
      const Counts& c = counts;
      spdlog::info("trial {} {} {} {} {} {:.1f} {} {:.1f} {:.1f} {} {:.1f} {} {} {} {} {} {:.1f} {} {} {} {} {}",
                   phase, variant, after[0] - before[0], after[1] - before[1], after[2] - before[2],
                   after[3] - before[3], c.writes, c.at_node, c.at_server, c.jobs, c.job_wait, c.rounds,
                   c.urgent, c.syncs, c.threaded, c.flights, c.commit, c.wary, c.turns, c.pauses, c.sends,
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
  } else if (!is_counting && wall % length > 300ms) {
    is_counting = true;
    if (counts.writes > 0) before = host();
    counts = {};
  }
}

}  // namespace perdure::trial
