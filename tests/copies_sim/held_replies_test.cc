// A server's replies wait for its volume's shard. That is the runtime's delay, not the server's.

#include <gmock/gmock.h>

#include "calls/protocol.h"
#include "tests/copies_sim/site.h"

namespace perdure::copies_sim {
namespace {

const std::string server = "ledger-0";

/// A caller on node 0, which is no member of the volume's shard.
class Caller {
 public:
  explicit Caller(Site& site, std::uint64_t number)
      : site_(site),
        process_{number, number},
        session_(site.clients[0]->open_session(
            {process_, "caller", calls::no_shard},
            {.on_outcome = [this](CallId, calls::Outcome got) { outcome = std::move(got); }})) {
    send({}, calls::make_operation(PERDURE_OP_ATTACH));
    root_ = wait().opened();
  }

  void ask_for_lease() {
    calls::Request request;
    request.set_handle(1);
    request.set_sequence(calls_);
    *request.mutable_capability() = root_;
    send(request,
         calls::make_operation(PERDURE_OP_LEASE_ACQUIRE, {Duration(10s).count()}, {"lock"}));
  }

  calls::Outcome wait() {
    site_.world.clock.run_until([&] { return outcome.has_value(); }, 30s);
    return outcome.value();
  }

  int try_for_lease() {
    ask_for_lease();
    return wait().error();
  }

  std::optional<calls::Outcome> outcome;

 private:
  void send(calls::Request request, calls::Operation operation) {
    outcome.reset();
    request.set_process(process_.bytes());
    *request.mutable_operation() = std::move(operation);
    session_->send(CallId{++calls_}, server, std::make_shared<const calls::Request>(request));
  }

  Site& site_;
  ProcessId process_;
  std::unique_ptr<calls::Session> session_;
  calls::Capability root_;
  std::uint64_t calls_ = 0;
};

class HeldReplies : public ::testing::Test {
 protected:
  HeldReplies() {
    site.load.shards = 0;
    site.world.clock.run_for(1s);
  }

  void cut_ledger_from_its_shard() {
    for (std::size_t node = 1; node < node_count; ++node) {
      site.world.fabric.cut(site.ledger.host(), site.nodes[node].host());
    }
  }

  /// How much of the wait so far a timeout would count.
  Duration time_charged() {
    return site.nodes[0].loop().now() - site.clients[0]->state_of(server).rebuilt_at;
  }

  Site site{1};
  Caller holder{site, 1};
  Caller rival{site, 2};
};

TEST_F(HeldReplies, CountTowardsNoTimeoutAndTheCallerIsToldWhy) {
  cut_ledger_from_its_shard();
  holder.ask_for_lease();

  for (int step = 0; step < 200; ++step) {
    site.world.clock.run_for(100ms);
    ASSERT_EQ(time_charged(), 0s) << step;
  }
  EXPECT_FALSE(holder.outcome);
  EXPECT_THAT(site.clients[0]->state_of(server).trouble, ::testing::HasSubstr("shard 2 keeps"));

  site.mend();
  EXPECT_EQ(holder.wait().error(), 0);
  site.world.clock.run_for(1s);
  EXPECT_GE(time_charged(), 1s);
  EXPECT_EQ(site.clients[0]->state_of(server).trouble, "");
}

TEST_F(HeldReplies, ExcuseNothingOnceTheirServerHasDied) {
  cut_ledger_from_its_shard();
  holder.ask_for_lease();
  site.world.clock.run_for(1s);

  site.stop_ledger();
  site.world.clock.run_for(1s);

  EXPECT_GT(time_charged(), 900ms);
}

TEST_F(HeldReplies, LengthenNoLease) {
  ASSERT_EQ(holder.try_for_lease(), 0);
  cut_ledger_from_its_shard();
  rival.ask_for_lease();
  site.world.clock.run_for(1min);
  site.mend();
  ASSERT_EQ(rival.wait().error(), EAGAIN);

  EXPECT_EQ(rival.try_for_lease(), 0);
}

TEST_F(HeldReplies, OfASlowShardKeepNoDeadHoldersLeaseAlive) {
  ASSERT_EQ(holder.try_for_lease(), 0);
  site.world.fabric.delay(site.ledger.host(), site.nodes[2].host(), 150ms);
  const Instant since = site.world.clock.now();

  while (rival.try_for_lease() == EAGAIN) ASSERT_LT(site.world.clock.now() - since, 11s);
}

}  // namespace
}  // namespace perdure::copies_sim
