#include "web/connections.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/beast/http.hpp>
#include <sstream>

#include "io/timer.h"
#include "net/byte_queue.h"
#include "net/poller.h"
#include "net/socket.h"
#include "web/tls.h"

namespace perdure::web {
namespace {

namespace http = boost::beast::http;

/// The parser limits a header, but would wait for ever for the end of a line in a chunked body.
constexpr std::size_t unparsed_bytes_max = 32 << 10;
/// Longer than Prometheus's usual gap between scrapes, and than most load balancers' idle time.
constexpr Duration exchange_time_max = 90s;
/// To close a socket with bytes unread resets it, and the caller may then lose its answer. So it
/// is drained until it has been silent for this long, or has had the time of an exchange.
constexpr Duration linger_time = 10s;

}  // namespace

/// Owned by whatever it waits for: its socket, or an Exchange.
class Session : public std::enable_shared_from_this<Session> {
 public:
  using Body = std::move_only_function<void(std::string)>;

  Session(Connections& owner, Fd socket, const Certificate* certificate)
      : owner_(owner),
        list_(&owner.idle_),
        place_(list_->insert(list_->end(), this)),
        dialled_(net::bound_address(socket.get()).host),
        socket_(std::move(socket)),
        watch_(owner.loop_.poller(), [this] { shared_from_this()->on_ready(); }),
        deadline_(owner.loop_, [this] { shared_from_this()->close(); }),
        pipelined_(owner.loop_, [this] { shared_from_this()->advance(); }) {
    if (certificate != nullptr) tls_.emplace(*certificate);
  }
  ~Session() {
    if (socket_) list_->erase(place_);
  }

  void await_request() {
    enter(Stage::header, owner_.idle_, exchange_time_max);
    parser_.emplace();
    chunked_header_.reset();
    parser_->body_limit(UINT64_MAX);
    if (!received_.empty() || has_ended_) pipelined_.schedule();
    watch();
  }

  /// From now on it leaves its owner and the loop alone.
  void close() {
    if (!socket_) return;
    const auto self = shared_from_this();
    watch_.stop();
    pipelined_.cancel();
    deadline_.cancel();
    list_->erase(place_);
    socket_ = {};
    self_.reset();
    kept_.reset();
    on_body_ = nullptr;
    on_chunks_ = nullptr;
    report_hang_up();
  }

  [[nodiscard]] std::string header(std::string_view name) const {
    const http::fields& fields = chunked_header_ ? *chunked_header_ : parser_->get();
    std::string joined;
    for (auto [next, end] = fields.equal_range(name); next != end; ++next) {
      joined.append(joined.empty() ? "" : ", ").append(next->value());
    }
    return joined;
  }

  void read_body(std::size_t bytes_max, Body done, std::function<void(std::size_t)> on_chunks) {
    if (!socket_) return;
    body_bytes_max_ = bytes_max;
    if (parser_->content_length().value_or(0) > bytes_max) return refuse(http::error::body_limit);
    parser_->body_limit(bytes_max);
    on_body_ = std::move(done);
    if (parser_->chunked()) on_chunks_ = std::move(on_chunks);
    stage_ = Stage::body;
    if (!parser_->is_done() && received_.empty() &&
        boost::iequals(header("Expect"), "100-continue")) {
      queue("HTTP/1.1 100 Continue\r\n\r\n");
    }
    advance();
  }

  void respond(Response response, std::shared_ptr<void> kept) {
    if (!socket_ || stage_ >= Stage::answer) return;
    const auto& request = parser_->get();
    // Where a request ends is unknown if its header is refused.
    is_read_ = stage_ != Stage::header && parser_->is_done();
    goes_on_ = is_read_ && request.keep_alive();
    http::response<http::string_body> reply(
        http::int_to_status(std::to_underlying(response.status)), request.version(),
        std::move(response.body));
    reply.keep_alive(goes_on_);
    reply.set(http::field::content_type, response.type);
    reply.set(http::field::cache_control, "no-store");
    reply.set("X-Content-Type-Options", "nosniff");
    for (const auto& [name, value] : response.headers) reply.set(name, value);
    reply.prepare_payload();
    if (request.method() == http::verb::head) reply.body().clear();
    std::ostringstream text;
    text << reply;
    queue(text.view());
    if (tls_ && !goes_on_) tls_->end(unsent_);
    stage_ = Stage::answer;
    kept_ = std::move(kept);
    on_hang_up_ = nullptr;
    on_body_ = nullptr;
    on_chunks_ = nullptr;
    send();
  }

  void on_hang_up(Task task) {
    on_hang_up_ = std::move(task);
    if (has_ended_ || !socket_) report_hang_up();
  }

 private:
  enum class Stage : std::uint8_t { header, handler, body, answer, lingering };

  void enter(Stage stage, std::list<Session*>& list, Duration time_max) {
    stage_ = stage;
    list.splice(list.end(), *std::exchange(list_, &list), place_);
    deadline_.set_after(time_max, 100ms);
  }

  /// Waits for what its stage needs.
  void watch() {
    if (!socket_) return;
    self_ = stage_ == Stage::handler ? nullptr : shared_from_this();
    const bool reads = !has_ended_ && received_.size() <= unparsed_bytes_max;
    const std::uint32_t events = !unsent_.empty() ? +EPOLLOUT : reads ? +EPOLLIN : 0U;
    if (events == 0) {
      watch_.stop();
    } else if (is_watching_) {
      watch_.change(events);
    } else if (!watch_.start(socket_.get(), events)) {
      close();
    }
    is_watching_ = events != 0;
  }

  void on_ready() {
    if (!unsent_.empty()) return send();
    if (pipelined_.is_scheduled()) return;
    std::array<char, 16 << 10> buffer;
    const std::size_t room = std::min(buffer.size(), unparsed_bytes_max + 1 - received_.size());
    const ssize_t got = ::recv(socket_.get(), buffer.data(), room, 0);
    if (got < 0 && errno == EAGAIN) return;
    if (got < 0 || (got == 0 && stage_ == Stage::lingering)) return close();
    if (stage_ == Stage::lingering) {
      return deadline_.set(std::min(owner_.loop_.now() + linger_time, linger_end_), 100ms);
    }
    const std::string_view bytes(buffer.data(), got);
    if (!tls_) received_.push(bytes);
    has_ended_ = got == 0 || (tls_ && !tls_->decrypt(bytes, received_, unsent_));
    if (has_ended_) report_hang_up();
    advance();
  }

  void report_hang_up() {
    if (on_hang_up_) std::exchange(on_hang_up_, nullptr)();
  }

  /// Parses what has arrived, as far as the handler has asked.
  void advance() {
    if (!socket_ || (stage_ != Stage::header && stage_ != Stage::body)) return watch();
    const auto has_enough = [this] {
      return stage_ == Stage::header ? parser_->is_header_done() : parser_->is_done();
    };
    boost::system::error_code error;
    const std::size_t had = parser_->get().body().size();
    while (!error && !received_.empty() && !has_enough()) {
      received_.pop(parser_->put(boost::asio::buffer(received_.view()), error));
    }
    if (error && error != http::error::need_more) return refuse(error);
    if (const auto on_chunks = on_chunks_) {
      on_chunks(parser_->get().body().size() - had);
      if (!socket_ || stage_ != Stage::body) return;
    }
    if (has_enough()) return stage_ == Stage::header ? on_header() : on_body();
    has_ended_ || received_.size() > unparsed_bytes_max ? close() : watch();
  }

  void on_header() {
    // The parser would take such a body for none, or pass it on in its coding.
    if (parser_->get().count(http::field::transfer_encoding) > 0 &&
        !boost::iequals(header("Transfer-Encoding"), "chunked")) {
      return refuse(http::error::bad_transfer_encoding);
    }
    enter(Stage::handler, owner_.busy_, exchange_time_max);
    auto exchange = std::make_shared<Exchange>();
    exchange->session_ = shared_from_this();
    exchange->method = parser_->get().method_string();
    exchange->target = parser_->get().target();
    exchange->dialled = dialled_;
    if (parser_->chunked()) {
      chunked_header_.emplace(parser_->get());
    } else {
      exchange->body_bytes = parser_->content_length().value_or(0);
    }
    watch();
    if (socket_) owner_.options_.on_request(std::move(exchange));
  }

  void on_body() {
    stage_ = Stage::handler;
    on_chunks_ = nullptr;
    watch();
    if (socket_) std::exchange(on_body_, nullptr)(std::move(parser_->get().body()));
  }

  void refuse(boost::system::error_code error) {
    const auto& refusal = owner_.options_.refusal;
    if (!refusal) return close();
    respond(
        error == http::error::body_limit
            ? refusal(Status::too_large,
                      fmt::format("this request's body holds at most {} bytes", body_bytes_max_))
        : error == http::error::header_limit
            ? refusal(Status::header_too_large, "a request's header holds at most 8192 bytes")
            : refusal(Status::bad_request, "this is not HTTP/1.1: " + error.message()),
        nullptr);
  }

  void queue(std::string_view bytes) { tls_ ? tls_->encrypt(bytes, unsent_) : unsent_.push(bytes); }

  void send() {
    const ssize_t put = ::send(socket_.get(), unsent_.view().data(), unsent_.size(), MSG_NOSIGNAL);
    if (put < 0 && errno != EAGAIN) return close();
    if (put > 0) unsent_.pop(put);
    if (!unsent_.empty() || stage_ != Stage::answer) return watch();
    kept_.reset();
    if (goes_on_) return await_request();
    if (has_ended_ || (is_read_ && !tls_)) return close();
    ::shutdown(socket_.get(), SHUT_WR);
    received_.clear();
    linger_end_ = owner_.loop_.now() + exchange_time_max;
    enter(Stage::lingering, owner_.idle_, linger_time);
    watch();
  }

  Connections& owner_;
  std::list<Session*>* list_;
  std::list<Session*>::iterator place_;
  std::string dialled_;
  Fd socket_;
  std::optional<TlsStream> tls_;
  net::Watch watch_;
  /// Set while it waits for the socket.
  std::shared_ptr<Session> self_;
  io::Timer deadline_;
  /// Turns to a request that came along with the last.
  io::Deferred pipelined_;
  net::ByteQueue received_;
  net::ByteQueue unsent_;
  std::optional<http::request_parser<http::string_body>> parser_;
  /// A copy, because the parser adds a trailer's fields to its own.
  std::optional<http::fields> chunked_header_;
  Instant linger_end_;
  Stage stage_ = Stage::header;
  bool is_watching_ = false;
  /// The caller will send no more.
  bool has_ended_ = false;
  /// All of the request that this answers has been read.
  bool is_read_ = false;
  /// Another request may follow this answer.
  bool goes_on_ = false;
  std::size_t body_bytes_max_ = 0;
  Body on_body_;
  std::function<void(std::size_t)> on_chunks_;
  Task on_hang_up_;
  std::shared_ptr<void> kept_;
};

std::string Exchange::header(std::string_view name) const {
  return session_ ? session_->header(name) : "";
}

void Exchange::read_body(std::size_t bytes_max, std::move_only_function<void(std::string)> done,
                         std::function<void(std::size_t)> on_chunks) {
  if (const auto session = session_)
    session->read_body(bytes_max, std::move(done), std::move(on_chunks));
}

void Exchange::respond(Response response, std::shared_ptr<void> kept) {
  if (session_) std::exchange(session_, nullptr)->respond(std::move(response), std::move(kept));
}

void Exchange::on_hang_up(Task task) {
  if (const auto session = session_) session->on_hang_up(std::move(task));
}

Connections::~Connections() {
  while (size() > 0) close_oldest();
}

void Connections::close_oldest() { (idle_.empty() ? busy_ : idle_).front()->close(); }

void Connections::adopt(Fd socket, const Certificate* certificate) {
  if (size() >= options_.connections_max) close_oldest();
  // The listener's limit on silence would reset a caller that pauses in reading its answer.
  const int no_limit = 0;
  ::setsockopt(socket.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, &no_limit, sizeof no_limit);
  std::make_shared<Session>(*this, std::move(socket), certificate)->await_request();
}

}  // namespace perdure::web
