#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "sim/machine.h"
#include "store/store.h"
#include "volumes/position_log.h"
#include "volumes/retirement.h"

/// The real store and both ends of "volumes/2", under the simulator. The servers are a model: each
/// reads and writes at random, and shows what it has as soon as its PositionLog allows.
namespace perdure::volumes::testing {

inline constexpr std::size_t node_count = 6;

/// A server's data. All of it is synced.
struct Folder {
  /// Where each incarnation has got to.
  std::vector<names::Position> lineage;
  std::vector<std::uint64_t> writes;
  /// As in Start.
  std::uint64_t confirmed = 0;
};

/// A machine for a server, and what became of its latest start.
struct Host {
  Host(sim::World& world, std::string name) : machine(world, std::move(name)) {}

  sim::Machine machine;
  Folder folder;
  bool has_started = false;
  std::string waits_for;
  std::optional<std::string> refusal;
  std::uint64_t replies = 0;
  /// As in Layout.
  std::map<NodeId, io::Address> last_members;
};

/// What clients have been told, by any server.
struct Clients {
  std::vector<std::uint64_t> shown;
  /// Replies that lacked a write which had been shown before they were asked for, or that showed
  /// another history.
  std::uint64_t wrong_replies = 0;
  /// Reads that were asked for after a retirement was reported, and answered.
  std::uint64_t retired_replies = 0;
  bool is_retired = false;
  std::uint64_t write_percent = 50;
};

/// What a model server may be made to get wrong.
enum class Defect { none, reads_without_a_lease, replies_before_the_commit };

/// The volume has shard 1, on nodes 1 to 4. The processes' shard 0 is never created.
class Site {
 public:
  explicit Site(std::uint64_t seed, Defect defect = Defect::none);
  ~Site();

  void start_node(std::size_t number);
  void start_server(Host& host);
  void start_retirement();
  /// The owner's answer to a PROBE.
  [[nodiscard]] Reply probe();
  /// Has the owner replace one member with another, and waits for that.
  [[nodiscard]] bool replace_member(std::uint64_t leaver, std::uint64_t newcomer);
  /// Ends every fault, and starts the nodes that are stopped.
  void mend();
  [[nodiscard]] bool await_replies(const Host& host, std::uint64_t more, Duration patience = 30s);
  [[nodiscard]] bool await_verdict(const Host& host);
  [[nodiscard]] std::optional<std::size_t> owner() const;
  /// How many records the owner's log has.
  [[nodiscard]] std::size_t log_length() const;

  sim::World world;
  std::deque<sim::Machine> nodes;
  Host original{world, "original"};
  Host twin{world, "twin"};
  sim::Machine console{world, "console"};
  Clients clients;

 private:
  Defect defect_;
  std::shared_ptr<const Layout> layout_;
  /// Each lasts while its node runs.
  std::map<std::size_t, store::Store*> stores_;
};

}  // namespace perdure::volumes::testing
