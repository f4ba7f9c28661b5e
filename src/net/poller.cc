#include "net/poller.h"

#include <poll.h>

#include <array>

#include "base/invariant.h"
#include "io/expected_waker.h"

namespace perdure::net {

Poller::Poller() : epoll_(::epoll_create1(EPOLL_CLOEXEC)) { INVARIANT(epoll_); }

bool Poller::wait(std::optional<Duration> limit) {
  INVARIANT(!has_events());
  const Duration time = limit.value_or(Duration{});
  timespec timeout{.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()};
  if (io::expected_waker >= 0 && limit != Duration{}) {
    std::array<pollfd, 2> both{
        {{std::exchange(io::expected_waker, -1), POLLIN}, {epoll_.get(), POLLIN}}};
    const int ready = ::ppoll(both.data(), both.size(), limit ? &timeout : nullptr, nullptr);
    if (ready <= 0) return ready == 0;
    limit = Duration{};
    timeout = {};
  }
  return collect(limit ? &timeout : nullptr, /*wants_ordinary=*/true) >= 0;
}

void Poller::nap(Duration length) {
  pollfd waker{io::expected_waker, POLLIN};
  const timespec timeout{.tv_sec = length / 1s, .tv_nsec = (length % 1s).count()};
  ::ppoll(&waker, 1, &timeout, nullptr);
  io::expected_waker = -1;
}

void Poller::look_for_urgent() {
  const timespec no_wait{};
  if (!has_urgent()) collect(&no_wait, /*wants_ordinary=*/false);
}

int Poller::collect(const timespec* timeout, bool wants_ordinary) {
  // More than a busy node has ready, so that the urgent ones are among them.
  std::array<epoll_event, 512> events;
  const int count = ::epoll_pwait2(epoll_.get(), events.data(), events.size(), timeout, nullptr);
  INVARIANT(count >= 0 || errno == EINTR);
  for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
    const Watch& watch = *static_cast<const Watch*>(event.data.ptr);
    if (watch.is_marked_ || (watch.wanted_ & EPOLLET) != 0) {
      urgent_.push(event);
    } else if (wants_ordinary) {
      ordinary_.push(event);
    }
  }
  return count;
}

void Poller::handle_next() {
  const epoll_event event = (has_urgent() ? urgent_ : ordinary_).pop();
  if (auto* watch = static_cast<Watch*>(event.data.ptr)) {
    watch->ready_ = event.events;
    watch->task_();
  }
}

Result<> Watch::start(int fd, std::uint32_t events) {
  INVARIANT(fd_ < 0);
  epoll_event event{.events = events, .data = {.ptr = this}};
  if (::epoll_ctl(poller_.epoll_.get(), EPOLL_CTL_ADD, fd, &event) != 0) {
    return fail_errno("cannot watch a descriptor");
  }
  fd_ = fd;
  wanted_ = events;
  return {};
}

void Watch::change(std::uint32_t events) {
  if (std::exchange(wanted_, events) == events) return;
  epoll_event event{.events = events, .data = {.ptr = this}};
  INVARIANT(::epoll_ctl(poller_.epoll_.get(), EPOLL_CTL_MOD, fd_, &event) == 0);
}

void Watch::stop() {
  if (fd_ < 0) return;
  // Had it been closed, a copy of it could go on reporting to this address.
  INVARIANT(::epoll_ctl(poller_.epoll_.get(), EPOLL_CTL_DEL, std::exchange(fd_, -1), nullptr) == 0);
  if (std::exchange(is_marked_, false)) --poller_.marked_watches_;
  for (Queue<epoll_event>* queue : {&poller_.urgent_, &poller_.ordinary_}) {
    for (epoll_event& event : queue->items()) {
      if (event.data.ptr == this) event.data.ptr = nullptr;
    }
  }
}

void Watch::mark_as_urgent() {
  if (fd_ >= 0 && !std::exchange(is_marked_, true)) ++poller_.marked_watches_;
}

}  // namespace perdure::net
