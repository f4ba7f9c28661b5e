#include "lab/scenario/noise.h"

#include <nlohmann/json.hpp>

#include "lab/noise/kinds.h"

namespace perdure::lab {
namespace {

/// Names choose machines, so it takes several to leave few machines out.
int quiet_count(const Plan& plan) { return 3 * plan.scale.machines; }

Result<> start(const Console& console, const Plan& plan, std::vector<std::string> options,
               std::string_view kind) {
  options.insert(options.begin(), {"run", "--detach"});
  options.insert(options.end(), {"--", console.programs() / noise_program, std::string(kind),
                                 std::to_string(plan.scenario.noise_mib)});
  TRY(run_command(console.perdure(std::move(options))));
  return {};
}

}  // namespace

Result<> start_noise(const Console& console, const Plan& plan) {
  TRY(start(console, plan, {"--name", "quiet", "--count", std::to_string(quiet_count(plan))},
            "quiet"));
  for (const std::string_view kind : noise_kinds) {
    TRY(start(console, plan, {"--name", fmt::format("noisy-{}", kind)}, kind));
  }
  return {};
}

Result<std::vector<double>> end_noise(const Console& console, const Plan& plan) {
  const std::string noisy = TRY(run_command(console.perdure({"ps", "noisy-*", "--json"})));
  for (const auto& process : nlohmann::json::parse(noisy).value("processes", nlohmann::json())) {
    if (process.value("state", "") == "running") continue;
    return fail(ECHILD, "a noisy neighbour has stopped: {}", process.dump());
  }
  TRY(run_command(console.perdure({"kill", "noisy-*", "--yes"})));
  TRY(run_command(console.perdure({"kill", "quiet-*", "--signal", "TERM", "--yes"})));
  TRY(run_command(console.perdure({"wait", "quiet-*"})));
  std::vector<double> stalls_ms;
  for (int i = 0; i < quiet_count(plan); ++i) {
    const std::string name = fmt::format("quiet-{}", i);
    stalls_ms.push_back(std::stod(TRY(run_command(console.perdure({"logs", name})))));
  }
  return stalls_ms;
}

}  // namespace perdure::lab
