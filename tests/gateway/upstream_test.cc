// How long a gateway waits for a server behind a slow link.

#include "gateway/upstream.h"

#include "calls/make_client.h"
#include "tests/kit/support/world.h"

namespace perdure::testing {
namespace {

class SlowUpstream : public QueueTest {
 protected:
  SlowUpstream() {
    upstream->open_queue("jobs", [this](auto opened) { capability = opened.value(); });
    world.run_for(1s);
    world.fabric().limit("gateway", 100'000, 100'000);
  }
  ~SlowUpstream() override { upstream->abandon(); }

  void post() {
    upstream->call(capability, enqueue(std::string(1'000'000, 'm')), [this](const auto& outcome) {
      errors.push_back(outcome ? 0 : outcome.error().code);
    });
  }

  sim::Network network{world.fabric(), world.loop(), "gateway"};
  std::unique_ptr<calls::Client> client =
      calls::make_client(world.loop(), network, world.names.subscribe());
  std::shared_ptr<gateway::Upstream> upstream =
      std::make_shared<gateway::Upstream>(world.loop(), *client, queue.name, "test");
  calls::Capability capability;
  std::vector<int> errors;
};

TEST_F(SlowUpstream, WritesThatAreOnTheirWayAreNotGivenUp) {
  post();
  post();

  world.run_for(70s);

  EXPECT_THAT(errors, ElementsAre(0, 0));
}

TEST_F(SlowUpstream, OneThatHasStoppedMovingIsGivenUpAsSoonAsEver) {
  post();
  world.run_for(8s);
  world.fabric().isolate("gateway");

  world.run_for(10'500ms);

  EXPECT_THAT(errors, ElementsAre(ETIMEDOUT));
}

}  // namespace
}  // namespace perdure::testing
