#include "sim/machine.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace perdure::sim {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

/// Notes what happens on its one link.
struct Talker {
  explicit Talker(Machine& machine)
      : port(machine.network().listen({"", 7}).value()),
        service(port->serve("talk/1", [this](auto accepted) { use(std::move(accepted)); })) {}

  void use(std::unique_ptr<io::Link> opened) {
    link = std::move(opened);
    link->start({.on_message = [this](std::string_view message) { heard.emplace_back(message); },
                 .on_close = [this](const Error&) { heard.emplace_back("closed"); }});
  }

  std::unique_ptr<io::Port> port;
  Hold service;
  std::unique_ptr<io::Link> link;
  std::vector<std::string> heard;
};

class TwoMachines : public ::testing::Test {
 protected:
  TwoMachines() {
    client.use(a.network().dial({"b", 7}, "talk/1"));
    world.clock.run_for(10ms);
  }

  World world{1};
  Machine a{world, "a"};
  Machine b{world, "b"};
  Talker& client = a.start<Talker>();
  Talker& server = b.start<Talker>();
};

TEST_F(TwoMachines, AOneWayCutHoldsMessagesBackInOrder) {
  world.fabric.cut("a", "b");
  client.link->send("one");
  client.link->send("two");
  server.link->send("back");
  world.clock.run_for(1s);
  EXPECT_THAT(server.heard, IsEmpty());
  EXPECT_THAT(client.heard, ElementsAre("back"));
  world.fabric.heal();
  world.clock.run_for(1s);
  EXPECT_THAT(server.heard, ElementsAre("one", "two"));
}

TEST_F(TwoMachines, AKillClosesLinksAfterTheirLastMessage) {
  server.link->send("last");
  b.kill();
  world.clock.run_for(10ms);
  EXPECT_THAT(client.heard, ElementsAre("last", "closed"));
}

TEST_F(TwoMachines, APowerCutIsSilentUntilTheMachineReturns) {
  b.cut_power();
  client.link->send("anyone?");
  world.clock.run_for(1s);
  EXPECT_THAT(client.heard, IsEmpty());
  b.start<Talker>();
  world.clock.run_for(1s);
  EXPECT_THAT(client.heard, ElementsAre("closed"));
}

TEST_F(TwoMachines, APausedProgramHearsNothingUntilItWakes) {
  b.loop().pause(300ms);
  client.link->send("hello");
  world.clock.run_for(299ms);
  EXPECT_THAT(server.heard, IsEmpty());
  world.clock.run_for(1ms);
  EXPECT_THAT(server.heard, ElementsAre("hello"));
}

TEST_F(TwoMachines, ADialToAnUnknownServiceCloses) {
  client.use(a.network().dial({"b", 7}, "talk/2"));
  world.clock.run_for(10ms);
  EXPECT_THAT(client.heard, ElementsAre("closed"));
}

TEST(Disk, APowerCutKeepsWhatWasSyncedAndAnySectorsOfTheRest) {
  std::set<std::string> outcomes;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Chance chance(seed);
    Disk disk(chance);
    const auto file = disk.create("file").value();
    ASSERT_TRUE(file->write(0, std::string(1536, 'o')) && file->sync() && disk.sync());
    ASSERT_TRUE(file->write(512, std::string(1024, 'n')));
    disk.lose_power();
    const std::string bytes = disk.image().at("file");
    outcomes.insert({bytes[0], bytes[512], bytes[1024]});
  }
  EXPECT_THAT(outcomes, ElementsAre("onn", "ono", "oon", "ooo"));
}

TEST(Disk, ASecondSyncDoesNotSaveWhatAFailedOneLost) {
  Chance chance(1);
  Disk disk(chance);
  const std::string bytes(1 << 16, 'x');
  const auto file = disk.create("file").value();
  ASSERT_TRUE(disk.sync() && file->write(0, bytes));
  disk.fail_syncs(1);
  EXPECT_FALSE(file->sync());
  EXPECT_TRUE(file->sync());
  EXPECT_TRUE(file->read(0, bytes.size()).value() == bytes);
  EXPECT_FALSE(disk.image().at("file") == bytes);
}

}  // namespace
}  // namespace perdure::sim
