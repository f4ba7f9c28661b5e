#include "net/pump.h"

#include <sys/socket.h>

#include <array>

namespace perdure::net {
namespace {

constexpr std::size_t read_bytes_max = 64 << 10;
/// The socket is not read while the link is this far behind, so its sender is slowed in turn.
constexpr std::size_t backlog_bytes_max = 1 << 20;
/// A link cannot be slowed. Its protocol's credit keeps it below this.
constexpr std::size_t unsent_bytes_max = 4 * io::message_bytes_max;

}  // namespace

Pump::Pump(Loop& loop, Result<Fd> socket, std::unique_ptr<io::Link> link, Task on_end,
           std::function<void(io::Progress)> on_progress)
    : link_(std::move(link)),
      watch_(loop.poller(), [this] { on_ready(); }),
      ending_(loop, std::move(on_end)) {
  if (socket) socket_ = std::move(*socket);
  if (!socket || !watch_.start(socket_.get(), EPOLLIN)) {
    end();
    return;
  }
  link_->start({.on_message = [this](std::string_view bytes) { on_message(bytes); },
                .on_close = [this](const Error&) { end(); },
                .on_drained = [this] { watch_what_is_needed(); },
                .on_progress = std::move(on_progress)});
}

void Pump::on_message(std::string_view bytes) {
  const bool was_waiting = !unsent_.empty();
  unsent_.push(bytes);
  if (unsent_.size() > unsent_bytes_max) return end();
  if (was_waiting) return;
  if (!write()) return end();
  watch_what_is_needed();
}

void Pump::on_ready() {
  if (!write() || (watch_.ready() != EPOLLOUT && !read())) return end();
  watch_what_is_needed();
}

bool Pump::read() {
  std::array<char, read_bytes_max> buffer;
  const ssize_t got = TEMP_FAILURE_RETRY(::recv(socket_.get(), buffer.data(), buffer.size(), 0));
  if (got <= 0) return got < 0 && errno == EAGAIN;
  link_->send({buffer.data(), static_cast<std::size_t>(got)});
  return true;
}

bool Pump::write() {
  if (unsent_.empty()) return true;
  const std::string_view bytes = unsent_.view();
  const ssize_t put =
      TEMP_FAILURE_RETRY(::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL));
  if (put < 0) return errno == EAGAIN;
  unsent_.pop(put);
  return true;
}

void Pump::watch_what_is_needed() {
  std::uint32_t events = 0;
  if (link_->backlog_bytes() < backlog_bytes_max) events |= EPOLLIN;
  if (!unsent_.empty()) events |= EPOLLOUT;
  watch_.change(events);
}

void Pump::end() {
  watch_.stop();
  socket_ = {};
  link_.reset();
  ending_.set_after({});
}

}  // namespace perdure::net
