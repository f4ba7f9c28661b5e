#include "store/load.h"

#include <fmt/format.h>

namespace perdure::store {
namespace {

/// A call passes through the loop and takes a job about so many times.
constexpr int passes_per_call = 8;
constexpr int jobs_per_call = 2;
/// A checkpoint has seconds to spare, so its wait counts for less than a call's.
constexpr int checkpoint_discount = 4;

}  // namespace

Load::Load(const Delays& delays)
    : loop(passes_per_call * 1us * delays.loop_us()),
      jobs(jobs_per_call * 1us * delays.job_us()),
      core(1us * delays.core_us()),
      disk(1us * delays.write_us()),
      link(1us * delays.link_us()),
      checkpoints(1us * delays.checkpoint_us() / checkpoint_discount) {}

std::array<std::pair<std::string_view, Duration>, 6> Load::parts() const {
  return {{{"loop", loop},
           {"jobs", jobs},
           {"core", core},
           {"disk", disk},
           {"link", link},
           {"checkpoints", checkpoints}}};
}

std::string Load::describe() const {
  std::string text;
  for (const auto& [name, wait] : parts()) {
    text += fmt::format("{}{} {}", text.empty() ? "" : ", ", name, wait / 1ms);
  }
  return text;
}

}  // namespace perdure::store
