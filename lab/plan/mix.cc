#include "lab/plan/mix.h"

#include <algorithm>
#include <random>

namespace perdure::lab {
namespace {

constexpr double calm_min_s = 1;

double calm_after(const Scenario& scenario) {
  return std::max(calm_min_s, scenario.measure_s - scenario.steps.back().at_s);
}

}  // namespace

void draw_mix(std::span<const Scenario> episodes, std::uint64_t seed, Scenario& scenario) {
  if (episodes.empty()) return;
  std::mt19937_64 random(seed);
  std::uniform_real_distribution<double> stretches(0.5, 1.5);
  std::vector<Scenario> deck;
  double now_s = scenario.steps.empty() ? 0 : scenario.steps.back().at_s + calm_after(scenario);
  for (; now_s < scenario.mix.for_s; deck.pop_back()) {
    if (deck.empty()) {
      deck.assign(episodes.begin(), episodes.end());
      std::ranges::shuffle(deck, random);
    }
    const double stretch = stretches(random);
    for (Step step : deck.back().steps) {
      step.at_s = now_s + step.at_s * stretch;
      step.late_servers.up_to_s *= stretch;
      scenario.steps.push_back(step);
    }
    now_s = scenario.steps.back().at_s + calm_after(deck.back());
  }
  scenario.measure_s = now_s;
}

}  // namespace perdure::lab
