#include "net/network.h"

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/resource.h>

#include <thread>

#include "net/key_file.h"
#include "net/socket.h"
#include "tests/base/scratch_folder.h"

namespace perdure::net {
namespace {

using ::testing::HasSubstr;

Key key_of(char filler) { return Key(std::string(Key::secret_bytes, filler)); }

/// An echo server that holds keys 'a' and 'b'.
class Links : public ::testing::Test {
 protected:
  void accept(std::unique_ptr<io::Link> link) {
    link->start({.on_message = [raw = link.get()](std::string_view text) { raw->send(text); },
                 .on_close = [](const Error&) {}});
    accepted.push_back(std::move(link));
  }

  /// Sends the messages, and gathers as many replies.
  Result<std::vector<std::string>> echo(const Keys& keys, const std::vector<std::string>& messages,
                                        std::string_view service = "echo/1") {
    const auto client = make_network(loop, keys);
    Result<std::vector<std::string>> replies;
    auto link = client->dial(address, service);
    link->start({.on_message =
                     [&](std::string_view text) {
                       replies->emplace_back(text);
                       if (replies->size() < messages.size()) return;
                       link.reset();
                       loop.stop();
                     },
                 .on_close =
                     [&](const Error& error) {
                       replies = std::unexpected(error);
                       loop.stop();
                     }});
    for (const auto& message : messages) link->send(message);
    loop.run();
    return replies;
  }

  Loop loop;
  std::unique_ptr<io::Network> server = make_network(loop, {key_of('a'), key_of('b')});
  std::unique_ptr<io::Port> port = server->listen({"127.0.0.1", 0}).value();
  io::Address address = port->address();
  std::vector<std::unique_ptr<io::Link>> accepted;
  Hold serving = port->serve("echo/1", [this](auto link) { accept(std::move(link)); });
};

TEST_F(Links, MessagesOfEverySizeArriveWholeAndInOrder) {
  std::vector<std::string> messages{"", "x", random_bytes(io::message_bytes_max)};
  for (std::size_t size = 1; size < 300'000; size += size / 16 + 1) {
    messages.push_back(random_bytes(size));
  }

  EXPECT_TRUE(echo({key_of('a')}, messages).value() == messages);
}

TEST_F(Links, TheOldestOfTooManySilentCallersMakesWay) {
  rlimit usual{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &usual), 0);
  const rlimit few{1024, usual.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &few), 0);
  const Hold restore([&] { ::setrlimit(RLIMIT_NOFILE, &usual); });
  const auto small = server->listen({"127.0.0.1", 0}).value();
  const Hold echoing = small->serve("echo/1", [this](auto link) { accept(std::move(link)); });
  address = small->address();
  const auto open_files = [] {
    return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd"));
  };
  const std::ptrdiff_t before = open_files();

  const Fd from_elsewhere(::socket(AF_INET, SOCK_STREAM, 0));
  const sockaddr_in source{AF_INET, 0, {htonl(INADDR_LOOPBACK + 1)}};
  const sockaddr_in target{AF_INET, htons(address.port), {htonl(INADDR_LOOPBACK)}};
  ASSERT_EQ(::bind(from_elsewhere.get(), reinterpret_cast<const sockaddr*>(&source), sizeof source),
            0);
  ASSERT_EQ(
      ::connect(from_elsewhere.get(), reinterpret_cast<const sockaddr*>(&target), sizeof target),
      0);
  ASSERT_TRUE(write_all(from_elsewhere.get(), "\x16"));

  std::vector<Fd> silent;
  while (silent.size() < 400) {
    silent.push_back(start_connecting(*resolve(address.host), address.port).value());
    // The port sees one of our own sockets only once that has sent something.
    pollfd connected{.fd = silent.back().get(), .events = POLLOUT};
    ASSERT_EQ(::poll(&connected, 1, -1), 1);
    ASSERT_TRUE(write_all(connected.fd, "\x16"));
    if (silent.size() % 50 == 0) {
      ASSERT_TRUE(echo({key_of('a')}, {"x"}));
    }
  }

  EXPECT_LT(open_files() - before - std::ssize(silent), 200);
  pollfd closed{.fd = from_elsewhere.get(), .events = POLLIN};
  EXPECT_EQ(::poll(&closed, 1, 0), 0) << "one host's flood has closed another's connection";
}

TEST_F(Links, ManyDialsInOneTurnAllConnectButForThoseGivenUp) {
  constexpr std::size_t kept = 50;
  std::size_t echoes = 0;
  std::vector<std::unique_ptr<io::Link>> links;
  while (links.size() < kept) {
    std::ignore = server->dial(address, "echo/1");
    const auto& link = links.emplace_back(server->dial(address, "echo/1"));
    link->start({.on_message =
                     [&](std::string_view) {
                       if (++echoes == kept) loop.stop();
                     },
                 .on_close = [&](const Error&) { loop.stop(); }});
    link->send("hello");
  }

  loop.run();

  EXPECT_EQ(echoes, kept);
  EXPECT_EQ(accepted.size(), kept);
}

TEST_F(Links, EitherOfTwoOverlappingKeysIsAccepted) {
  EXPECT_TRUE(echo({key_of('b'), key_of('c')}, {"hello"}));
}

TEST_F(Links, APeerWithAnotherKeyReachesNoService) {
  EXPECT_EQ(echo({key_of('c')}, {"hello"}).error().code, EACCES);
  EXPECT_TRUE(accepted.empty());
}

TEST_F(Links, APeerThatSpeaksPlainTextIsDropped) {
  const Fd socket = start_connecting(resolve(address.host).value(), address.port).value();
  const Hold send = loop.after(
      1ms, [&] { ASSERT_TRUE(write_all(socket.get(), std::string("\6\0\0\0echo/1", 10))); });
  const Hold watch = loop.watch(socket.get(), [&] {
    char byte = 0;
    if (::read(socket.get(), &byte, 1) <= 0) loop.stop();
  });

  loop.run();

  EXPECT_TRUE(accepted.empty());
}

TEST_F(Links, AMessageSentNowLeavesWhileItsLoopIsBusy) {
  Loop busy;
  const auto client = make_network(busy, {key_of('a')});
  const auto link = client->dial(address, "sink/1");
  link->start({.on_message = [&](std::string_view) { busy.stop(); }, .on_close = [](auto&) {}});
  const Hold sink = port->serve("sink/1", [&](std::unique_ptr<io::Link> peer) {
    peer->start({.on_message = [&](std::string_view) { loop.stop(); }, .on_close = [](auto&) {}});
    peer->send("ready");
    accepted.push_back(std::move(peer));
  });
  std::jthread until_heard([&] { loop.run(); });
  busy.run();

  link->send_now("alive");

  until_heard.join();
}

TEST_F(Links, AMessageWaitsForCompanyUntilItsPatienceEnds) {
  std::vector<std::string> echoes;
  const auto link = server->dial(address, "echo/1");
  link->start({.on_message =
                   [&](std::string_view text) {
                     echoes.emplace_back(text);
                     if (text != "patient") loop.stop();
                   },
               .on_close = [](const Error&) {}});
  link->send("first");
  loop.run();

  link->send_within("patient", 1h);
  const Hold pause = loop.after(5ms, [&] { loop.stop(); });
  loop.run();
  EXPECT_GT(link->backlog_bytes(), 0);
  link->send_encoded([](std::string& out) { out += "company"; });
  loop.run();
  link->send_encoded([](std::string& out) { out += "alone"; }, 1ms);
  loop.run();

  EXPECT_THAT(echoes, ::testing::ElementsAre("first", "patient", "company", "alone"));
}

TEST_F(Links, AnUnknownServiceIsRefusedByName) {
  const Error error = echo({key_of('a')}, {"hello"}, "echo/2").error();

  EXPECT_EQ(error.code, EPROTONOSUPPORT);
  EXPECT_THAT(error.message, HasSubstr("does not serve echo/2"));
  EXPECT_THAT(error.message, HasSubstr("which serves echo/1"));
  EXPECT_THAT(echo({key_of('a')}, {"hello"}, "ech/1").error().message, HasSubstr("another kind"));
}

TEST_F(Links, ADialToAClosedPortNamesTheAddress) {
  port.reset();

  const Error error = echo({key_of('a')}, {"hello"}).error();

  EXPECT_EQ(error.code, ECONNREFUSED);
  EXPECT_THAT(error.message, HasSubstr(address.text()));
}

TEST(Listener, AFreshPortCanBeTakenWhileItsLastConnectionsLinger) {
  Fd listener = open_listener({"127.0.0.1", 0}).value();
  const io::Address address = bound_address(listener.get());
  const Fd client = start_connecting(resolve(address.host).value(), address.port).value();
  pollfd arrival{.fd = listener.get(), .events = POLLIN};
  ASSERT_EQ(::poll(&arrival, 1, -1), 1);
  const Fd accepted(::accept(listener.get(), nullptr, nullptr));

  listener = {};

  EXPECT_TRUE(open_listener(address));
}

TEST_F(Links, ALastMessageLeavesBeforeTheLinkCloses) {
  const Hold farewell = port->serve("bye/1", [](auto link) { link->send("goodbye"); });

  EXPECT_EQ(echo({key_of('a')}, {"hello"}, "bye/1").value().front(), "goodbye");
}

TEST_F(Links, ABacklogIsCountedUntilItHasDrained) {
  const auto link = server->dial(address, "echo/1");
  link->start({.on_message = [](std::string_view) {},
               .on_close = [&](const Error&) { loop.stop(); },
               .on_drained = [&] { loop.stop(); }});
  link->send(std::string(8 << 20, 'x'));
  EXPECT_GE(link->backlog_bytes(), 8 << 20);

  loop.run();

  EXPECT_EQ(link->backlog_bytes(), 0);
}

TEST_F(Links, OneWhoseBacklogPassesTheLimitIsClosedInALaterTurn) {
  std::optional<Error> closed;
  const auto link = server->dial(address, "echo/1");
  link->start({.on_message = [&](std::string_view) { loop.stop(); },
               .on_close =
                   [&](const Error& error) {
                     closed = error;
                     loop.stop();
                   }});
  const std::string message(io::message_bytes_max, 'x');
  for (int count = 0; count < 17; ++count) link->send(message);
  EXPECT_EQ(link->backlog_bytes(), 0);
  EXPECT_FALSE(closed);

  loop.run();

  EXPECT_EQ(closed.value().code, ENOBUFS);
}

TEST(KeyFile, IsMadeOnceAndSurvivesAnEditor) {
  const testing::ScratchFolder scratch;
  const Path file = scratch.path() / "key";
  ASSERT_TRUE(make_key_file(file));
  const std::string first = read_keys(file).value().keys.front().derive("test");
  const std::string digits = read_file(file).value().substr(0, 64);

  ASSERT_TRUE(replace_file(file, "\xEF\xBB\xBF" + digits + "\r\n\r\n"));
  ASSERT_TRUE(make_key_file(file));

  EXPECT_EQ(read_keys(file).value().keys.front().derive("test"), first);
}

TEST(KeyFile, OneThatWasCopiedCarelesslyIsClosedToOtherUsers) {
  const testing::ScratchFolder scratch;
  const Path file = scratch.path() / "key";
  ASSERT_TRUE(make_key_file(file));
  std::filesystem::permissions(file, std::filesystem::perms{0646});

  ASSERT_TRUE(read_keys(file));

  EXPECT_EQ(std::filesystem::status(file).permissions(), std::filesystem::perms{0640});
}

TEST(KeyFile, AShortKeyIsRefused) {
  const testing::ScratchFolder scratch;
  ASSERT_TRUE(replace_file(scratch.path() / "key", "c0ffee\n"));

  EXPECT_THAT(read_keys(scratch.path() / "key").error().message, HasSubstr("64 hexadecimal"));
}

}  // namespace
}  // namespace perdure::net
