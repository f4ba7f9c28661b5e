#include "net/local_link.h"

#include <gmock/gmock.h>

#include "base/random.h"
#include "io/multiplexer.h"
#include "net/network.h"

namespace perdure::net {
namespace {

using ::testing::ElementsAre;

struct LocalLinks : ::testing::Test {
  LocalLinks() {
    auto [one, other] = make_local_sockets().value();
    parent = make_local_link(loop, std::move(one)).value();
    child = make_local_link(loop, std::move(other)).value();
  }

  /// The loop stops once the child's end has closed, or has had so many messages.
  void listen(std::size_t count = SIZE_MAX) {
    parent->start({.on_message = [](std::string_view) {},
                   .on_close = [](const Error&) {},
                   .on_drained = [this] { ++drainings; }});
    child->start({.on_message =
                      [this, count](std::string_view message) {
                        received.emplace_back(message);
                        if (received.size() == count) loop.stop();
                      },
                  .on_close =
                      [this](const Error& error) {
                        closing = error.code;
                        loop.stop();
                      }});
  }

  Loop loop;
  std::unique_ptr<io::Link> parent;
  std::unique_ptr<io::Link> child;
  std::vector<std::string> received;
  int drainings = 0;
  int closing = 0;
};

TEST_F(LocalLinks, CarryMessagesOfAnySizeWholeAndInOrder) {
  std::vector<std::string> sent;
  for (const std::size_t size : {0, 1, 300'000, 5, 8 << 20, 0, 70'000}) {
    parent->send(sent.emplace_back(random_bytes(size)));
  }
  listen(sent.size());

  loop.run();

  EXPECT_TRUE(received == sent);
  EXPECT_EQ(drainings, 1);
  EXPECT_EQ(parent->backlog_bytes(), 0);
}

TEST_F(LocalLinks, DeliverTheLastMessagesBeforeTheyClose) {
  listen();
  parent->send("last");
  parent.reset();
  child->send("to nobody");

  loop.run();

  EXPECT_THAT(received, ElementsAre("last"));
  EXPECT_EQ(closing, ECONNRESET);
}

TEST_F(LocalLinks, ACallbackMayDestroyItsLink) {
  child->start({.on_message = [this](std::string_view message) {
    child.reset();
    received.emplace_back(message);
  }});
  parent->start({.on_close = [this](const Error&) {
    parent.reset();
    loop.stop();
  }});
  parent->send("first");
  parent->send("second");

  loop.run();

  EXPECT_THAT(received, ElementsAre("first"));
}

TEST_F(LocalLinks, CarryATrunkInPlaceOfADial) {
  const auto network = make_network(loop, {Key(random_bytes(Key::secret_bytes))});
  const auto accepting = io::accept_trunks(loop, *network);
  const auto port = accepting->listen({"127.0.0.1", 0}).value();
  std::unique_ptr<io::Link> accepted;
  const Hold serving = port->serve("greeting/1", [&](std::unique_ptr<io::Link> link) {
    accepted = std::move(link);
    accepted->start({.on_close = [](const Error&) {}});
    accepted->send("hello");
  });
  io::accept_trunk(*port, std::move(parent));
  // Its key is another, so a dial would be refused.
  const auto strangers = make_network(loop, {Key(random_bytes(Key::secret_bytes))});
  io::Multiplexer multiplexer(loop, *strangers);
  multiplexer.add_trunk(port->address(), std::move(child));
  const auto stream = multiplexer.dial(port->address(), "greeting/1");
  stream->start({.on_message =
                     [this](std::string_view message) {
                       received.emplace_back(message);
                       loop.stop();
                     },
                 .on_close = [this](const Error&) { loop.stop(); }});

  loop.run();

  EXPECT_THAT(received, ElementsAre("hello"));
}

}  // namespace
}  // namespace perdure::net
