#include "web/server.h"

#include <gmock/gmock.h>
#include <poll.h>

#include <array>

#include "base/file.h"
#include "net/socket.h"

namespace perdure::web {
namespace {

using ::testing::EndsWith;
using ::testing::HasSubstr;

/// Answers with the path, or for /big with more than a socket holds, and drops /drop.
class WebServer : public ::testing::Test {
 protected:
  /// Sends a piece in each turn, and gives all that arrives until the server hangs up.
  std::string exchange(const std::vector<std::string>& pieces) {
    const Fd listener = net::open_listener({"127.0.0.1", 0}).value();
    const io::Address address = net::bound_address(listener.get());
    const Fd client = net::start_connecting(*net::resolve(address.host), address.port).value();
    pollfd arrival{.fd = listener.get(), .events = POLLIN};
    EXPECT_EQ(::poll(&arrival, 1, -1), 1);
    server.adopt(Fd(::accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK)));
    for (const std::string& piece : pieces) {
      EXPECT_TRUE(write_all(client.get(), piece));
      loop.post([&] { loop.stop(); });
      loop.run();
    }
    std::string received;
    const Hold watch = loop.watch(client.get(), [&] {
      std::array<char, 65536> buffer{};
      const ssize_t got = ::read(client.get(), buffer.data(), buffer.size());
      got > 0 ? void(received.append(buffer.data(), got)) : loop.stop();
    });
    loop.run();
    return received;
  }

  const std::string big = std::string(16 << 20, 'x');
  net::Loop loop;
  Server server{loop, {}, [this](const Request& request, const Respond& respond) {
                  const std::string& path = request.target.path;
                  if (path != "/drop") respond({.body = path == "/big" ? big : path});
                }};
};

std::string get(const std::string& path, const std::string& connection = "close") {
  return "GET " + path + " HTTP/1.1\r\nHost: localhost\r\nConnection: " + connection + "\r\n\r\n";
}

TEST_F(WebServer, ARequestMayArriveAByteAtATime) {
  std::vector<std::string> bytes;
  for (const char byte : get("/page")) bytes.emplace_back(1, byte);

  EXPECT_THAT(exchange(bytes), EndsWith("\r\n\r\n/page"));
}

TEST_F(WebServer, RequestsSentTogetherAreAnsweredInTurnHoweverLongAnAnswerIs) {
  const std::string received = exchange({get("/big", "keep-alive") + get("/last")});

  EXPECT_TRUE(received.contains(big + "HTTP/1.1 200 OK"));
  EXPECT_TRUE(received.ends_with("\r\n\r\n/last"));
}

TEST_F(WebServer, ItHangsUpOnALineOfAChunkedBodyThatIsTooLong) {
  const std::string head =
      "GET /page HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n"
      "Transfer-Encoding: chunked\r\n\r\n";

  EXPECT_THAT(exchange({head + "0;x=y\r\n\r\n"}), HasSubstr("200 OK"));
  EXPECT_EQ(exchange({head + "0;x=" + std::string(40'000, 'y') + "\r\n\r\n"}), "");
}

TEST_F(WebServer, ItHangsUpOnADroppedRequestALongHeaderOrABody) {
  EXPECT_EQ(exchange({get("/drop", "keep-alive")}), "");
  EXPECT_EQ(exchange({get("/" + std::string(9000, 'x'))}), "");
  EXPECT_EQ(exchange({"GET / HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n\r\nx"}), "");
  EXPECT_THAT(exchange({get("/page")}), HasSubstr("200 OK"));
}

}  // namespace
}  // namespace perdure::web
