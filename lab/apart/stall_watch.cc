#include "lab/apart/stall_watch.h"

#include <fcntl.h>
#include <netinet/ip.h>
#include <netinet/ip_icmp.h>
#include <poll.h>
#include <pthread.h>

#include <array>

#include "net/socket.h"

namespace perdure::lab {
namespace {

constexpr Time stall_min = 20 * millisecond;
constexpr Time period = 10 * millisecond;
constexpr Time write_period = 50 * millisecond;
/// A longer silence is noted in pieces, so that the watch can be ended during it.
constexpr Time silence_max = second;

void sleep_for(Time time) { std::this_thread::sleep_for(std::chrono::nanoseconds(time)); }

void ping_until_answered(int socket) {
  std::array<char, 256> packet{};
  while (::recv(socket, packet.data(), packet.size(), MSG_DONTWAIT) > 0) continue;
  // Its other fields are zeros.
  const icmphdr request{.type = ICMP_ECHO, .checksum = static_cast<std::uint16_t>(~ICMP_ECHO)};
  for (const Time end = real_time() + silence_max; real_time() < end;) {
    ::send(socket, &request, sizeof request, 0);
    for (pollfd ready{socket, POLLIN}; ::poll(&ready, 1, period / millisecond) > 0;) {
      const bool is_whole =
          ::recv(socket, packet.data(), packet.size(), 0) > ssize_t{sizeof(iphdr)};
      if (is_whole && packet[sizeof(iphdr)] == ICMP_ECHOREPLY) return;
    }
  }
}

}  // namespace

StallWatch::StallWatch(std::vector<std::string> machines, const std::string& judge,
                       const Path& file)
    : machines_(std::move(machines)) {
  for (const Result<>& watching : {watch_cpus(), watch_network(judge), watch_disk(file)}) {
    if (!watching) shortcomings_.push_back("stalls may be missed: " + watching.error().message);
  }
}

std::vector<StallRecord> StallWatch::stalls() const {
  const std::scoped_lock lock(mutex_);
  return stalls_;
}

std::jthread& StallWatch::repeat(const std::string& kind, Time pause, Probe probe) {
  return threads_.emplace_back(
      [this, kind, pause, probe = std::move(probe)](const std::stop_token& stop) mutable {
        while (!stop.stop_requested()) {
          const Time due = real_time() + (probe ? 0 : pause);
          probe ? probe() : sleep_for(pause);
          if (const Time now = real_time(); now - due >= stall_min) {
            const std::scoped_lock lock(mutex_);
            stalls_.push_back({kind, {due, now}, machines_});
          }
          if (probe) sleep_for(pause);
        }
      });
}

Result<> StallWatch::watch_cpus() {
  cpu_set_t allowed;
  if (::sched_getaffinity(0, sizeof allowed, &allowed) != 0) return fail_errno("cannot list CPUs");
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (!CPU_ISSET(cpu, &allowed)) continue;
    std::jthread& thread = repeat("cpu", period, nullptr);
    cpu_set_t one{};
    CPU_SET(cpu, &one);
    ::pthread_setaffinity_np(thread.native_handle(), sizeof one, &one);
    const sched_param priority{.sched_priority = 1};
    if (::pthread_setschedparam(thread.native_handle(), SCHED_FIFO, &priority) != 0) {
      // It would take a wait behind Perdure for a stall of the host.
      threads_.pop_back();
      return fail(EPERM, "real-time threads are not allowed");
    }
  }
  return {};
}

Result<> StallWatch::watch_network(const std::string& judge) {
  const net::Endpoint peer = TRY(net::resolve(judge));
  Fd socket(::socket(AF_INET, SOCK_RAW | SOCK_CLOEXEC, IPPROTO_ICMP));
  if (!socket ||
      ::connect(socket.get(), reinterpret_cast<const sockaddr*>(&peer.address), peer.size) != 0) {
    return fail_errno("cannot ping {}", judge);
  }
  repeat("network", period, [socket = std::move(socket)] { ping_until_answered(socket.get()); });
  return {};
}

Result<> StallWatch::watch_disk(const Path& file) {
  repeat("disk", write_period, [fd = TRY(open_file(file, O_WRONLY | O_CREAT | O_DSYNC))] {
    std::ignore = ::pwrite(fd.get(), "x", 1, 0);
  });
  return {};
}

}  // namespace perdure::lab
