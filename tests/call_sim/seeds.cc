#include "tests/call_sim/seeds.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <csignal>
#include <sstream>

namespace perdure::call_sim {
namespace {

constexpr const char* variable = "PERDURE_SIM_SEEDS";

/// How to repeat the seed under way, which a broken invariant must print too.
std::string repeat_command;

void print_seed_and_die(int number) {
  std::ignore = ::write(STDERR_FILENO, repeat_command.data(), repeat_command.size());
  std::ignore = std::signal(number, SIG_DFL);
  std::ignore = std::raise(number);
}

}  // namespace

bool are_seeds_chosen() { return std::getenv(variable) != nullptr; }

Counts run_each_seed(std::uint64_t count, const std::function<Record(std::uint64_t seed)>& run) {
  std::uint64_t first = 1;
  if (const char* seeds = std::getenv(variable)) {
    if (char colon = 0; !(std::istringstream(seeds) >> first >> colon >> count)) {
      ADD_FAILURE() << "write " << variable << "=FIRST:COUNT";
      return {};
    }
  }
  for (const int number : {SIGABRT, SIGSEGV}) std::ignore = std::signal(number, print_seed_and_die);
  Counts totals;
  for (std::uint64_t seed = first; seed < first + count; ++seed) {
    repeat_command = fmt::format("{}={}:1\n", variable, seed);
    const Record record = run(seed);
    EXPECT_THAT(record.violations, ::testing::IsEmpty()) << repeat_command;
    for (const auto& [what, times] : record.counts) totals[what] += times;
  }
  repeat_command.clear();
  for (const auto& [what, times] : totals) fmt::print("reached {} {}\n", times, what);
  return totals;
}

}  // namespace perdure::call_sim
