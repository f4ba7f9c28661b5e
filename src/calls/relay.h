#pragma once

#include <list>
#include <memory>
#include <string_view>

#include "io/tunnels.h"
#include "names/subscriber.h"

namespace perdure::calls {

inline constexpr std::string_view relay_service = "calls.relay/1";

/// Carries other nodes' links to servers (relay.proto). It can read and change nothing in them, so
/// it keeps no promise of the call protocol: to both ends it is only a slower network.
class Relay {
 public:
  static constexpr std::size_t links_max = 4096;

  Relay(io::Port& port, io::Tunnels& tunnels, const names::Subscriber& table);

  [[nodiscard]] std::size_t links() const { return links_.size(); }

 private:
  struct Carried {
    /// Until its request has come.
    std::unique_ptr<io::Link> link;
    Hold carrying;
  };
  using Place = std::list<Carried>::iterator;

  void accept(std::unique_ptr<io::Link> link);
  void on_request(Place place, std::string_view bytes);

  io::Tunnels& tunnels_;
  const names::Subscriber& table_;
  std::list<Carried> links_;
  Hold serving_;
};

}  // namespace perdure::calls
