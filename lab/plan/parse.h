#pragma once

#include <string_view>

#include "base/file.h"
#include "base/result.h"
#include "lab/plan/plan.h"

namespace perdure::lab {

/// Whatever the text leaves out has the reference workload's value, its scales and scenarios too.
/// An error starts with "SOURCE:LINE:".
Result<Workload> parse_workload(std::string_view text, std::string_view source);
Result<Workload> load_workload(const Path& file);

/// Fails, listing the choices, if the workload has no such scale or scenario. `seed` and `mix_s`
/// replace the file's seed and the length of the scenario's mix.
Result<Plan> choose_plan(const Workload& workload, std::string_view scale,
                         std::string_view scenario, std::optional<std::uint64_t> seed,
                         std::optional<double> mix_s = {});

/// The word that a workload file uses.
std::string_view name_of(Action action);
std::string_view name_of(Target target);

}  // namespace perdure::lab
