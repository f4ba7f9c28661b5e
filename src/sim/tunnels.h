#pragma once

#include "io/tunnels.h"

namespace perdure::sim {

/// Simulated links have no encryption, so a tunnel carries the service's name and then messages.
class Tunnels : public io::Tunnels {
 public:
  explicit Tunnels(io::Network& network) : network_(network) {}

  [[nodiscard]] std::unique_ptr<io::Link> dial(std::unique_ptr<io::Link> tunnel,
                                               std::string_view service) override;
  Hold carry(std::unique_ptr<io::Link> tunnel, const io::Address& to, Task on_end) override;

 private:
  io::Network& network_;
};

}  // namespace perdure::sim
