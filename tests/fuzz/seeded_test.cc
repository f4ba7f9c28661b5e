// Each fuzz target on a fixed series of damaged seeds, with no need of libFuzzer.

#include <google/protobuf/stubs/logging.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <array>

#include "sim/chance.h"
#include "tests/fuzz/target.h"

namespace perdure::fuzz {
namespace {

using namespace std::string_view_literals;

constexpr std::array awkward{"\0"sv,
                             "\r\n"sv,
                             "-"sv,
                             "/.."sv,
                             "9223372036854775807"sv,
                             "\xff\xff\xff\xff\xff\xff\xff\xff"sv,
                             "\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"sv};

void damage(std::string& input, sim::Chance& chance) {
  const std::size_t at = chance.below(input.size() + 1);
  const std::string_view word = awkward.at(chance.below(awkward.size()));
  switch (chance.below(8)) {
    case 0:
      input.erase(at, chance.below(16));
      break;
    case 1:
      input.insert(at, input.substr(chance.below(input.size() + 1), chance.below(64)));
      break;
    case 2:
      input.insert(at, word);
      break;
    case 3:
      input.replace(at, word.size(), word);
      break;
    case 4:
      input.replace(at, 1, 1, static_cast<char>(chance.next()));
      break;
    default:
      if (at < input.size()) input[at] = static_cast<char>(input[at] ^ (1 << chance.below(8)));
  }
}

class Fuzz : public ::testing::TestWithParam<std::string> {};

TEST_P(Fuzz, AcceptsItsSeedsAndSurvivesTheirDamage) {
  spdlog::set_level(spdlog::level::off);
  google::protobuf::SetLogHandler(nullptr);
  const Target& target = targets().at(GetParam());
  const Seeds seeds = target.seeds();
  for (const std::string& seed : seeds) ASSERT_TRUE(target.run(seed));

  sim::Chance chance(1);
  int refused = 0;
  for (int run = 0; run < target.quick_runs; ++run) {
    std::string input = seeds[chance.below(seeds.size())];
    for (std::uint64_t count = 1 + chance.below(4); count > 0; --count) damage(input, chance);
    // An exact copy, so that a sanitizer sees a read past its end.
    const std::vector<char> exact(input.begin(), input.end());
    refused += target.run({exact.data(), exact.size()}) ? 0 : 1;
  }
  EXPECT_GT(refused, 0);
}

std::vector<std::string> names() {
  std::vector<std::string> all;
  for (const auto& [name, target] : targets()) all.push_back(name);
  return all;
}

INSTANTIATE_TEST_SUITE_P(Each, Fuzz, ::testing::ValuesIn(names()),
                         [](const auto& test) { return test.param; });

}  // namespace
}  // namespace perdure::fuzz
