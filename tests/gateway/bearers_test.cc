// A gateway's copy of the tokens, with the nodes' real relays and a model of the tokens' shard.

#include "gateway/bearers.h"

#include <gtest/gtest.h>

#include <deque>

#include "remote/value_relay.h"
#include "sim/machine.h"

namespace perdure::gateway {
namespace {

constexpr std::uint64_t node_count = 4;

io::Address address_of(std::uint64_t node) { return {fmt::format("node-{}", node), 1}; }

struct Shard {
  void add(const std::string& secret) {
    tokens.add_tokens()->set_hash(hash_of(secret));
    ++version;
  }
  void revoke_last() {
    tokens.mutable_tokens()->RemoveLast();
    ++version;
  }

  std::optional<std::uint64_t> owner = 0;
  Tokens tokens;
  std::uint64_t version = 0;
  std::uint64_t era = 0;
};

class NodeProgram {
 public:
  NodeProgram(sim::Machine& machine, std::uint64_t number, const Shard& shard)
      : number_(number),
        shard_(shard),
        port_(machine.network().listen(address_of(number)).value()),
        relay_(machine.loop(), machine.network(), *port_, all_nodes(), 1),
        serving_(port_->serve(std::string(remote::service), [this](std::unique_ptr<io::Link> link) {
          link->start(
              {.on_message = [this, &to = *link](std::string_view bytes) { answer(to, bytes); },
               .on_close = [](const Error&) {}});
          links_.push_back(std::move(link));
        })) {}

 private:
  static std::map<NodeId, io::Address> all_nodes() {
    std::map<NodeId, io::Address> nodes;
    for (std::uint64_t node = 0; node < node_count; ++node) nodes[NodeId{node}] = address_of(node);
    return nodes;
  }

  void answer(io::Link& link, std::string_view bytes) const {
    remote::Request request;
    ASSERT_TRUE(request.ParseFromString(std::string(bytes)));
    remote::Reply reply;
    reply.set_id(request.id());
    if (shard_.owner != number_) {
      if (!request.has_survey()) reply.set_error(EAGAIN);
    } else if (request.has_survey()) {
      reply.add_shards();
    } else {
      reply.set_value_version(shard_.version);
      reply.set_value_era(shard_.era);
      reply.set_bytes(encode_tokens(shard_.tokens).value());
    }
    link.send(reply.SerializeAsString());
  }

  std::uint64_t number_;
  const Shard& shard_;
  std::unique_ptr<io::Port> port_;
  remote::ValueRelay relay_;
  std::vector<std::unique_ptr<io::Link>> links_;
  Hold serving_;
};

struct GatewayProgram {
  GatewayProgram(sim::Machine& machine, const std::vector<io::Address>& nodes)
      : bearers(machine.loop(), {machine.network(), nodes}) {}

  Bearers bearers;
};

struct Site {
  explicit Site(std::uint64_t seed = 1) : world(seed) {
    shard.add("good");
    shard.add("leaked");
    for (std::uint64_t node = 0; node < node_count; ++node) {
      addresses.push_back(address_of(node));
      nodes.emplace_back(world, addresses.back().host).start<NodeProgram>(node, shard);
    }
    bearers = &gateway.start<GatewayProgram>(addresses).bearers;
    world.clock.run_for(2s);
  }

  /// 0 if it is accepted.
  int answer_to(const std::string& secret) {
    std::optional<int> answer;
    bearers->find(secret, [&](const auto& found) { answer = found ? 0 : found.error().code; });
    EXPECT_TRUE(world.clock.run_until([&] { return answer.has_value(); }, 1min));
    return answer.value_or(-1);
  }
  /// As the command does.
  void revoke() {
    shard.revoke_last();
    world.clock.run_for(copy_life);
  }
  void cut(std::uint64_t node) {
    world.fabric.cut("gateway", address_of(node).host);
    world.fabric.cut(address_of(node).host, "gateway");
  }

  sim::World world;
  Shard shard;
  std::vector<io::Address> addresses;
  std::deque<sim::Machine> nodes;
  sim::Machine gateway{world, "gateway"};
  Bearers* bearers = nullptr;
};

TEST(Bearers, AKnownTokenWaitsForNothingAndANewOneWorksAtOnce) {
  Site site;
  for (int count = 0; count < 50; ++count) {
    site.world.clock.run_for(70ms);
    const Instant asked_at = site.world.clock.now();
    EXPECT_EQ(site.answer_to("good"), 0);
    EXPECT_EQ(site.world.clock.now(), asked_at);
  }
  EXPECT_EQ(site.answer_to("new"), EACCES);
  site.shard.add("new");
  EXPECT_EQ(site.answer_to("new"), 0);
}

TEST(Bearers, AGatewayThatWasFrozenReadsBeforeItAccepts) {
  Site site;
  site.gateway.stall(20s);
  site.revoke();
  site.world.clock.run_for(15s);

  EXPECT_EQ(site.answer_to("leaked"), EACCES);
  EXPECT_EQ(site.answer_to("good"), 0);
}

TEST(Bearers, SoDoesOneWhoseMonotonicClockStoodStill) {
  Site site;
  site.shard.revoke_last();
  site.gateway.loop().step_wall_time(20s);

  EXPECT_EQ(site.answer_to("leaked"), EACCES);
}

TEST(Bearers, AfterALossEachTokenWaitsUntilItIsConfirmed) {
  Site site;
  site.shard.era = 7;
  site.world.clock.run_for(copy_life);
  EXPECT_EQ(site.answer_to("good"), EAGAIN);

  site.shard.tokens.mutable_tokens(0)->set_era(7);
  ++site.shard.version;

  EXPECT_EQ(site.answer_to("good"), 0);
  EXPECT_EQ(site.answer_to("leaked"), EAGAIN);
}

TEST(Bearers, OneNodeInReachIsEnough) {
  for (std::uint64_t reached = 1; reached < node_count; ++reached) {
    Site site;
    for (std::uint64_t node = 0; node < node_count; ++node) {
      if (node != reached) site.cut(node);
    }
    site.revoke();

    EXPECT_EQ(site.answer_to("leaked"), EACCES);
    EXPECT_EQ(site.answer_to("good"), 0);
  }
}

TEST(Bearers, WithNoneInReachNoTokenIsAcceptedOrCalledBad) {
  Site site;
  site.world.fabric.isolate("gateway");
  site.revoke();

  EXPECT_EQ(site.answer_to("leaked"), EAGAIN);
  EXPECT_EQ(site.answer_to("good"), EAGAIN);
  site.world.fabric.heal();
  EXPECT_EQ(site.answer_to("good"), 0);
}

TEST(Bearers, AQuestionWaitsOutTheSilentLossOfTheShardsOwner) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Site site(seed);
    site.nodes[0].cut_power();
    site.world.clock.after(2s, [&] { site.shard.owner = 1; });
    site.world.clock.run_for(copy_life);

    EXPECT_EQ(site.answer_to("good"), 0) << seed;
  }
}

TEST(Bearers, UnderRandomFaultsNoRevokedTokenIsAcceptedAndNoGoodOneIsCalledBad) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Site site(seed);
    const auto draw = [&](std::uint64_t below) { return site.world.chance.next() % below; };
    for (int round = 0; round < 30; ++round) {
      const std::string secret = std::to_string(round);
      site.shard.add(secret);
      ASSERT_NE(site.answer_to(secret), EACCES) << seed;
      if (draw(3) == 0) site.world.fabric.heal();
      if (draw(2) == 0) site.cut(draw(node_count));
      if (draw(3) == 0) site.gateway.stall(draw(3000) * 1ms);
      if (draw(3) == 0) site.nodes[draw(node_count)].stall(draw(3000) * 1ms);
      if (draw(3) == 0) site.shard.owner = draw(node_count);
      site.world.fabric.delay(address_of(draw(node_count)).host, "gateway", draw(1500) * 1ms);
      site.world.clock.run_for(draw(1000) * 1ms);
      site.revoke();
      ASSERT_NE(site.answer_to(secret), 0) << seed;
    }
  }
}

}  // namespace
}  // namespace perdure::gateway
