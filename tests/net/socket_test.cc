#include "net/socket.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <array>

#include "net/connection.h"

namespace perdure::net {
namespace {

class DialledSocket : public ::testing::Test {
 protected:
  DialledSocket() {
    const Fd listener = open_listener({.host = "127.0.0.1"}).value();
    caller =
        start_connecting(resolve("127.0.0.1").value(), bound_address(listener.get()).port).value();
    await(listener, POLLIN);
    callee = Fd(::accept(listener.get(), nullptr, nullptr));
    await(caller, POLLOUT);
  }

  static void await(const Fd& socket, short event) {
    pollfd wanted{.fd = socket.get(), .events = event};
    ::poll(&wanted, 1, -1);
  }

  /// Until the kernel has had to try again to deliver some of them.
  void send_more_than_is_read() {
    tcp_info info{};
    for (socklen_t size = sizeof info; info.tcpi_backoff == 0; ::poll(nullptr, 0, 1)) {
      sent += std::max<ssize_t>(::write(caller.get(), bytes.data(), bytes.size()), 0);
      ASSERT_EQ(::getsockopt(caller.get(), IPPROTO_TCP, TCP_INFO, &info, &size), 0);
    }
  }

  ssize_t close_and_receive() {
    caller = {};
    for (ssize_t total = 0;;) {
      const ssize_t got = ::read(callee.get(), bytes.data(), bytes.size());
      if (got <= 0) return total;
      total += got;
    }
  }

  Fd caller;
  Fd callee;
  std::array<char, 1 << 16> bytes{};
  ssize_t sent = 0;
};

TEST_F(DialledSocket, DeliversNothingMoreOnceItsProcessHasDied) {
  send_more_than_is_read();
  EXPECT_LT(close_and_receive(), sent);
}

TEST_F(DialledSocket, NorOnceItHasBeenGivenUp) {
  send_more_than_is_read();
  let_last_bytes_leave(caller.get());
  EXPECT_LT(close_and_receive(), sent);
}

TEST_F(DialledSocket, IsOwedNothingByAPeerThatOnlyReadsNothing) {
  send_more_than_is_read();
  while (unacknowledged_for(caller) > Duration{}) ::poll(nullptr, 0, 1);

  callee = {};
  await(caller, POLLIN);

  EXPECT_EQ(unacknowledged_for(caller), Duration::max());
  EXPECT_EQ(unacknowledged_for(Fd()), Duration::max());
}

TEST_F(DialledSocket, HasNoTimeLimitOnlyWhileBytesWaitForAPeerThatAnswers) {
  const auto limit_ms = [&] {
    int ms = -1;
    socklen_t size = sizeof ms;
    ::getsockopt(caller.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, &ms, &size);
    return ms;
  };
  EXPECT_FALSE(review_silence_limit(caller.get()));
  EXPECT_EQ(limit_ms(), 30'000);

  send_more_than_is_read();
  // A receiver that is short of memory drops packets, which look lost until they are sent again.
  while (limit_ms() != 0) ASSERT_TRUE(review_silence_limit(caller.get()));

  while (sent > 0) sent -= ::read(callee.get(), bytes.data(), bytes.size());
  while (review_silence_limit(caller.get())) ::poll(nullptr, 0, 1);
  EXPECT_EQ(limit_ms(), 30'000);
}

TEST_F(DialledSocket, IsFoundSilentAfterThreeReviewsInARowWithNoPacket) {
  PacketWatch watch;
  for (int round = 0; round < 2; ++round) {
    for (int review = 0; review < 3; ++review) EXPECT_FALSE(watch.finds_silence(caller.get()));
    ASSERT_EQ(::write(callee.get(), "a", 1), 1);
    await(caller, POLLIN);
    ASSERT_EQ(::read(caller.get(), bytes.data(), 1), 1);
  }
  for (int review = 0; review < 3; ++review) EXPECT_FALSE(watch.finds_silence(caller.get()));

  EXPECT_TRUE(watch.finds_silence(caller.get()));
}

TEST_F(DialledSocket, OfAnUrgentLinkHoldsLittleThatWouldLeaveAfterAFreeze) {
  Loop loop;
  const TlsContext tls{KeyRing{Key(std::string(Key::secret_bytes, 'a'))}};
  const auto open = [&](const Fd& socket, Side side) {
    EXPECT_EQ(::fcntl(socket.get(), F_SETFL, O_NONBLOCK), 0);
    auto connection = std::make_shared<Connection>(loop, "peer");
    connection->set_events({.on_message = [&](std::string_view) { loop.stop(); },
                            .on_close = [&](const Error&) { loop.stop(); }});
    connection->open(tls, Fd(::dup(socket.get())), side);
    return connection;
  };
  const auto sender = open(caller, Side::client);
  const auto receiver = open(callee, Side::server);
  sender->mark_as_urgent();
  sender->send("hello");
  loop.run();

  const std::string message(4 << 20, 'a');
  sender->send_now(message);

  int unsent = 0;
  ASSERT_EQ(::ioctl(caller.get(), SIOCOUTQNSD, &unsent), 0);
  EXPECT_LT(unsent, 512 << 10);
  EXPECT_GT(sender->backlog_bytes(), 0);
}

TEST_F(DialledSocket, OtherwiseEndsInOrder) {
  let_last_bytes_leave(caller.get());
  caller = {};
  EXPECT_EQ(::read(callee.get(), bytes.data(), bytes.size()), 0);
}

}  // namespace
}  // namespace perdure::net
