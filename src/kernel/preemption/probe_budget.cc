#include "kernel/preemption/probe_budget.h"

#include <algorithm>
#include <ranges>

namespace perdure::kernel {
namespace {

// Mean times between passes. A pass takes about 2 ns.

/// For all of an address space's probes together.
constexpr Duration affordable_gap = 200ns;
/// For one that a loop cannot do without.
constexpr Duration tolerable_gap = 30ns;
/// A rarer probe does not stop a thread soon enough.
constexpr Duration useful_gap = 1ms;

constexpr Duration period_min = 3ms;
/// A dear probe goes once cheap ones have served for so long.
constexpr Duration covered_time_min = 2s;
constexpr Duration planting_pause = 10s;

struct Use {
  std::uint64_t passes = 0;
  guest::Address site = 0;
  std::uint64_t group = 0;
};

}  // namespace

void ProbeBudget::review(const Probes& probes, Duration cpu_time, bool is_awaited) {
  if (!reviewed_at_) return on_planted(probes, cpu_time);
  const Duration period = cpu_time - *reviewed_at_;
  if (period < period_min) return;
  const auto passes_at = [&](Duration gap) { return static_cast<std::uint64_t>(period / gap); };

  std::vector<Use> uses;
  std::uint64_t total = 0;
  for (const auto& [site, probe] : probes.all()) {
    const std::uint64_t passes = probe.passes - seen_[site].passes;
    total += passes;
    if (passes >= passes_at(useful_gap)) uses.push_back({passes, site, probe.group});
  }
  std::ranges::sort(uses, {}, &Use::passes);
  if (uses.empty() || uses.front().passes > passes_at(tolerable_gap)) covered_since_ = cpu_time;

  // A group was planted because a thread passed no older probe. So it keeps its rarest useful one.
  std::map<std::uint64_t, guest::Address> keepers;
  for (const Use& use : uses) keepers.emplace(use.group, use.site);
  for (const Use& use : uses | std::views::reverse) {
    if (total <= passes_at(affordable_gap)) break;
    if (keepers.at(use.group) == use.site) {
      const bool is_needed = is_awaited && cpu_time - covered_since_ < covered_time_min;
      if (is_needed || use.passes <= passes_at(tolerable_gap)) continue;
      no_planting_until_ = cpu_time + planting_pause;
    }
    unwanted_.insert(use.site);
    total -= use.passes;
  }
  has_new_probes_ = false;
  begin_period(probes, cpu_time);
}

void ProbeBudget::on_planted(const Probes& probes, Duration cpu_time) {
  has_new_probes_ = true;
  covered_since_ = cpu_time;
  begin_period(probes, cpu_time);
}

void ProbeBudget::begin_period(const Probes& probes, Duration cpu_time) {
  reviewed_at_ = cpu_time;
  std::erase_if(seen_, [&](const auto& entry) { return !probes.all().contains(entry.first); });
  for (const auto& [site, probe] : probes.all()) {
    Seen& seen = seen_[site];
    if (std::exchange(seen.passes, probe.passes) < probe.passes) seen.used_at = cpu_time;
  }
}

std::vector<guest::Address> ProbeBudget::take_removals(const Probes& probes,
                                                       std::size_t new_count) {
  std::vector<guest::Address> removals;
  std::vector<guest::Address> kept;
  for (const auto& [site, probe] : probes.all())
    (unwanted_.contains(site) ? removals : kept).push_back(site);
  unwanted_.clear();
  std::ranges::sort(kept, std::greater(), [&](guest::Address site) { return seen_[site].used_at; });
  for (; !kept.empty() && kept.size() + new_count > stub::probes_max; kept.pop_back())
    removals.push_back(kept.back());
  return removals;
}

}  // namespace perdure::kernel
