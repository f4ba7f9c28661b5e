// Both ends of a link learn that a long message moves, and only while both programs run.

#include "io/progress.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>
#include <list>

#include "io/multiplexer.h"
#include "net/connection.h"
#include "net/local_link.h"
#include "sim/machine.h"

namespace perdure::io {
namespace {

struct Heard {
  [[nodiscard]] Link::Events events() {
    return {.on_message = [this](std::string_view message) { bytes += message.size(); },
            .on_close = [this](const Error&) { is_closed = true; },
            .on_progress = [this](Progress whose) { ++(whose == Progress::own ? own : ahead); }};
  }

  std::size_t bytes = 0;
  int own = 0;
  int ahead = 0;
  bool is_closed = false;
};

struct End : Heard {
  explicit End(std::unique_ptr<Link> opened) : link(std::move(opened)) { link->start(events()); }

  std::unique_ptr<Link> link;
};

struct Process {
  explicit Process(sim::Machine& machine)
      : network(accept_trunks(machine.loop(), machine.network())),
        multiplexer(machine.loop(), machine.network()),
        port(network->listen({"", 1}).value()),
        serving(port->serve("talk/1", [this](auto link) { ends.emplace_back(std::move(link)); })) {}

  std::unique_ptr<Network> network;
  Multiplexer multiplexer;
  std::unique_ptr<Port> port;
  std::list<End> ends;
  Hold serving;
};

constexpr std::size_t rate = 100'000;

/// The parameter says whether links are streams of a trunk.
class SlowLink : public ::testing::TestWithParam<bool> {
 protected:
  SlowLink() {
    world.clock.run_for(1s);
    world.fabric.limit("far", rate, rate);
  }

  End& dial() {
    Network& network = GetParam() ? caller.multiplexer : *caller.network;
    End& end = caller.ends.emplace_back(network.dial({"far", 1}, "talk/1"));
    world.clock.run_for(10ms);
    return end;
  }

  sim::World world{1};
  sim::Machine near{world, "near"};
  sim::Machine far{world, "far"};
  Process& caller = near.start<Process>();
  Process& callee = far.start<Process>();
  End& first = dial();
  End& second = dial();
};

TEST_P(SlowLink, CarriesItsRateWhichConnectionsShare) {
  first.link->send(std::string(10 * rate, 'a'));
  second.link->send(std::string(10 * rate, 'b'));

  world.clock.run_for(17s);
  EXPECT_EQ(callee.ends.front().bytes + callee.ends.back().bytes, 0);
  world.clock.run_for(4s);
  EXPECT_EQ(callee.ends.front().bytes + callee.ends.back().bytes, 20 * rate);
}

TEST_P(SlowLink, TellsBothEndsOfProgressAndNeighboursOnlyThatTheyWait) {
  first.link->send(std::string(20 * rate, 'a'));
  world.clock.run_for(1s);

  for (int round = 0; round < 9; ++round) {
    first.own = callee.ends.front().own = second.ahead = 0;
    world.clock.run_for(2s);
    EXPECT_GT(first.own, 0);
    EXPECT_GT(callee.ends.front().own, 0);
    EXPECT_EQ(second.ahead > 0, GetParam());
  }
  EXPECT_EQ(second.own, 0);
}

TEST_P(SlowLink, TellsOfNoneOnceTheReceiverIsFrozenThoughItsMachineAcknowledges) {
  first.link->send(std::string(20 * rate, 'a'));
  world.clock.run_for(3s);
  far.loop().pause(1min);
  world.clock.run_for(10ms);

  first.own = first.ahead = 0;
  world.clock.run_for(5s);

  EXPECT_EQ(first.own + first.ahead, 0);
  EXPECT_LT(first.link->unacknowledged_for(), 100ms);
}

TEST_P(SlowLink, ASilenceLimitRunsOutOnTimeAfterTheLastProgress) {
  std::optional<Instant> ran_out_at;
  SilenceLimit limit(near.loop(), 2s, [&] { ran_out_at = world.clock.now(); });
  first.link->start({.on_close = [](const Error&) {}, .on_progress = limit.listener()});
  limit.start();
  callee.ends.front().link->send(std::string(20 * rate, 'a'));
  world.clock.run_for(10s);
  ASSERT_FALSE(ran_out_at);

  far.cut_power();
  world.clock.run_for(2100ms);

  EXPECT_TRUE(ran_out_at);
}

INSTANTIATE_TEST_SUITE_P(, SlowLink, ::testing::Bool());

/// Two real connections, between which the test carries the bytes.
class Trickle : public ::testing::Test {
 protected:
  struct Side : Heard {
    Side(net::Loop& loop, const net::TlsContext& tls, net::Side side)
        : connection(std::make_shared<net::Connection>(loop, "peer")) {
      auto [own, other] = net::make_local_sockets().value();
      wire = std::move(other);
      connection->set_events(events());
      connection->open(tls, std::move(own), side);
    }

    std::shared_ptr<net::Connection> connection;
    Fd wire;
  };

  /// Each way, a tenth of a TLS record at a time.
  void carry_until(const std::function<bool()>& is_done) {
    while (!is_done()) {
      ASSERT_FALSE(sender.is_closed || receiver.is_closed);
      for (const auto& [from, to] : {std::pair(&sender, &receiver), {&receiver, &sender}}) {
        std::array<char, 1600> bytes{};
        const ssize_t got = ::recv(from->wire.get(), bytes.data(), bytes.size(), 0);
        ASSERT_TRUE(got <= 0 || ::send(to->wire.get(), bytes.data(), got, 0) == got);
      }
      const Hold timer = loop.after(1ms, [this] { loop.stop(); });
      loop.run();
    }
  }

  net::Loop loop;
  net::TlsContext tls{net::KeyRing{net::Key(std::string(net::Key::secret_bytes, 'a'))}};
  Side sender{loop, tls, net::Side::client};
  Side receiver{loop, tls, net::Side::server};
};

TEST_F(Trickle, BothEndsHearOfALongMessageBeforeItIsWhole) {
  const std::size_t size = 1 << 20;
  sender.connection->send(std::string(size, 'a'));

  carry_until([&] { return (sender.own > 1 && receiver.own > 1) || receiver.bytes > 0; });
  EXPECT_EQ(receiver.bytes, 0);

  carry_until([&] { return receiver.bytes > 0; });
  EXPECT_EQ(receiver.bytes, size);
}

TEST_F(Trickle, ShortMessagesCostNoReceipts) {
  for (std::size_t sent = 1; sent <= 200; ++sent) {
    sender.connection->send("a");
    carry_until([&] { return receiver.bytes == sent; });
  }

  EXPECT_EQ(sender.own + receiver.own, 0);
}

}  // namespace
}  // namespace perdure::io
