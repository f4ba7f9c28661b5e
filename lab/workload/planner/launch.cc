#include "lab/workload/planner/launch.h"

#include <charconv>
#include <cstdlib>
#include <string_view>

#include "lab/workload/planner/context.h"

namespace perdure::lab::planner {
namespace {

volatile std::sig_atomic_t stop_requested = 0;

std::uint32_t process_index() {
  const char* variable = std::getenv("PERDURE_INDEX");
  const std::string_view text = variable == nullptr ? "" : variable;
  std::uint32_t index = 0;
  if (std::from_chars(text.begin(), text.end(), index).ec != std::errc{}) {
    give_up("PERDURE_INDEX is not set. `perdure-lab run` starts this program.");
  }
  return index;
}

}  // namespace

Launch Launch::read(std::span<char*> words) {
  const auto settings = parse_settings(std::vector<std::string>(words.begin(), words.end()));
  if (!settings) give_up(settings.error().message);
  std::signal(SIGTERM, [](int) { stop_requested = 1; });
  return {*settings, process_index(), stop_requested};
}

}  // namespace perdure::lab::planner
