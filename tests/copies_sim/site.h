#pragma once

#include <array>
#include <deque>
#include <optional>
#include <set>
#include <string>

#include "calls/client.h"
#include "names/names.pb.h"
#include "sim/machine.h"
#include "tests/base/scratch_folder.h"
#include "tests/control/memory_store.h"

/// The real store, volume shard, call clients, name replicas and a ledger, under the simulator.
/// Only the processes are a model: each shard's owner opens accounts, one at a time.
namespace perdure::copies_sim {

inline constexpr std::size_t node_count = 5;
inline constexpr std::size_t shard_count = 2;

/// What the processes share with the test. No fault touches it.
struct Load {
  /// The shards below this number open accounts.
  std::size_t shards = shard_count;
  /// The accounts whose opening a log has committed, so that anyone may have been told.
  std::set<std::string> exposed;
};

/// What became of the ledger's latest start.
struct Fate {
  bool is_admitted = false;
  std::string waits_for;
  std::optional<Error> failure;
};

class Site {
 public:
  /// Unless the ledger `logs_positions`, only the name replicas check it. Shard N is on all nodes
  /// but node 4 - N, and its home is node N. The volume shard is on all but node 0, and its home is
  /// node 2.
  explicit Site(std::uint64_t seed, bool logs_positions = true);
  ~Site();

  void start_node(std::size_t number);
  void start_names(std::size_t number);
  void start_ledger();
  void stop_ledger();
  /// Starts a copy of the ledger's disk on another machine. The original runs on, and is cut off
  /// from the name service, so that nothing tells it to stop.
  void start_twin();
  /// The same, after an operator has bound the name to the copy, or to an empty folder.
  void start_rebound_twin(bool is_empty);
  /// An operator retires the ledger, after interrupting any earlier try.
  void start_retirement();
  /// Asks the node, which must own the shard, to give it these members.
  void propose(std::size_t node, std::size_t shard, const std::vector<std::uint64_t>& members);
  /// Ends every fault, and starts the nodes and name replicas that are stopped.
  void mend();
  /// Stops the ledger, and gives the accounts that its disk has.
  [[nodiscard]] std::set<std::string> read_accounts();
  [[nodiscard]] std::set<std::string> read_twin_accounts();
  [[nodiscard]] bool await_exposed(std::size_t more);
  [[nodiscard]] bool await_verdict(Duration patience = 30s);

  sim::World world;
  std::deque<sim::Machine> nodes;
  std::deque<sim::Machine> names;
  /// Each lasts while its node runs.
  std::array<calls::Client*, node_count> clients{};
  sim::Machine ledger{world, "ledger"};
  sim::Machine twin{world, "twin"};
  sim::Machine console{world, "console"};
  /// The ledger's, when its retirement was reported.
  std::optional<sim::Disk::Image> disk_at_retirement;
  Load load;
  Fate fate;
  Fate twin_fate;

 private:
  void create_shards();
  void cut_ledger_from_names();

  bool logs_positions_;
  testing::ControlData control_;
  std::deque<std::vector<names::Entry>> caches_;
  testing::ScratchFolder folder_;
  Hold sqlite_;
  testing::ScratchFolder twin_folder_;
  Hold twin_sqlite_;
};

}  // namespace perdure::copies_sim
