// What the real members of a shard say of its server, and what a real caller makes of that.

#include <gmock/gmock.h>

#include "tests/call_sim/caller.h"
#include "tests/control/memory_store.h"
#include "tests/hosting/site.h"

namespace perdure::call_sim {
namespace {

using ::testing::IsEmpty;
using ::testing::Not;

const std::string server = "0";

/// It has the name of the shard's first server, and is as silent as that is in a slow hand-over.
struct SilentServer {
  explicit SilentServer(sim::Machine& machine)
      : registrar(names::register_server(machine.loop(), machine.network(), replica_addresses(),
                                         {.name = server,
                                          .kind = "queue",
                                          .volume = {7, 0},
                                          .incarnation = 1,
                                          .nonce = 1,
                                          .address = {machine.host(), 1},
                                          .is_replicated = true},
                                         {.commit = [] { return 0; }})) {}

  std::unique_ptr<names::Registrar> registrar;
};

class Site {
 public:
  explicit Site(std::uint64_t seed, bool has_spares = false)
      : shard(seed, hosting::testing::Defect::none, has_spares) {
    shard.set_writes(0);
    for (std::size_t i = 0; i < replica_count; ++i) {
      replicas_.emplace_back(shard.world, i, control_).start();
    }
    std::vector<io::Address> ring{{machine_.host(), 1}};
    for (const sim::Machine& node : shard.nodes) ring.push_back({node.host(), 1});
    caller = &machine_.start<Caller>(ring);
    shard.spread_signals(ring.front());
    server_machine_.start<SilentServer>();
    shard.run_for(8s + shard.world.chance.between({}, 1s));
  }

  void call_for(Duration span) {
    for (; span > 0s; span -= 200ms) {
      caller->call(server);
      shard.run_for(std::min<Duration>(span, 200ms));
    }
  }

  /// A member that does not own the shard.
  [[nodiscard]] std::string follower() const {
    return shard.nodes[shard.owner() == 1 ? 2 : 1].host();
  }
  void cut(const std::string& one, const std::string& other) {
    shard.world.fabric.cut(one, other);
    shard.world.fabric.cut(other, one);
  }
  void cut_from_shard(const std::string& host) {
    for (const sim::Machine& node : shard.nodes) {
      if (node.host() != host) cut(host, node.host());
    }
  }

  hosting::testing::Site shard;
  Caller* caller = nullptr;

 private:
  testing::ControlData control_;
  std::deque<NamesHost> replicas_;
  sim::Machine server_machine_{shard.world, "server"};
  sim::Machine machine_{shard.world, "caller"};
};

TEST(ShardSignals, AMemberThatReturnsFromACutTimesNoCallOut) {
  for (int seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    Site site(seed);
    site.cut(site.follower(), "caller");
    site.cut_from_shard(site.follower());
    site.call_for(3s + seed * 700ms);

    // Its links do not all come back at once.
    site.shard.world.fabric.heal();
    site.cut_from_shard(site.follower());
    site.call_for(1s);
    site.shard.world.fabric.heal();
    site.call_for(10s);

    EXPECT_THAT(site.caller->timed_out, IsEmpty());
  }
}

TEST(ShardSignals, NorDoesOneThatIsCutOffOnlyFromTheOthers) {
  Site site(1);
  site.cut_from_shard(site.follower());

  site.call_for(20s);

  EXPECT_THAT(site.caller->timed_out, IsEmpty());
}

TEST(ShardSignals, NorDoTwoWhosePlacesTheSparesHaveTaken) {
  Site site(1, true);
  site.cut_from_shard("node-1");
  site.cut_from_shard("node-2");

  site.call_for(20s);

  EXPECT_THAT(site.caller->timed_out, IsEmpty());
}

TEST(ShardSignals, CallsTimeOutWhileTheShardHasNoQuorum) {
  for (const auto& [lost, seed] : {std::pair(2UL, 1), {2, 2}, {3, 1}, {3, 2}, {3, 3}}) {
    SCOPED_TRACE(fmt::format("{} are lost, with seed {}", lost, seed));
    Site site(seed);
    for (std::size_t node = 1; node <= lost; ++node) site.shard.nodes[node].cut_power();

    site.call_for(4500ms);
    EXPECT_THAT(site.caller->timed_out, Not(IsEmpty()));
    site.call_for(40s);
    EXPECT_GT(site.caller->waits_since(), site.shard.world.clock.now() - allowance - 1s);

    site.shard.mend();
    site.call_for(allowance);
    site.caller->timed_out.clear();
    site.call_for(10s);
    EXPECT_THAT(site.caller->timed_out, IsEmpty());
  }
}

}  // namespace
}  // namespace perdure::call_sim
