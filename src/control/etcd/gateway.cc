#include "control/etcd/gateway.h"

#include <poll.h>
#include <pthread.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>
#include <deque>
#include <thread>

#include "control/etcd/certificates.h"
#include "net/inbox.h"

namespace perdure::control {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::awaitable;
using asio::use_awaitable;
using Stream = beast::ssl_stream<beast::tcp_stream>;

constexpr int connections_max = 8;
constexpr Duration connect_time_max = 1s;
constexpr Duration request_time_max = 3s;
constexpr std::size_t reply_bytes_max = 64 << 20;
constexpr int http_1_1 = 11;

struct Job {
  std::string path;
  std::string body;
  /// Those that were held when it was asked for.
  net::Keys keys;
  /// What the loop knows it by.
  std::uint64_t number = 0;
};

struct Connection {
  std::size_t member = 0;
  net::Keys keys;
  std::unique_ptr<Stream> stream;
};

/// So that a member's restart fails no request that comes after it.
bool has_ended(const Connection& idle) {
  pollfd socket{.fd = beast::get_lowest_layer(*idle.stream).socket().native_handle(),
                .events = POLLRDHUP};
  return ::poll(&socket, 1, 0) > 0;
}

asio::ssl::context make_tls(const net::Keys& keys) {
  const Certificates certificates = derive_certificates(keys, {});
  asio::ssl::context tls(asio::ssl::context::tls_client);
  tls.add_certificate_authority(asio::buffer(certificates.authorities));
  tls.use_certificate(asio::buffer(certificates.certificate), asio::ssl::context::pem);
  tls.use_private_key(asio::buffer(certificates.private_key), asio::ssl::context::pem);
  tls.set_verify_mode(asio::ssl::verify_peer);
  return tls;
}

/// Throws if the connection fails.
awaitable<Result<std::string>> exchange(Stream& stream, const Job& job) {
  http::request<http::string_body> request(job.body.empty() ? http::verb::get : http::verb::post,
                                           job.path, http_1_1, job.body);
  request.set(http::field::host, "etcd");
  request.prepare_payload();
  beast::get_lowest_layer(stream).expires_after(request_time_max);
  co_await http::async_write(stream, request, use_awaitable);

  beast::flat_buffer buffer;
  http::response_parser<http::string_body> reply;
  reply.body_limit(reply_bytes_max);
  co_await http::async_read(stream, buffer, reply, use_awaitable);
  if (reply.get().result() == http::status::ok) co_return std::move(reply.get().body());
  co_return fail(EIO, "{}", reply.get().body());
}

}  // namespace

/// The connections, which have a thread of their own so that the loop need not run Asio.
class Gateway::Pool {
 public:
  Pool(Gateway& gateway, std::vector<io::Address> members)
      : gateway_(gateway),
        inbox_(gateway.loop_.inbox()),
        members_(std::move(members)),
        preferred_(gateway.loop_.random() % members_.size()),
        thread_([this] {
          ::pthread_setname_np(::pthread_self(), "etcd-client");
          context_.run();
        }) {}
  Pool(const Pool&) = delete;
  Pool& operator=(const Pool&) = delete;

  ~Pool() {
    context_.stop();
    thread_.join();
    inbox_.withdraw(this);
  }

  void post(Job job) {
    asio::post(context_, [this, job = std::move(job)]() mutable {
      waiting_.push_back(std::move(job));
      if (working_ == connections_max) return;
      ++working_;
      asio::co_spawn(context_, work(), asio::detached);
    });
  }

  void leave_member() {
    asio::post(context_, [this] { give_up_on(preferred_); });
  }

 private:
  awaitable<void> work() {
    while (!waiting_.empty()) {
      const Job job = std::move(waiting_.front());
      waiting_.pop_front();
      Result<std::string> reply = co_await perform(job);
      tell([this, number = job.number, reply = std::move(reply)]() mutable {
        gateway_.awaited_.extract(number).mapped()(std::move(reply));
      });
    }
    --working_;
  }

  void tell(Task task) { inbox_.post({.sender = this, .task = std::move(task)}); }

  awaitable<Result<std::string>> perform(const Job& job) {
    std::string trouble;
    for (std::size_t tried = 0; tried < members_.size(); ++tried) {
      Connection connection = take_connection(job.keys);
      bool sent = false;
      try {
        if (!connection.stream) co_await connect(connection);
        sent = true;
        Result<std::string> reply = co_await exchange(*connection.stream, job);
        if (reply) {
          idle_.push_back(std::move(connection));
          co_return reply;
        }
        trouble = reply.error().message;
      } catch (const boost::system::system_error& error) {
        trouble = error.code().message();
        if (error.code().category() == asio::error::get_ssl_category()) {
          tell([this] { gateway_.keys_.after_refusal(); });
        }
      }
      trouble = fmt::format("etcd at {}: {}", members_[connection.member].text(), trouble);
      give_up_on(connection.member);
      if (sent) break;
    }
    co_return fail(EIO, "{}", trouble);
  }

  Connection take_connection(const net::Keys& keys) {
    if (!tls_ || tls_keys_ != keys) {
      tls_keys_ = keys;
      tls_ = make_tls(tls_keys_);
    }
    std::erase_if(
        idle_, [&](const Connection& idle) { return idle.keys != tls_keys_ || has_ended(idle); });
    if (idle_.empty()) return {.member = preferred_, .keys = tls_keys_};
    Connection connection = std::move(idle_.back());
    idle_.pop_back();
    return connection;
  }

  awaitable<void> connect(Connection& connection) {
    const io::Address& address = members_[connection.member];
    const std::string port = std::to_string(address.port);
    asio::ip::tcp::resolver resolver(context_);
    const auto endpoints = co_await resolver.async_resolve(address.host, port, use_awaitable);
    connection.stream = std::make_unique<Stream>(context_, *tls_);
    beast::tcp_stream& tcp = beast::get_lowest_layer(*connection.stream);
    tcp.expires_after(connect_time_max);
    co_await tcp.async_connect(endpoints, use_awaitable);
    tcp.socket().set_option(asio::ip::tcp::no_delay(true));
    tcp.expires_after(request_time_max);
    co_await connection.stream->async_handshake(asio::ssl::stream_base::client, use_awaitable);
  }

  void give_up_on(std::size_t member) {
    std::erase_if(idle_, [member](const Connection& idle) { return idle.member == member; });
    if (preferred_ == member) preferred_ = (member + 1) % members_.size();
  }

  /// Only for what is told to the loop.
  Gateway& gateway_;
  net::Inbox& inbox_;
  asio::io_context context_{1};
  asio::executor_work_guard<asio::io_context::executor_type> running_{context_.get_executor()};
  /// What `tls_` was made from.
  net::Keys tls_keys_;
  std::optional<asio::ssl::context> tls_;
  std::vector<io::Address> members_;
  /// The member that a new connection goes to.
  std::size_t preferred_;
  std::deque<Job> waiting_;
  std::vector<Connection> idle_;
  /// How many coroutines are taking jobs.
  int working_ = 0;
  std::thread thread_;
};

Gateway::Gateway(net::Loop& loop, net::KeyRing keys, std::vector<io::Address> members)
    : loop_(loop),
      keys_(std::move(keys)),
      pool_(std::make_unique<Pool>(*this, std::move(members))) {}

Gateway::~Gateway() = default;

void Gateway::leave_member() { pool_->leave_member(); }

void Gateway::request(std::string path, std::string body, Done<std::string> done) {
  const std::uint64_t number = ++asked_;
  awaited_.emplace(number, std::move(done));
  // Reading the keys again may end links, so it waits for a callback of its own.
  loop_.post([keys = keys_] { keys.before_dial(); });
  loop_.post(
      lifetime_.guard([this, job = Job{std::move(path), std::move(body), {}, number}]() mutable {
        job.keys = keys_.keys();
        pool_->post(std::move(job));
      }));
}

}  // namespace perdure::control
