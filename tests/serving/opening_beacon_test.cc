#include "serving/opening_beacon.h"

#include <gtest/gtest.h>

#include "names/beacon_watch.h"
#include "net/key_file.h"
#include "net/network.h"
#include "tests/base/scratch_folder.h"

namespace perdure::serving {
namespace {

TEST(OpeningBeacon, SignalsWithNoHelpFromTheServersLoop) {
  const testing::ScratchFolder folder;
  const Path key_file = folder.path() / "key";
  ASSERT_TRUE(net::make_key_file(key_file));
  net::Loop loop;
  const auto network =
      net::make_network(loop, net::KeyRing::open(key_file, net::KeyRing::Rereads::never).value());
  const auto port = network->listen({"127.0.0.1", 0}).value();
  const names::BeaconWatch node(loop, *network, *port, [](const names::Signal&) { return false; });

  const OpeningBeacon beacon(key_file, {port->address()}, "ledger-0");

  for (const Instant end = loop.now() + 1min; !node.starting("ledger-0", 0) && loop.now() < end;) {
    const Hold timer = loop.after(10ms, [&] { loop.stop(); });
    loop.run();
  }
  EXPECT_TRUE(node.starting("ledger-0", 0));
}

}  // namespace
}  // namespace perdure::serving
