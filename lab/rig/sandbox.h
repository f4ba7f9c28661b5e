#pragma once

#include "base/fd.h"
#include "base/result.h"

namespace perdure::lab {

/// Proof that this process has mount, network and process namespaces of its own. Whatever it
/// mounts, wires or starts there is unseen by the host, and goes when it ends, even by SIGKILL.
class Sandbox {
 public:
  /// One of several real hosts must stay on their network.
  enum class Network : bool { own, hosts };

  /// Forks, and returns in the child. The parent only waits, and exits with the child's code.
  /// Call before any thread starts. Without the rights, it fails and changes nothing.
  static Result<Sandbox> enter(Network network = Network::own);

  /// A descriptor of the mount namespace that was left.
  [[nodiscard]] int host_mounts() const { return host_mounts_.get(); }

 private:
  explicit Sandbox(Fd host_mounts) : host_mounts_(std::move(host_mounts)) {}

  Fd host_mounts_;
};

}  // namespace perdure::lab
