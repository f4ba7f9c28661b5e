#pragma once

#include <deque>
#include <map>

#include "coordinator/coordinator.h"
#include "lab/scenario/layout.h"
#include "sim/disk.h"
#include "site/site.h"
#include "tests/control/memory_store.h"
#include "tests/site_sim/model/node.h"
#include "tests/site_sim/model/server.h"

namespace perdure::site_sim {

/// What outlasts a loss of power: site.toml, the nodes' disks, the tables of names, and etcd's
/// data.
struct ExitCleanup {
  /// Of a site that is laid out as the lab would, and whose servers have each run once.
  ExitCleanup(const lab::Plan& plan, const Fleet& fleet);

  sim::Chance chance;
  lab::Layout layout;
  site::Site site;
  std::shared_ptr<const volumes::Layout> volume_layout;
  std::map<std::uint64_t, sim::Disk> disks;
  std::map<std::string, names::Entry> table;
  testing::ControlData control;
};

/// A site's hosts and parts, from one start until the power goes.
class Floor {
 public:
  /// One OS process. Its program is null until it has started. With a fleet, a machine's first
  /// server stands for its server host.
  struct Part {
    Part(Floor& floor, const site::Part& described, Host& host)
        : described(described),
          loop(host, floor.cleanup_.chance),
          network(floor.directory_, loop) {}

    const site::Part& described;
    Loop loop;
    Network network;
    std::shared_ptr<void> program;
    Node* node = nullptr;
    ServerHost* servers = nullptr;
  };

  /// Launches every part, with cold caches. With no fleet, no names start, and servers only log
  /// their first start.
  Floor(ExitCleanup& remains, const Hardware& hardware, Fleet* fleet);
  ~Floor();

  /// Returns how many processes went down.
  int cut_power(const std::string& rack);

  sim::Clock clock;
  std::deque<Host> hosts;
  std::size_t first_starts = 0;

 private:
  void launch(Part& part);
  void start(Part& part);
  void start_servers(Part& part);
  [[nodiscard]] names::Cached cached() const;

  ExitCleanup& cleanup_;
  Fleet* fleet_;
  Directory directory_;
  /// Of site.toml.
  Duration reading_{};

 public:
  std::deque<Part> parts;
};

}  // namespace perdure::site_sim
