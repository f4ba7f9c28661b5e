#include "web/server.h"

#include <sys/socket.h>

#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/beast/http.hpp>
#include <sstream>

#include "io/timer.h"
#include "net/byte_queue.h"
#include "net/poller.h"
#include "net/socket.h"
#include "web/subnet.h"

namespace perdure::web {
namespace {

namespace http = boost::beast::http;

constexpr std::size_t sessions_max = 128;
/// The parser limits a header, but would wait for ever for the end of a line in a chunked body.
constexpr std::size_t unparsed_bytes_max = 32 << 10;
/// For one request and its answer. Longer than Prometheus's usual gap between scrapes.
constexpr Duration exchange_time_max = 90s;
constexpr const char* page_policy = "default-src 'self'; base-uri 'none'; frame-ancestors 'none'";

}  // namespace

/// Owned by whatever it waits for: its socket, or a Respond.
class Server::Session : public std::enable_shared_from_this<Session> {
 public:
  Session(Server& server, Fd socket)
      : server_(server),
        dialled_(net::bound_address(socket.get()).host),
        socket_(std::move(socket)),
        watch_(server.loop_.poller(), [this] { shared_from_this()->on_ready(); }),
        deadline_(server.loop_, [this] { shared_from_this()->close(); }),
        pipelined_(server.loop_, [this] { shared_from_this()->parse(); }) {}

  void await_request() {
    deadline_.set_after(exchange_time_max);
    parser_.emplace();
    await(EPOLLIN);
    if (socket_ && !received_.empty()) pipelined_.schedule();
  }

  /// From now on it leaves the server and its loop alone.
  void close() {
    stop_waiting();
    deadline_.cancel();
    socket_ = {};
  }

 private:
  void await(std::uint32_t events) {
    watch_.stop();
    self_ = shared_from_this();
    if (!watch_.start(socket_.get(), events)) close();
  }

  void stop_waiting() {
    watch_.stop();
    pipelined_.cancel();
    self_.reset();
  }

  void on_ready() {
    if (!unsent_.empty()) return send();
    if (pipelined_.is_scheduled()) return;
    std::array<char, 4096> buffer;
    const ssize_t got = ::recv(socket_.get(), buffer.data(), buffer.size(), 0);
    if (got < 0 && errno == EAGAIN) return;
    if (got <= 0 || received_.size() > unparsed_bytes_max) return close();
    received_.push(std::string_view(buffer.data(), got));
    parse();
  }

  void parse() {
    boost::system::error_code error;
    while (!error && !received_.empty() && !parser_->is_done()) {
      received_.pop(parser_->put(boost::asio::buffer(received_.view()), error));
    }
    if (error && error != http::error::need_more) return close();
    if (!parser_->is_done()) return;
    stop_waiting();
    on_request();
  }

  void send() {
    const ssize_t put = ::send(socket_.get(), unsent_.view().data(), unsent_.size(), MSG_NOSIGNAL);
    if (put < 0 && errno != EAGAIN) return close();
    if (put > 0) unsent_.pop(put);
    if (!unsent_.empty()) return await(EPOLLOUT);
    parser_->get().keep_alive() ? await_request() : close();
  }

  [[nodiscard]] bool is_ours(const std::string& host) const {
    const auto is_it = [&](const std::string& ours) { return boost::iequals(ours, host); };
    return is_loopback(host) || host == dialled_ || std::ranges::any_of(server_.hosts_, is_it);
  }

  void on_request() {
    const auto& request = parser_->get();
    if (!is_ours(host_in(request[http::field::host]))) {
      return write({Status::forbidden,
                    fmt::format("The Host header names another host; ask for {}.\n", dialled_)});
    }
    if (request.method() != http::verb::get && request.method() != http::verb::head) {
      return write({Status::method_not_allowed, "This is read-only; use GET.\n"});
    }
    std::optional<Target> target = Target::parse(request.target());
    if (!target) return write({Status::bad_request, "The address is malformed.\n"});
    server_.handler_({std::move(*target), request[http::field::authorization]},
                     std::bind_front(&Session::write, shared_from_this()));
  }

  void write(Response response) {
    if (!socket_) return;
    const auto& request = parser_->get();
    http::response<http::string_body> reply(
        http::int_to_status(std::to_underlying(response.status)), request.version(),
        std::move(response.body));
    reply.keep_alive(request.keep_alive());
    reply.set(http::field::content_type, response.type);
    reply.set(http::field::allow, "GET, HEAD");
    reply.set(http::field::cache_control, "no-store");
    reply.set("Content-Security-Policy", page_policy);
    reply.set("X-Content-Type-Options", "nosniff");
    reply.prepare_payload();
    if (request.method() == http::verb::head) reply.body().clear();
    std::ostringstream text;
    text << reply;
    unsent_.push(text.view());
    send();
  }

  Server& server_;
  /// This machine's address, as the caller knew it.
  std::string dialled_;
  Fd socket_;
  net::Watch watch_;
  /// Set while it waits for the socket.
  std::shared_ptr<Session> self_;
  io::Timer deadline_;
  /// Turns to a request that came along with the last.
  io::Deferred pipelined_;
  net::ByteQueue received_;
  net::ByteQueue unsent_;
  std::optional<http::request_parser<http::empty_body>> parser_;
};

Server::Server(net::Loop& loop, std::vector<std::string> hosts, Handler handler)
    : loop_(loop), hosts_(std::move(hosts)), handler_(std::move(handler)) {}

Server::~Server() {
  for (const auto& weak : sessions_) {
    if (const auto session = weak.lock()) session->close();
  }
}

void Server::adopt(Fd socket) {
  std::erase_if(sessions_, [](const auto& session) { return session.expired(); });
  if (sessions_.size() == sessions_max) {
    sessions_.front().lock()->close();
    sessions_.erase(sessions_.begin());
  }
  const auto session = std::make_shared<Session>(*this, std::move(socket));
  sessions_.push_back(session);
  session->await_request();
}

}  // namespace perdure::web
