#include "site/config/node_size.h"

#include <gmock/gmock.h>

#include "site/config/site_file.h"

namespace perdure::site {
namespace {

using ::testing::HasSubstr;
using ::testing::Pair;

/// Machine a has node-0 and node-1, and b has node-2.
Result<Site> two_machines(std::string_view more_of_a, std::string_view host_of_b) {
  return parse_site(fmt::format(R"(version = 1
[[machine]]
name = "a"
rack = "r"
host = "10.0.0.1"
port = 11000
parts = ["node-0", "node-1", "names-0", "etcd-0", "coordinator-0"]
{}
[[machine]]
name = "b"
rack = "r"
host = "{}"
port = 12000
parts = ["node-2"]
)",
                                more_of_a, host_of_b),
                    "/srv/site.toml");
}

/// In MiB and thousandths of a core, on a host of 6 GiB and 6 cores.
std::pair<std::uint64_t, std::uint32_t> size_of(const Result<Site>& site, std::string_view node) {
  store::Resources host;
  host.set_memory_bytes(6ULL << 30);
  host.set_millicores(6000);
  const store::Resources size = size_of_node(site.value(), *site->find(node), host);
  return {size.memory_bytes() >> 20, size.millicores()};
}

TEST(NodeSize, IsAnEqualPartOfItsHost) {
  EXPECT_THAT(size_of(two_machines("", "10.0.0.2"), "node-1"), Pair(3072, 3000));
  EXPECT_THAT(size_of(two_machines("", "10.0.0.2"), "node-2"), Pair(6144, 6000));
}

TEST(NodeSize, LoopsThatCouldFillTheCoresGetNoRealTime) {
  const auto fits = [](std::string_view host_of_b, std::string_view host, std::uint32_t cores) {
    store::Resources size;
    size.set_millicores(1000 * cores);
    return has_cores_for_real_time(two_machines("", host_of_b).value(), host, size);
  };
  EXPECT_FALSE(fits("10.0.0.2", "10.0.0.2", 1));
  EXPECT_TRUE(fits("10.0.0.2", "10.0.0.2", 2));
  EXPECT_FALSE(fits("10.0.0.2", "10.0.0.1", 2));
  EXPECT_FALSE(fits("10.0.0.1", "10.0.0.1", 3));
  EXPECT_TRUE(fits("10.0.0.1", "10.0.0.1", 4));
}

TEST(NodeSize, IsEmptyOnOneHostUnlessTheSiteGivesOne) {
  EXPECT_THAT(size_of(two_machines("", "10.0.0.1"), "node-2"), Pair(0, 0));
  const Result<Site> site = two_machines("memory_mib = 1000", "10.0.0.1");
  EXPECT_THAT(size_of(site, "node-0"), Pair(500, 2000));
  EXPECT_THAT(size_of(site, "node-2"), Pair(2048, 2000));
}

TEST(NodeSize, SurvivesARewriteOfTheSiteFile) {
  const Site site = two_machines("memory_mib = 1000\ncores = 1", "10.0.0.2").value();
  EXPECT_THAT(size_of(parse_site(format_site(site), site.file), "node-0"), Pair(500, 500));
}

TEST(NodeSize, MustBeAPositiveWholeNumber) {
  EXPECT_THAT(two_machines("cores = 0", "b").error().message,
              HasSubstr(":8: 'cores' must be from"));
  EXPECT_THAT(two_machines("memory_mib = '8G'", "b").error().message, HasSubstr("a whole number"));
}

}  // namespace
}  // namespace perdure::site
