#include "serving/opening_beacon.h"

#include <condition_variable>
#include <mutex>

#include "base/threads.h"
#include "names/beacon.h"
#include "net/network.h"

namespace perdure::serving {
namespace {

constexpr Duration opening_time_max = 10s;
constexpr Duration stop_check_every = 50ms;

void signal_until(const std::stop_token& stop, const Path& key_file, std::vector<io::Address> nodes,
                  std::string name) {
  block_signals();
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, names::Beacon::first_signal_after,
                                         [] { return false; });
  if (stop.stop_requested()) return;
  // A key ring belongs to one thread.
  const auto keys = net::KeyRing::open(key_file, net::KeyRing::Rereads::never);
  if (!keys) return;
  net::Loop loop;
  const auto network = net::make_network(loop, *keys);
  const names::Beacon beacon(loop, *network, std::move(nodes), std::move(name), loop.random(), {});
  for (const Instant end = loop.now() + opening_time_max;
       !stop.stop_requested() && loop.now() < end;) {
    const Hold timer = loop.after(stop_check_every, [&] { loop.stop(); });
    loop.run();
  }
}

}  // namespace

OpeningBeacon::OpeningBeacon(Path key_file, std::vector<io::Address> nodes, std::string name) {
  thread_ = std::jthread(signal_until, std::move(key_file), std::move(nodes), std::move(name));
}

}  // namespace perdure::serving
