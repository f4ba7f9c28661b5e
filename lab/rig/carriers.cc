#include "lab/rig/carriers.h"

#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <array>
#include <map>
#include <span>
#include <thread>
#include <vector>

namespace perdure::lab {

class Carriers::Carrier {
 public:
  Result<> add(int from, int to) {
    const std::scoped_lock lock(mutex_);
    epoll_event event{EPOLLIN, {.fd = from}};
    if (::epoll_ctl(poller_.get(), EPOLL_CTL_ADD, from, &event) != 0) {
      return fail_errno("cannot watch a TAP device");
    }
    routes_[from] = to;
    return {};
  }

  void remove(int from) {
    const std::scoped_lock lock(mutex_);
    ::epoll_ctl(poller_.get(), EPOLL_CTL_DEL, from, nullptr);
    routes_.erase(from);
  }

 private:
  static constexpr int stop_check_ms = 100;
  static constexpr int packets_in_turn_max = 32;

  void run(const std::stop_token& stop) {
    ::pthread_setname_np(::pthread_self(), "carrier");
    std::vector<char> packet(2 * std::size_t{mtu});
    std::array<epoll_event, 64> events{};
    while (!stop.stop_requested()) {
      const int count = ::epoll_wait(poller_.get(), events.data(), events.size(), stop_check_ms);
      for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
        carry(event.data.fd, packet);
      }
    }
  }

  void carry(int from, std::span<char> packet) {
    const std::scoped_lock lock(mutex_);
    const auto route = routes_.find(from);
    for (int turn = 0; route != routes_.end() && turn < packets_in_turn_max; ++turn) {
      const ssize_t size = ::read(from, packet.data(), packet.size());
      // The device has been deleted, and would be ready for ever.
      if (size < 0 && errno == EBADFD) ::epoll_ctl(poller_.get(), EPOLL_CTL_DEL, from, nullptr);
      if (size <= 0) return;
      // A device that is down loses it.
      std::ignore = ::write(route->second, packet.data(), size);
    }
  }

  Fd poller_{::epoll_create1(EPOLL_CLOEXEC)};
  std::mutex mutex_;
  std::map<int, int> routes_;
  std::jthread thread_{std::bind_front(&Carrier::run, this)};
};

Carriers::Carriers(int threads) : carriers_(threads) {}

Carriers::~Carriers() = default;

Result<Fd> Carriers::make_tap(const std::string& name) {
  Fd tap = TRY(open_file("/dev/net/tun", O_RDWR | O_NONBLOCK));
  ifreq request{};
  request.ifr_flags = IFF_TAP | IFF_NO_PI;
  name.copy(request.ifr_name, sizeof request.ifr_name - 1);
  if (::ioctl(tap.get(), TUNSETIFF, &request) != 0) return fail_errno("cannot make {}", name);
  return tap;
}

Result<Hold> Carriers::join(Fd one, Fd other) {
  const std::scoped_lock lock(mutex_);
  Carrier& carrier = carriers_.front();
  carriers_.splice(carriers_.end(), carriers_, carriers_.begin());
  const std::array ends{one.get(), other.get()};
  Hold hold([&carrier, one = std::move(one), other = std::move(other)]() mutable {
    carrier.remove(one.get());
    carrier.remove(other.get());
    one = {};
    other = {};
  });
  TRY(carrier.add(ends[0], ends[1]));
  TRY(carrier.add(ends[1], ends[0]));
  return hold;
}

}  // namespace perdure::lab
