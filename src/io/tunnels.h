#pragma once

#include <memory>
#include <string_view>

#include "io/network.h"

namespace perdure::io {

/// Links that run inside other links, so that a third machine can join two that have no path
/// between them. The ends authenticate and encrypt as on any link: the third only copies bytes.
/// It must outlive its links and Holds.
class Tunnels {
 public:
  virtual ~Tunnels() = default;

  /// A link to `service`, at wherever the other end of `tunnel` carries it. That is not started.
  [[nodiscard]] virtual std::unique_ptr<Link> dial(std::unique_ptr<Link> tunnel,
                                                   std::string_view service) = 0;
  /// The other end: it connects to `to`, and copies both ways until either side ends. Then it calls
  /// `on_end`, never from inside this call, which may drop the Hold. It takes over the events of
  /// `tunnel`, and may be called from inside one if that then touches no capture.
  virtual Hold carry(std::unique_ptr<Link> tunnel, const Address& to, Task on_end) = 0;
};

}  // namespace perdure::io
