#include "net/resolver.h"

#include <gmock/gmock.h>
#include <netinet/in.h>

#include <cerrno>

#include "sim/loop.h"

namespace perdure::net {
namespace {

class Hosts : public ::testing::Test {
 protected:
  /// The last byte of the address that a dial now would go to, 0 if none, or -1 while it waits.
  int find(const std::string& host = "m0") {
    const auto found = std::make_shared<int>(-1);
    resolver.find(host, [found](const Result<Endpoint>& endpoint) {
      *found = 0;
      if (!endpoint) return;
      *found = ntohl(reinterpret_cast<const sockaddr_in&>(endpoint->address).sin_addr.s_addr) & 255;
    });
    clock.run_for(200ms);
    return *found;
  }

  sim::Chance chance{1};
  sim::Clock clock;
  sim::Latency dns_latency{1ms, 2ms};
  sim::Loop loop{clock, chance, dns_latency};
  std::optional<Endpoint> dns = parse_endpoint("127.0.0.1");
  int look_ups = 0;
  Resolver resolver{loop, [this](const std::string&) -> Result<Endpoint> {
                      ++look_ups;
                      if (!dns) return fail(EHOSTUNREACH, "no such host");
                      return *dns;
                    }};
};

TEST_F(Hosts, TheFirstDialAfterAMoveGoesToTheNewAddress) {
  EXPECT_EQ(find(), 1);
  dns = parse_endpoint("127.0.0.2");
  clock.run_for(1s);
  EXPECT_EQ(find(), 2);
}

TEST_F(Hosts, AStormOfDialsSharesOneLookUpAndANumericHostNeedsNone) {
  int answers = 0;
  for (int i = 0; i < 100; ++i) resolver.find("m0", [&](const auto&) { ++answers; });
  EXPECT_EQ(find("127.0.0.9"), 9);
  EXPECT_EQ(find(), 1);
  EXPECT_EQ(answers, 100);
  EXPECT_EQ(look_ups, 1);
}

TEST_F(Hosts, TheLastAnswerStandsWhileDnsFails) {
  EXPECT_EQ(find(), 1);
  dns.reset();
  clock.run_for(1h);
  EXPECT_EQ(find(), 1);
  EXPECT_EQ(look_ups, 2);
}

TEST_F(Hosts, TheLastAnswerStandsUntilASlowOneComes) {
  EXPECT_EQ(find(), 1);
  dns = parse_endpoint("127.0.0.2");
  dns_latency = {5s, 6s};
  clock.run_for(1s);
  EXPECT_EQ(find(), 1);
  EXPECT_EQ(find(), 1);
  clock.run_for(12s);
  EXPECT_EQ(find(), 2);
}

TEST_F(Hosts, ANameThatWasUnknownIsFoundOnceItExists) {
  dns.reset();
  EXPECT_EQ(find(), 0);
  dns = parse_endpoint("127.0.0.3");
  clock.run_for(1s);
  EXPECT_EQ(find(), 3);
}

}  // namespace
}  // namespace perdure::net
