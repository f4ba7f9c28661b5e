#include "net/tunnels.h"

#include <gmock/gmock.h>

#include "net/network.h"

namespace perdure::net {
namespace {

/// A tunnel that keeps what passes through it.
class Tap final : public io::Link {
 public:
  Tap(std::unique_ptr<io::Link> inner, std::string& seen) : inner_(std::move(inner)), seen_(seen) {}

  void start(Events events) override {
    events.on_message = [this, pass = events.on_message](std::string_view bytes) {
      seen_ += bytes;
      pass(bytes);
    };
    inner_->start(std::move(events));
  }
  void send(std::string_view bytes) override {
    seen_ += bytes;
    inner_->send(bytes);
  }
  [[nodiscard]] std::size_t backlog_bytes() const override { return inner_->backlog_bytes(); }

 private:
  std::unique_ptr<io::Link> inner_;
  std::string& seen_;
};

class Tunnels : public ::testing::Test {
 protected:
  Tunnels() {
    echoing = server->serve("echo/1", [this](std::unique_ptr<io::Link> link) {
      served = std::move(link);
      served->start({.on_message = [this](std::string_view bytes) { served->send(bytes); },
                     .on_close = [this](const Error&) { served.reset(); }});
    });
    relaying = relay->serve("relay/1", [this](std::unique_ptr<io::Link> link) {
      carrying = tunnels->carry(std::make_unique<Tap>(std::move(link), seen), target,
                                [this] { carrying = {}; });
    });
  }

  std::unique_ptr<io::Link> dial(io::Tunnels& through) {
    auto link = through.dial(network->dial(relay->address(), "relay/1"), "echo/1");
    link->start({.on_message = [this](std::string_view bytes) { echoes.emplace_back(bytes); },
                 .on_close = [this](const Error& error) { ending = error; }});
    return link;
  }

  [[nodiscard]] bool run_until(const std::function<bool()>& is_done) {
    for (const Instant end = loop.now() + 2min; !is_done() && loop.now() < end;) {
      const Hold timer = loop.after(1ms, [this] { loop.stop(); });
      loop.run();
    }
    return is_done();
  }

  Loop loop;
  KeyRing keys{Key(std::string(Key::secret_bytes, 'a'))};
  std::unique_ptr<io::Network> network = make_network(loop, keys);
  std::unique_ptr<io::Tunnels> tunnels = make_tunnels(loop, keys);
  std::unique_ptr<io::Port> server = network->listen({"127.0.0.1", 0}).value();
  std::unique_ptr<io::Port> relay = network->listen({"127.0.0.1", 0}).value();
  io::Address target = server->address();
  std::string seen;
  std::vector<std::string> echoes;
  std::optional<Error> ending;
  std::unique_ptr<io::Link> served;
  Hold echoing;
  Hold relaying;
  Hold carrying;
};

TEST_F(Tunnels, CarryMessagesOfAnySizeThatTheRelayCannotRead) {
  const std::vector<std::string> messages{"a secret", "", std::string(8 << 20, 'x'), "the last"};
  const auto link = dial(*tunnels);
  for (const std::string& message : messages) link->send(message);

  ASSERT_TRUE(run_until([&] { return echoes.size() == messages.size() || ending; }));

  EXPECT_TRUE(echoes == messages);
  EXPECT_GT(seen.size(), 16 << 20);
  for (const char* text : {"a secret", "echo/1", "xxxxxxxxxxxxxxxx"}) {
    EXPECT_FALSE(seen.contains(text)) << text;
  }
}

TEST_F(Tunnels, TheFarEndChecksTheCallersOwnKey) {
  const auto strangers = make_tunnels(loop, {Key(std::string(Key::secret_bytes, 'b'))});
  const auto link = dial(*strangers);
  ASSERT_TRUE(run_until([&] { return ending.has_value(); }));
  EXPECT_EQ(served, nullptr);
}

TEST_F(Tunnels, EitherEndsCloseReachesTheOtherAndFreesTheRelay) {
  for (const bool by_caller : {true, false}) {
    auto link = dial(*tunnels);
    ASSERT_TRUE(run_until([&] { return served != nullptr; }));
    (by_caller ? link : served).reset();
    EXPECT_TRUE(run_until([&] { return !served && !carrying && (by_caller || ending); }));
  }
}

TEST_F(Tunnels, OneToNowhereCloses) {
  target = {"not-a-number", 1};
  const auto link = dial(*tunnels);
  EXPECT_TRUE(run_until([&] { return ending.has_value() && !carrying; }));
}

}  // namespace
}  // namespace perdure::net
