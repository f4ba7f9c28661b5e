#pragma once

#include <list>
#include <mutex>

#include "base/file.h"
#include "base/lifetime.h"

namespace perdure::lab {

/// Ordinary threads that carry packets between pairs of TAP devices, as a tunnel in user space
/// does. The kernel carries a veth's packets in its sender's time, whatever the load. These threads
/// must compete for the cores, so a site that is too eager starves its own network.
class Carriers {
 public:
  /// So that a message is one packet, as it is on a veth.
  static constexpr int mtu = 60'000;

  explicit Carriers(int threads);
  ~Carriers();

  /// In the calling thread's network namespace. The device lasts as long as the descriptor.
  static Result<Fd> make_tap(const std::string& name);
  /// Carries packets both ways until the Hold is dropped, which closes both. Any thread may call
  /// it.
  Result<Hold> join(Fd one, Fd other);

 private:
  class Carrier;

  std::mutex mutex_;
  /// The next to get a pair is the first.
  std::list<Carrier> carriers_;
};

}  // namespace perdure::lab
