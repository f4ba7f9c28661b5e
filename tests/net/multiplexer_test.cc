#include "io/multiplexer.h"

#include <gmock/gmock.h>

#include <list>

#include "base/random.h"
#include "net/network.h"
#include "sim/machine.h"

namespace perdure::io {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

/// A port that answers each message with its own name and that message.
struct Echo {
  Echo(Network& network, const std::string& host, const std::string& name)
      : port(network.listen({host, 0}).value()) {
    serving = port->serve("echo/1", [this, name](std::unique_ptr<Link> link) {
      const auto place = links.insert(links.end(), std::move(link));
      (*place)->start(
          {.on_message = [=](std::string_view bytes) { (*place)->send(name + std::string(bytes)); },
           .on_close = [this, place](const Error&) { links.erase(place); }});
    });
  }

  std::unique_ptr<Port> port;
  std::list<std::unique_ptr<Link>> links;
  Hold serving;
};

struct Process {
  Process(Loop& loop, Network& plain, const std::string& host)
      : network(accept_trunks(loop, plain)),
        port(network->listen({host, 0}).value()),
        a(std::in_place, *network, host, "a"),
        b(std::in_place, *network, host, "b") {}
  explicit Process(sim::Machine& machine)
      : Process(machine.loop(), machine.network(), machine.host()) {}

  std::unique_ptr<Network> network;
  std::unique_ptr<Port> port;
  std::optional<Echo> a;
  std::optional<Echo> b;
};

struct Dialler final : Network {
  Dialler(Loop& loop, Network& inner) : plain(inner), multiplexer(loop, *this) {}
  explicit Dialler(sim::Machine& machine) : Dialler(machine.loop(), machine.network()) {}

  std::unique_ptr<Link> dial(const Address& to, std::string_view service) override {
    ++dials;
    return plain.dial(to, service);
  }
  Result<std::unique_ptr<Port>> listen(const Address& at) override { return plain.listen(at); }

  Network& plain;
  Multiplexer multiplexer;
  int dials = 0;
};

struct Caller {
  explicit Caller(std::unique_ptr<Link> dialled) : link(std::move(dialled)) {
    link->start({.on_message = [this](std::string_view bytes) { heard.emplace_back(bytes); },
                 .on_close = [this](const Error& error) { ending = error.code; },
                 .on_drained = [this] { ++drains; }});
  }
  Caller(Dialler& from, const Process& to, const Address& address)
      : Caller(from.multiplexer.dial(address, "echo/1", to.port->address().port)) {}

  std::unique_ptr<Link> link;
  std::vector<std::string> heard;
  int ending = 0;
  int drains = 0;
};

class SimulatedMultiplexer : public ::testing::Test {
 protected:
  void exchange() {
    to_a.link->send("1");
    to_b.link->send("");
    to_a.link->send("2");
    world.clock.run_for(100ms);
  }

  sim::World world{1};
  sim::Machine near{world, "near"};
  sim::Machine far{world, "far"};
  Dialler& dialler = near.start<Dialler>();
  Process& process = far.start<Process>();
  Address a = process.a->port->address();
  Caller to_a{dialler, process, a};
  Caller to_b{dialler, process, process.b->port->address()};
};

TEST_F(SimulatedMultiplexer, LinksToOneProcessShareOneDial) {
  exchange();

  EXPECT_THAT(to_a.heard, ElementsAre("a1", "a2"));
  EXPECT_THAT(to_b.heard, ElementsAre("b"));
  EXPECT_EQ(dialler.dials, 1);
}

TEST_F(SimulatedMultiplexer, TheLongestBacklogEndsItsStreamBeforeItGrowsWithoutBound) {
  exchange();
  const std::string large(16 << 20, 'x');

  to_a.link->send(large);
  to_b.link->send("3");
  for (int count = 0; count < 20; ++count) to_a.link->send(large);
  EXPECT_EQ(to_a.ending, 0);
  world.clock.run_for(1s);

  EXPECT_EQ(to_a.ending, ENOBUFS);
  EXPECT_THAT(to_a.heard, ElementsAre("a1", "a2"));
  EXPECT_THAT(process.a->links, IsEmpty());
  EXPECT_THAT(to_b.heard, ElementsAre("b", "b3"));
}

TEST_F(SimulatedMultiplexer, APortThatClosesEndsOnlyItsOwnStreamsAndRefusesMore) {
  world.clock.run_for(100ms);
  process.a.reset();
  Caller late(dialler, process, a);

  exchange();

  EXPECT_EQ(to_a.ending, ECONNRESET);
  EXPECT_EQ(late.ending, ECONNREFUSED);
  EXPECT_THAT(to_b.heard, ElementsAre("b"));
  EXPECT_EQ(to_b.ending, 0);
}

TEST_F(SimulatedMultiplexer, AStreamThatIsDroppedClosesAtTheOtherEnd) {
  exchange();

  to_a.link.reset();
  world.clock.run_for(100ms);

  EXPECT_THAT(process.a->links, IsEmpty());
  EXPECT_EQ(process.b->links.size(), 1);
}

TEST_F(SimulatedMultiplexer, EveryStreamEndsWithItsTrunk) {
  exchange();

  far.kill();
  world.clock.run_for(100ms);

  EXPECT_EQ(to_a.ending, ECONNRESET);
  EXPECT_EQ(to_b.ending, ECONNRESET);
}

TEST_F(SimulatedMultiplexer, AnIdleTrunkTakesNewStreamsButAnUnansweredOneDoesNot) {
  exchange();
  world.clock.run_for(10s);
  Caller after_rest(dialler, process, a);
  EXPECT_EQ(dialler.dials, 1);
  world.fabric.isolate("far");
  exchange();
  world.clock.run_for(10s);
  world.fabric.heal();

  Caller after_outage(dialler, process, a);
  after_outage.link->send("3");
  world.clock.run_for(20ms);

  EXPECT_THAT(after_outage.heard, ElementsAre("a3"));
}

TEST_F(SimulatedMultiplexer, SoDoesOneToAProcessThatIsOnlySlow) {
  exchange();
  far.loop().pause(5s);
  exchange();
  world.clock.run_for(3s);

  const Caller meanwhile(dialler, process, a);

  EXPECT_EQ(dialler.dials, 1);
}

TEST_F(SimulatedMultiplexer, AMalformedMessageEndsItsTrunkAndNoOther) {
  using namespace std::string_view_literals;
  for (const std::string_view bytes : {""sv, "\1\0\0\0"sv, "\1\0\0\0\0x"sv, "\0\0\0\0\0xxy"sv}) {
    Caller caller(dialler.dial(process.port->address(), trunk_service));
    caller.link->send(bytes);

    exchange();

    EXPECT_EQ(caller.ending, ECONNRESET);
    EXPECT_EQ(to_a.ending, 0);
  }
}

TEST(Multiplexer, ASmallMessagePassesAnotherStreamsLargeOnes) {
  net::Loop loop;
  const auto network = net::make_network(loop, {net::Key(random_bytes(net::Key::secret_bytes))});
  Process process(loop, *network, "127.0.0.1");
  Dialler dialler(loop, *network);
  Caller bulky(dialler, process, process.a->port->address());
  Caller light(dialler, process, process.b->port->address());
  const std::string large = random_bytes(message_bytes_max - 1);
  std::size_t backlog_when_passed = 0;
  light.link->start(
      {.on_message = [&](auto) { backlog_when_passed = bulky.link->backlog_bytes(); }});

  for (const std::string_view message : {std::string_view(large), {"between"}, {large}}) {
    bulky.link->send(message);
  }
  light.link->send("small");
  while (bulky.heard.size() < 3 && bulky.ending == 0) {
    const Hold timer = loop.after(1ms, [&] { loop.stop(); });
    loop.run();
  }

  EXPECT_GT(backlog_when_passed, large.size());
  EXPECT_TRUE(bulky.heard == (std::vector<std::string>{"a" + large, "abetween", "a" + large}));
  EXPECT_EQ(bulky.drains, 1);
  EXPECT_EQ(dialler.dials, 1);
}

}  // namespace
}  // namespace perdure::io
