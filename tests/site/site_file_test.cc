#include "site/config/site_file.h"

#include <gmock/gmock.h>

#include <random>
#include <regex>
#include <set>

#include "site/config/layout.h"
#include "site/config/ports.h"
#include "site/config/sibling.h"
#include "tests/base/scratch_folder.h"

namespace perdure::site {
namespace {

using ::testing::HasSubstr;

constexpr const char* file = "/srv/site/site.toml";
constexpr const char* example = R"(version = 1
key = "../key"

[[machine]]
name = "a"
rack = "r"
host = "10.0.0.1"
port = 11000
dir = "data"
parts = ["node-0", "names-0", "etcd-0", "coordinator-0", "node-7", "storage-3"]

[roots]
storage-3 = "/exports"
)";

std::string edited(const std::string& from, const std::string& to) {
  return std::regex_replace(example, std::regex(from), to);
}

TEST(SiteFile, GivesEachPartItsFolderAndPort) {
  const Site site = parse_site(example, file).value();

  EXPECT_EQ(site.key_file, "/srv/key");
  EXPECT_EQ(site.shard_count, 16);
  EXPECT_EQ(site.find("node-7")->dir(), "/srv/site/data/node-7");
  EXPECT_EQ(site.node_addresses().at(NodeId{7}).text(), "10.0.0.1:11006");
  EXPECT_EQ(site.find("names-0")->address.port, 11001);
  EXPECT_EQ(site.find("etcd-0")->address.port, 11002);
  EXPECT_EQ(site.find("storage-3")->address.port, 0);
  EXPECT_EQ(site.find("storage-3")->root, "/exports");
}

TEST(SiteFile, ReadsTheSameWithCrlfAndAByteOrderMark) {
  EXPECT_EQ(format_site(parse_site("\xEF\xBB\xBF" + edited("\n", "\r\n"), file).value()),
            format_site(parse_site(example, file).value()));
}

TEST(SiteFile, PassesOverTheDedicatedSettingOfTheFirstRelease) {
  EXPECT_EQ(format_site(parse_site(edited("dir =", "dedicated = true\ndir ="), file).value()),
            format_site(parse_site(example, file).value()));
}

TEST(SiteFile, ARestoredSiteNamesNoFolderOrDatabaseOfItsOriginal) {
  const std::string text = text_for_sibling(R"(version = 1
      roots = {storage-0 = "/original"}
      postgres = {ledger-0 = "postgresql://original/books"}
      redis = {queue-0 = "file:/original"}
      proxies = {proxy-0 = "postgresql://original"}
      [[machine]]
      name = "a"
      rack = "a"
      host = "10.0.0.1"
      port = 11000
      parts = ["node-0", "names-0", "coordinator-0", "storage-0", "ledger-0", "queue-0", "proxy-0"]
      )",
                                            file)
                               .value();

  EXPECT_FALSE(text.contains("original")) << text;
  const Site site = parse_site(text, file).value();
  for (const Part& part : site.parts)
    EXPECT_EQ(check_is_named(site, part).has_value(), !is_server(part.kind)) << part.name;
}

Result<Site> with_gateway(const std::string& fields) {
  return parse_site(edited("\"node-7\"", "\"gateway-0\"") + "[gateways]\n" + fields, file);
}

TEST(SiteFile, AGatewayHasTwoPortsAndHidesItsPrivateKey) {
  const Site read =
      with_gateway(R"(gateway-0 = {port = 8443, certificate = "a.pem", private_key = "b.pem"})")
          .value();

  const Site site = parse_site(format_site(read), file).value();

  const Part& gateway = *site.find("gateway-0");
  EXPECT_EQ(gateway.entrance->url(), "https://10.0.0.1:8443");
  EXPECT_EQ(gateway.address.text(), "10.0.0.1:8444");
  EXPECT_THAT(site.private_paths(site.machines[0]), ::testing::Contains("/srv/site/b.pem"));
}

TEST(SiteFile, AMistakeInAGatewayIsNamed) {
  for (const auto& [fields, words] :
       {std::pair("", "give gateway-0 a port"),
        {"gateway-0 = 8080", "{ port = 8080 }"},
        {"gateway-1 = {port = 8080}", "not a gateway here"},
        {"gateway-0 = {port = 8080}", "clear text on 10.0.0.1"},
        {R"(gateway-0 = {port = 8080, certificate = "a.pem"})", "'private_key' is missing"},
        {R"(gateway-0 = {port = 10999, host = "::1"})", "11000 is taken"}}) {
    EXPECT_THAT(with_gateway(fields).error().message, HasSubstr(words));
  }
}

TEST(SiteFile, ASiblingWithholdsThePortsOfAllItsForebears) {
  const std::string first =
      text_for_sibling(format_site(lay_out({}, file, 11000)), file, {8080}).value();

  const std::string second = text_for_sibling(first, file, {443}).value();

  EXPECT_THAT(parse_site(second, file).value().withheld_ports, ::testing::ElementsAre(443, 8080));
}

TEST(SiteFile, ASiblingsGatewayHasOtherPorts) {
  const std::string text = format_site(lay_out({.gateway = 1, .gateway_port = 8080}, file, 11000));

  const Site sibling = parse_site(text_for_sibling(text, file).value(), file).value();

  EXPECT_NE(sibling.find("gateway-0")->entrance->address.port, 8080);
}

TEST(SiteFile, AUrlIsNoFolder) {
  EXPECT_FALSE(parse_site(edited("/exports", "nfs://nas/exports"), file));
}

TEST(SiteFile, AwkwardTextSurvivesWriting) {
  Site site = parse_site(example, file).value();
  site.machines[0].rack = "a \"rack\"\n\\ é";

  EXPECT_EQ(parse_site(format_site(site), file).value().machines[0].rack, site.machines[0].rack);
}

TEST(SiteFile, AFolderThatAnEarlierReleaseNamedWithATildeIsStillUsed) {
  const testing::ScratchFolder scratch;
  ASSERT_TRUE(make_folders(scratch.path() / "~/data"));

  const Result<Site> site = parse_site(edited("data", "~/data"), scratch.path() / "site.toml");

  EXPECT_EQ(site.value().machines[0].dir, scratch.path() / "~/data");
}

TEST(SiteFile, EachMistakeIsNamedWithItsLine) {
  const std::vector<std::array<std::string, 3>> cases{
      {"version = 1", "version = 2", "site.toml:1: this Perdure reads version 1, not 2"},
      {"version = 1", "version = 1\nmetrics_from = [\"host\"]",
       "site.toml:2: 'metrics_from' must list"},
      {"version = 1", "version = 1\npinned = 'all'", "site.toml:2: 'pinned' must be true, false"},
      {"version = 1", "version = 1\npinned = ['node-*']", "site.toml:2: 'node-*' names no server"},
      {"version = 1", "version = 1\npinned = false",
       ":2: replicated servers need nodes in 3 racks"},
      {"rack =", "Rack =", "site.toml:6: unknown key 'Rack'"},
      {"version", "verison", "site.toml:1: unknown key 'verison'"},
      {"version = 1", "", "site.toml:1: begin the file with version = 1"},
      {"version", std::string("v\0", 2), "site.toml is UTF-16 or not text"},
      {"\"r\"", "\" \"", "site.toml:6: 'rack' is empty"},
      {"\\[roots", "[[machine]]\nname = 'b'\nrack = 'R '\n[roots", ":14: the rack 'R ' was 'r'"},
      {"rack = .*", "", "site.toml:4: 'rack' is missing"},
      {"10.0.0.1", "a b", "site.toml:7: 'host' must be"},
      {"10.0.0.1", "10.0.0.1:11000", "site.toml:7: 'host' must be"},
      {"10.0.0.1", "-", "site.toml:7: 'host' must be"},
      {"\\.\\./key", "", "site.toml:2: 'key' is empty"},
      {"\\.\\./key", "~/key", "site.toml:2: 'key' has ~, which only a shell expands"},
      {"\"data\"", "'~perdure/data'", "site.toml:9: 'dir' has ~perdure, which"},
      {"\"data\"", "'/srv/$${USER}'", "site.toml:9: 'dir' has ${USER}, which"},
      {"dir =", "trace_socket = '~/s'\ndir =", "site.toml:9: 'trace_socket' has ~"},
      {"/exports", "$$HOME/exports", "site.toml:13: 'storage-3' has $HOME"},
      {"\"node-7\"(.*)", "'queue-0'$1\n[redis]\nqueue-0 = 'file:~/url'", ":12: 'queue-0' has ~"},
      {"version = 1", "version = 1\nid = 'production'", "site.toml:2: a site's ID is 16"},
      {"/exports", "", "site.toml:13: 'storage-3' is empty"},
      {"version = 1", "version = 1\npersonal = true", "a personal site is on one host"},
      {"\\[roots", "[[machine]]\nname='b'\nrack='s'\nhost='localhost'\nport=1\nparts=[]\n[roots",
       "a cannot reach b at localhost"},
      {"11000", "\"11000\"", "site.toml:8: 'port' must be a whole number"},
      {"11000", "70000", "site.toml:8: 'port' must be from 1 to 65535"},
      {"11000", "65534", "site.toml:10: etcd-0 needs port 65536"},
      {"\"data\"", "\"data", "site.toml:9: "},
      {"node-7", "node-07", "site.toml:10: 'node-07' is not a part"},
      {"node-7", "node-0", "site.toml:10: node-0 is listed twice"},
      {"storage-3 =", "node-0 =", "site.toml:13: 'node-0' is not a storage server"},
      {"names-0", "queue-0", "a site needs a names part"},
  };
  for (const auto& [from, to, message] : cases) {
    const auto site = parse_site(edited(from, to), file);
    EXPECT_THAT(site ? "accepted" : site.error().message, HasSubstr(message));
  }
}

TEST(SiteFile, DamageIsRefusedOrGivesASiteThatCanBeWritten) {
  std::mt19937 chance(1);
  for (int round = 0; round < 20'000; ++round) {
    std::string text = example;
    for (int edit = 0; edit < 2; ++edit) {
      const char letter = text[chance() % text.size()];
      text.replace(chance() % text.size(), chance() % 3, chance() % 2, letter);
    }
    if (const auto site = parse_site(text, file)) {
      ASSERT_TRUE(parse_site(format_site(*site), file)) << text;
    }
  }
}

TEST(Layout, SpreadsEachKindOfControlPartOverThreeRacks) {
  const Site site =
      parse_site(format_site(lay_out({.nodes = 8, .racks = 4}, file, 12000)), file).value();

  for (const Kind kind : {Kind::names, Kind::coordinator, Kind::etcd}) {
    std::set<std::string> racks;
    for (const Part& part : site.parts_of(kind)) racks.insert(part.machine->rack);
    EXPECT_EQ(racks.size(), 3) << name_of(kind);
  }
}

std::set<std::string> replicated_in(const Shape& shape) {
  const Site site = parse_site(format_site(lay_out(shape, file, 12000)), file).value();
  std::set<std::string> names;
  for (const Part& part : site.parts) {
    if (site.creates_replicated(part)) names.insert(part.name);
  }
  return names;
}

TEST(Layout, ASettingADatabaseOrTooFewRacksKeepAServerPinned) {
  using Patterns = std::vector<std::string>;
  using ::testing::ElementsAre;

  EXPECT_THAT(replicated_in({.nodes = 3, .racks = 3}),
              ElementsAre("ledger-0", "queue-0", "storage-0"));
  EXPECT_THAT(replicated_in({.nodes = 3, .racks = 3, .pinned = Patterns{"*"}}), ElementsAre());
  EXPECT_THAT(
      replicated_in({.nodes = 3, .racks = 3, .redis = "redis://a", .pinned = Patterns{"st*"}}),
      ElementsAre("ledger-0"));
  EXPECT_THAT(replicated_in({.nodes = 4, .racks = 2, .pinned = Patterns{"st*"}}), ElementsAre());
}

TEST(Layout, APersonalSiteHasNoEtcdAndServesTheRoot) {
  const Site site = parse_site(format_site(lay_out(personal_shape, file, 12000)), file).value();

  EXPECT_TRUE(site.personal);
  EXPECT_TRUE(site.parts_of(Kind::etcd).empty());
  EXPECT_EQ(site.find("storage-0")->root, "/");
}

TEST(Ports, SitesThatHaveNotStartedYetStillGetDifferentOnes) {
  std::set<int> taken;
  for (int site = 0; site < 50; ++site) {
    const int first = find_free_ports("127.0.0.1", 4).value();
    for (int port = first; port < first + 4; ++port) EXPECT_TRUE(taken.insert(port).second);
  }
  EXPECT_LT(*taken.rbegin(), 32768);
}

}  // namespace
}  // namespace perdure::site
