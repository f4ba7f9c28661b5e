#include "volumes/replicated/owner_link.h"

#include <gmock/gmock.h>

#include "sim/machine.h"
#include "volumes/replicated/records.pb.h"

namespace perdure::volumes {
namespace {

/// A server's log, and an owner that commits nothing.
struct Pair {
  explicit Pair(sim::Machine& machine) : port(machine.network().listen({"host", 1}).value()) {
    serving = port->serve(std::string(records_service), [this](std::unique_ptr<io::Link> link) {
      accepted = std::move(link);
      accepted->start({.on_message =
                           [this](std::string_view bytes) {
                             ToOwner message;
                             ASSERT_TRUE(message.ParseFromString(std::string(bytes)));
                             if (message.has_patience_us()) heard.push_back(message.patience_us());
                           },
                       .on_close = [](const Error&) {}});
    });
    log = link_to_owner(machine.loop(), machine.network(), {port->address()}, {"host", 2})(
        {}, {.on_progress = [] {}});
  }

  std::unique_ptr<io::Port> port;
  Hold serving;
  std::unique_ptr<io::Link> accepted;
  std::unique_ptr<RecordLog> log;
  std::vector<std::uint32_t> heard;
};

TEST(OwnerLink, OnlyAnImpatientReplyHurriesAPatientRecord) {
  sim::World world(1);
  sim::Machine machine(world, "host");
  Pair& pair = machine.start<Pair>();
  pair.log->set_patience(5ms);
  pair.log->append({.index = 1}, "record");

  for (const Duration patience : {5000us, 2000us, 20us, 10us}) {
    pair.log->set_patience(patience);
    pair.log->prepare_reply(1);
  }
  world.clock.run_for(100ms);

  EXPECT_THAT(pair.heard, ::testing::ElementsAre(5000, 20));
}

TEST(OwnerLink, ALeaseRunsOutWhileOnlyTheWallClockRuns) {
  sim::World world(1);
  sim::Machine machine(world, "host");
  Pair& pair = machine.start<Pair>();
  pair.log->prepare_reply(0);
  world.clock.run_for(20ms);
  ToServer answer;
  answer.set_confirmed(1);
  pair.accepted->send(answer.SerializeAsString());
  world.clock.run_for(20ms);
  ASSERT_TRUE(pair.log->allows(0, pair.log->prepare_reply(0)));

  machine.loop().step_wall_time(1min);

  EXPECT_FALSE(pair.log->allows(0, pair.log->prepare_reply(0)));
}

}  // namespace
}  // namespace perdure::volumes
