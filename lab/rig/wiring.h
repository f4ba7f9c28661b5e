#pragma once

#include <functional>
#include <memory>

#include "lab/rig/rig.h"
#include "lab/rig/sandbox.h"

namespace perdure::lab {

/// The network between the machines. The lab itself reaches all that are plugged in.
class Wiring {
 public:
  virtual ~Wiring() = default;

  [[nodiscard]] virtual std::string host(int machine) const = 0;
  /// Gives the machine a network stack with no memory of its last one. Several threads may call
  /// this at once, for different machines.
  virtual Result<> plug(int machine) = 0;
  /// Afterwards, packets to and from the victims vanish.
  virtual Result<> unplug(const Victims& victims) = 0;
  /// As Rig::isolate.
  virtual Result<> isolate(const std::vector<Victims>& islands) = 0;
  /// Replaces the last call for that machine, and must be repeated after `plug`. Several threads
  /// may call it at once, for different machines.
  virtual Result<> degrade(int machine, const LinkQuality& quality) = 0;
  /// Runs `work` so that the children it starts belong to the machine's network.
  virtual Result<> inside(int machine, const std::function<Result<>()>& work) = 0;
};

/// Linux's limit on the ports of a bridge.
constexpr int host_machines_max = 1023;

/// A network namespace for each machine, joined by a bridge inside the sandbox. Unless `carriers`
/// is 0, so many threads carry the packets to and from it (carriers.h).
Result<std::unique_ptr<Wiring>> make_bridge_wiring(const Sandbox& sandbox, int machines,
                                                   int carriers);

/// A loopback address for each machine. It needs no rights, and cannot unplug, isolate or degrade.
std::unique_ptr<Wiring> make_loopback_wiring();

/// A real network, with an IPv4 address for each machine. This host is that of machine `self`, and
/// can work only its own end, for all its machines at once: nftables drops what passes between it
/// and the others.
std::unique_ptr<Wiring> make_peer_wiring(std::vector<std::string> hosts, int self);

}  // namespace perdure::lab
