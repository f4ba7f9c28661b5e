#include "serving/volume_shards.h"

#include <gmock/gmock.h>

#include "site/config/site_file.h"

namespace perdure::serving {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;

/// By machine, how many servers start on it, when each lists so many.
std::vector<int> deal(const std::vector<int>& listed) {
  std::string text = "version = 1\n";
  int servers = 0;
  for (std::size_t number = 0; number < listed.size(); ++number) {
    std::string parts = number == 0 ? R"(, "names-0", "etcd-0", "coordinator-0")" : "";
    for (int count = 0; count < listed[number]; ++count) {
      parts += fmt::format(R"(, "ledger-{}")", servers++);
    }
    text += fmt::format(
        "[[machine]]\nname = \"m{0}\"\nrack = \"r{0}\"\nhost = \"10.0.0.{0}\"\nport = 11000\n"
        "parts = [\"node-{0}\"{1}]\n",
        number, parts);
  }
  const site::Site site = site::parse_site(text, "/srv/site.toml").value();
  const auto layout = volume_layout(site);
  std::vector<int> counts(listed.size());
  for (const site::Part& server : site.parts_of(site::Kind::ledger)) {
    ++counts.at(
        layout->homes[layout->first_home_of(deal_volume_shard(site, server))].first.value());
  }
  return counts;
}

TEST(DealingServers, ThoseOfOneMachineAreSpread) {
  EXPECT_THAT(deal({8, 0, 0, 0, 0, 0, 0, 0}), Each(1));
  EXPECT_THAT(deal({1, 0, 7, 0}), Each(2));
}

TEST(DealingServers, AMachineKeepsAllOfItsShare) {
  EXPECT_THAT(deal({0, 0, 1, 0}), ElementsAre(0, 0, 1, 0));
  EXPECT_THAT(deal({2, 0, 2, 1}), ElementsAre(2, 0, 2, 1));
}

}  // namespace
}  // namespace perdure::serving
