#pragma once

#include <deque>

#include "io/multiplexer.h"
#include "kit/core/outlet.h"
#include "names/registrar.h"
#include "tests/site_sim/model/network.h"

namespace perdure::site_sim {

/// The production front, outlet, position log and registrar. A batch runs nothing, but costs its
/// calls, and a sync if any is a write.
class Server {
 public:
  struct Surroundings {
    std::vector<io::Address> names;
    std::vector<io::Address> nodes;
    std::shared_ptr<const volumes::Layout> layout;
    std::uint16_t trunk_port = 0;
  };

  /// `earlier` is its entry from before the restart.
  Server(Loop& loop, io::Network& network, const names::Entry& earlier, const io::Address& address,
         Surroundings site);

  std::uint64_t messages_with_calls = 0;
  std::uint64_t probes = 0;
  Instant admitted_at;

 private:
  void run_batch_soon();
  void run_batch();

  Loop& loop_;
  std::unique_ptr<io::Port> port_;
  kit::Lineage lineage_;
  kit::Front front_;
  volumes::PositionLog log_;
  kit::Outlet outlet_{loop_, front_, lineage_, &log_, nullptr};
  std::unique_ptr<names::Registrar> registrar_;
  std::uint64_t synced_ = lineage_.current().commit();
  bool is_busy_ = false;
};

/// The process that runs one machine's servers, on one loop and behind one trunk to each peer.
class ServerHost {
 public:
  /// Its servers get the ports after `address`.
  ServerHost(Loop& loop, Network& network, const io::Address& address, Server::Surroundings site)
      : loop_(loop),
        network_(io::accept_trunks(loop, network)),
        port_(network_->listen(address).value()),
        site_(std::move(site)) {
    site_.trunk_port = address.port;
  }

  /// The server runs once its copy has caught up with the log, and has been opened.
  void start(const names::Entry& earlier);
  [[nodiscard]] const std::deque<Server>& servers() const { return servers_; }

 private:
  Loop& loop_;
  std::unique_ptr<io::Network> network_;
  std::unique_ptr<io::Port> port_;
  io::Multiplexer multiplexer_{loop_, *network_};
  Server::Surroundings site_;
  std::deque<Server> servers_;
};

}  // namespace perdure::site_sim
