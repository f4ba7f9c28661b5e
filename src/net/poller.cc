#include "net/poller.h"

#include <poll.h>

#include <span>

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
  const int count =
      ::epoll_pwait2(epoll_.get(), events_.data(), events_max, limit ? &timeout : nullptr, nullptr);
  INVARIANT(count >= 0 || errno == EINTR);
  next_ = 0;
  count_ = std::max(count, 0);
  return count >= 0;
}

void Poller::handle_next() {
  const epoll_event event = events_[next_++];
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
  for (epoll_event& event : std::span(poller_.events_).first(poller_.count_)) {
    if (event.data.ptr == this) event.data.ptr = nullptr;
  }
}

}  // namespace perdure::net
