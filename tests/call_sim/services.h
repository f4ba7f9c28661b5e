#pragma once

#include "kit/server.h"
#include "names/replica/replica.h"
#include "sim/machine.h"
#include "tests/call_sim/record.h"

namespace perdure::testing {
struct ControlData;
}

namespace perdure::call_sim {

inline constexpr std::size_t replica_count = 3;

std::vector<io::Address> replica_addresses();

/// A machine for one replica of the name service.
class NamesHost {
 public:
  NamesHost(sim::World& world, std::size_t number, testing::ControlData& control);

  void start();
  void wipe() {
    machine.cut_power();
    cache_.clear();
  }
  /// What it has saved of a name, which may be nothing.
  [[nodiscard]] names::Entry saved(const std::string& name) const;
  /// Whether it would still know, after a crash, that a volume has got beyond these rows.
  [[nodiscard]] bool remembers_beyond(const std::vector<kit::AuditRow>& rows) const;

  sim::Machine machine;

 private:
  testing::ControlData& control_;
  std::vector<names::Entry> cache_;
};

struct Habits {
  /// It puts calls off and holds replies back, as a storage server does.
  bool hesitates = false;
  /// A batch there takes no simulated time, so a slow disk shows only without this.
  bool batches_on_loop = false;
  /// The nodes that its beacon may signal to.
  std::vector<io::Address> nodes{{"node-0", 1}};
  /// 0 gives it another at each start.
  std::uint16_t port = 1;
  /// A start waits for as long as this is set.
  bool lacks_shard = false;
  /// It only says so.
  bool is_replicated = false;
};

/// A machine for one server.
class ServerHost {
 public:
  ServerHost(sim::World& world, std::size_t number, std::string name, Record& record);

  void start();
  /// Unlike the machine's own two, it lets the dying server write nothing more.
  void crash(bool power_cut);
  /// Both must be down.
  void swap_disks(ServerHost& other);
  /// Why the server has stopped, or did not start.
  [[nodiscard]] const std::optional<Error>& failure() const { return failure_; }

  // These need the server to be stopped.

  /// What a start would find.
  [[nodiscard]] std::vector<kit::AuditRow> audit();
  /// Copies the rows of each volume that the record lacks.
  void save_volumes(bool destroyed);
  /// `known` is the name service's entry.
  void rebind(sim::World& world, testing::ControlData& control, names::Entry known);

  sim::Machine machine;
  /// Two hosts may swap these, along with their disks.
  std::string name;
  Habits habits;

 private:
  Record& record_;
  Path folder_;
  Hold sqlite_;
  std::optional<Error> failure_;
};

}  // namespace perdure::call_sim
