#pragma once

#include <map>
#include <set>

#include "io/loop.h"
#include "io/network.h"
#include "sim/chance.h"
#include "sim/clock.h"

namespace perdure::sim {

class Network;

/// The wires between machines, which are known by their host names.
///
/// As with TCP, a link loses and reorders nothing. What cannot get through is tried again, less and
/// less often. A machine without power answers nothing, and once it is back it resets old links.
class Fabric {
 public:
  Fabric(Clock& clock, Chance& chance) : clock_(clock), chance_(chance) {}

  void set_latency(Latency latency) { latency_ = latency; }
  /// Adds to the latency from one host to another, until `heal`.
  void delay(const std::string& from, const std::string& to, Duration extra);
  /// Stops what one host sends to another, and not the reverse, until `heal`.
  void cut(const std::string& from, const std::string& to) { cuts_.emplace(from, to); }
  /// The same, but the sender is told at once, as by a firewall that rejects.
  void refuse(const std::string& from, const std::string& to) { refusals_.emplace(from, to); }
  /// What a host's link to the others carries each way, in bytes a second, until `heal`. Its
  /// connections share that evenly. 0 is no limit.
  void limit(const std::string& host, std::uint64_t sends, std::uint64_t receives);
  /// Stops only the messages that would fill a packet, and so all behind them on their links.
  void narrow(const std::string& from, const std::string& to) { narrows_.emplace(from, to); }
  void isolate(const std::string& host) { isolated_.insert(host); }
  void heal();
  void set_power(const std::string& host, bool on);
  /// Until then, what is sent to that host waits in its queues, and is not acknowledged.
  void stall(const std::string& host, Instant until) { stalls_[host] = until; }

  [[nodiscard]] std::uint64_t bytes_sent() const { return bytes_sent_; }
  [[nodiscard]] std::uint64_t messages_sent() const { return messages_sent_; }
  [[nodiscard]] std::uint64_t dials() const { return dials_; }

  /// A packet is all that a link is given at one instant, however large. Real links gather a turn's
  /// messages in the same way.
  struct Traffic {
    std::uint64_t packets = 0;
    std::uint64_t bytes = 0;
  };
  [[nodiscard]] Traffic between_hosts() const { return between_hosts_; }
  [[nodiscard]] Traffic within_hosts() const { return within_hosts_; }

 private:
  friend class Network;
  class Link;
  class Port;
  struct End;
  using Route = std::pair<std::string, std::string>;

  /// One direction of a host's link.
  struct Wire {
    std::uint64_t bytes_per_second = 0;
    Instant free_at;
  };

  [[nodiscard]] bool is_limited(const Route& route) const;
  /// Queues that many bytes on the route's wires, and gives how long they take to cross.
  [[nodiscard]] Duration occupy(const Route& route, std::size_t bytes);
  [[nodiscard]] bool is_open(const Route& route) const;
  [[nodiscard]] Duration draw_latency(const Route& route);

  Clock& clock_;
  Chance& chance_;
  Latency latency_{100us, 1ms};
  std::map<Route, Duration> delays_;
  std::map<std::string, Wire> sending_;
  std::map<std::string, Wire> receiving_;
  std::set<Route> cuts_;
  std::set<Route> refusals_;
  std::set<Route> narrows_;
  std::set<std::string> isolated_;
  std::set<std::string> unpowered_;
  std::map<std::string, Instant> stalls_;
  std::map<io::Address, Port*> ports_;
  std::uint16_t next_free_port_ = 32768;
  std::uint64_t bytes_sent_ = 0;
  std::uint64_t messages_sent_ = 0;
  std::uint64_t dials_ = 0;
  Traffic between_hosts_;
  Traffic within_hosts_;
};

/// One program's way onto the fabric. It must outlive its links and ports.
class Network final : public io::Network {
 public:
  Network(Fabric& fabric, io::Loop& loop, std::string host)
      : fabric_(fabric), loop_(loop), host_(std::move(host)) {}

  [[nodiscard]] std::unique_ptr<io::Link> dial(const io::Address& to,
                                               std::string_view service) override;
  /// The port is on this program's host, whichever host `at` names.
  [[nodiscard]] Result<std::unique_ptr<io::Port>> listen(const io::Address& at) override;

 private:
  Fabric& fabric_;
  io::Loop& loop_;
  std::string host_;
};

}  // namespace perdure::sim
