// perdure-lab-planner: one process of the lab's workload. lab/workload/settings.h says how to run
// it.

#include <charconv>
#include <csignal>
#include <cstdlib>
#include <string_view>

#include "lab/workload/planner/planner.h"

namespace {

volatile std::sig_atomic_t stop_requested = 0;

std::uint32_t process_index() {
  const char* variable = std::getenv("PERDURE_INDEX");
  const std::string_view text = variable == nullptr ? "" : variable;
  std::uint32_t index = 0;
  if (std::from_chars(text.begin(), text.end(), index).ec != std::errc{}) {
    perdure::lab::planner::give_up(
        "PERDURE_INDEX is not set. `perdure-lab run` starts this program.");
  }
  return index;
}

}  // namespace

int main(int argc, char** argv) {
  using namespace perdure::lab::planner;
  const std::uint32_t process = process_index();
  const auto settings =
      perdure::lab::parse_settings(std::vector<std::string>(argv + 1, argv + argc));
  if (!settings) give_up(settings.error().message);
  std::signal(SIGTERM, [](int) { stop_requested = 1; });
  Planner(*settings, process, stop_requested).run();
}
