#include "net/local_link.h"

#include <sys/socket.h>
#include <unistd.h>

#include <array>

#include "base/invariant.h"
#include "io/timer.h"
#include "net/byte_queue.h"
#include "net/framing.h"
#include "net/poller.h"

namespace perdure::net {
namespace {

/// So that one busy link cannot hold the loop.
constexpr std::size_t read_bytes_max = 256 << 10;

class LocalLink final : public io::Link {
 public:
  LocalLink(Loop& loop, Fd socket)
      : loop_(loop),
        socket_(std::move(socket)),
        watch_(loop.poller(), [this] { on_ready(); }),
        flush_(loop, [this] { flush(); }) {}
  ~LocalLink() override {
    if (socket_) std::ignore = push_to_socket();
    *is_open_ = false;
  }

  Result<> open() {
    TRY(watch_.start(socket_.get(), EPOLLIN));
    watch_.mark_as_urgent();
    return {};
  }

  void start(Events events) override { *events_ = std::move(events); }
  void send(std::string_view message) override {
    send_encoded([&](std::string& out) { out += message; });
  }
  [[nodiscard]] std::size_t backlog_bytes() const override { return outgoing_.size(); }
  [[nodiscard]] Duration unacknowledged_for() const override { return {}; }

 private:
  std::string& begin_message() override {
    std::string& tail = outgoing_.tail();
    message_start_ = tail.size();
    return tail.append(sizeof size_mask, '\0');
  }

  void end_message(Duration /*patience*/) override {
    std::string& tail = outgoing_.tail();
    const std::size_t size = tail.size() - message_start_ - sizeof size_mask;
    INVARIANT(size <= io::message_bytes_max);
    const auto header = static_cast<std::uint32_t>(size);
    std::memcpy(&tail[message_start_], &header, sizeof header);
    if (!socket_) return outgoing_.clear();
    if (!is_blocked_) loop_.schedule_last(flush_);
  }

  Result<> push_to_socket() {
    if (outgoing_.empty()) return {};
    const std::string_view bytes = outgoing_.view();
    const ssize_t put =
        TEMP_FAILURE_RETRY(::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL));
    if (put < 0 && errno != EAGAIN) return fail_errno("cannot send");
    outgoing_.pop(std::max<ssize_t>(put, 0));
    return {};
  }

  void flush() {
    // The other end's last messages are still to be read, and its closing after them.
    if (!push_to_socket()) outgoing_.clear();
    is_blocked_ = !outgoing_.empty();
    watch_.change(is_blocked_ ? EPOLLIN | EPOLLOUT : EPOLLIN);
    if (const auto events = events_; !is_blocked_ && events->on_drained) events->on_drained();
  }

  void on_ready() {
    if ((watch_.ready() & EPOLLOUT) != 0) loop_.schedule_last(flush_);
    if (watch_.ready() == EPOLLOUT) return;
    std::array<char, read_bytes_max> buffer;
    const ssize_t got = TEMP_FAILURE_RETRY(::recv(socket_.get(), buffer.data(), buffer.size(), 0));
    if (got < 0 && errno == EAGAIN) return;
    if (got <= 0) return end({ECONNRESET, "the other end has closed the link"});
    // A callback may destroy the link, and its view must last.
    ByteQueue joined = std::exchange(partial_, {});
    if (!joined.empty()) joined.push(std::string_view(buffer.data(), got));
    std::string_view rest = joined.empty() ? std::string_view(buffer.data(), got) : joined.view();
    const auto is_open = is_open_;
    const auto events = events_;
    for (;;) {
      const auto message = take_message(rest);
      if (!message) return end(message.error());
      if (!*message) break;
      events->on_message(**message);
      if (!*is_open) return;
    }
    if (joined.empty()) return partial_.push(rest);
    joined.pop(joined.size() - rest.size());
    partial_ = std::move(joined);
  }

  void end(const Error& error) {
    watch_.stop();
    flush_.cancel();
    outgoing_.clear();
    socket_ = {};
    const auto events = events_;
    events->on_close(error);
  }

  Loop& loop_;
  Fd socket_;
  Watch watch_;
  io::Deferred flush_;
  /// These two are shared with a running callback.
  std::shared_ptr<Events> events_ = std::make_shared<Events>();
  std::shared_ptr<bool> is_open_ = std::make_shared<bool>(true);
  ByteQueue outgoing_;
  /// Where in that the message begins that is being encoded.
  std::size_t message_start_ = 0;
  /// The socket is full, and room in it is awaited.
  bool is_blocked_ = false;
  /// The start of a message.
  ByteQueue partial_;
};

}  // namespace

Result<std::pair<Fd, Fd>> make_local_sockets() {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return fail_errno("cannot make a pair of sockets");
  }
  return std::pair(Fd(ends[0]), Fd(ends[1]));
}

Result<std::unique_ptr<io::Link>> make_local_link(Loop& loop, Fd socket) {
  auto link = std::make_unique<LocalLink>(loop, std::move(socket));
  TRY(link->open());
  return link;
}

}  // namespace perdure::net
