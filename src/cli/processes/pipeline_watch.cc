#include "cli/processes/pipeline_watch.h"

#include <sys/epoll.h>
#include <sys/signalfd.h>
#include <unistd.h>

#include <array>
#include <cstdint>
#include <tuple>

namespace perdure::cli {
namespace {

constexpr std::array job_signals{SIGHUP, SIGINT, SIGQUIT, SIGTERM};

}  // namespace

PipelineWatch::PipelineWatch() : events_(::epoll_create1(EPOLL_CLOEXEC)) {
  ::sigemptyset(&held_);
  for (const int number : job_signals) {
    struct sigaction action{};
    // Under `nohup` the writer ignores it too.
    if (::sigaction(number, nullptr, &action) == 0 && action.sa_handler == SIG_DFL) {
      ::sigaddset(&held_, number);
    }
  }
  ::pthread_sigmask(SIG_BLOCK, &held_, nullptr);
  signals_ = Fd(::signalfd(-1, &held_, SFD_CLOEXEC));
  const auto add = [&](int fd, std::uint32_t kinds) {
    epoll_event event{.events = kinds, .data = {.fd = fd}};
    return ::epoll_ctl(events_.get(), EPOLL_CTL_ADD, fd, &event) == 0;
  };
  if (add(signals_.get(), EPOLLIN) && add(STDIN_FILENO, EPOLLRDHUP)) return;
  events_ = {};
  release_signals();
}

void PipelineWatch::settle() {
  epoll_event first{};
  if (is_settled_ || ::epoll_wait(events_.get(), &first, 1, 0) != 1) return;
  if (first.data.fd == STDIN_FILENO) {
    ::setsid();
    // Ignoring a signal discards one that has come since.
    for (const int number : job_signals) {
      std::ignore = std::signal(number, std::signal(number, SIG_IGN));
    }
  }
  release_signals();
}

void PipelineWatch::release_signals() {
  is_settled_ = true;
  ::pthread_sigmask(SIG_UNBLOCK, &held_, nullptr);
}

}  // namespace perdure::cli
