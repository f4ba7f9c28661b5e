#pragma once

#include <array>
#include <deque>
#include <optional>
#include <set>

#include "hosting/hosting.h"
#include "kit/copies/copy.h"
#include "tests/base/scratch_folder.h"
#include "tests/hosting/model_server.h"

/// The real store, hosting and copies under the simulator. The copies are real files, which keep
/// what was flushed through a power cut; tests/copies tears those.
namespace perdure::hosting::testing {

inline constexpr std::size_t node_count = 6;
inline constexpr std::size_t volume_count = 2;
/// Small, so that a few seconds bring trims and seedings.
inline constexpr Limits limits{.summary_period = 500ms,
                               .summary_bytes = 64 << 10,
                               .patient_bytes = 128 << 10,
                               .patience = 2s,
                               .untrimmed_bytes_max = 1 << 20,
                               .fair_share_bytes = 64 << 10,
                               .spool_bytes = 256 << 10,
                               .successors_spool_bytes = 64 << 10,
                               .prompt_shards = 0};

/// The volumes have shard 1, at first on nodes 1 to 4, with any spares on 0 and 5. The processes'
/// shard 0 is never created.
class Site {
 public:
  explicit Site(std::uint64_t seed, Defect defect = Defect::none, bool has_spares = false);
  ~Site();

  void start_node(std::size_t node);
  /// Ends every fault, and starts the nodes that are stopped.
  void mend();
  /// From now on, the nodes pass their signals on to each other and to that further node.
  void spread_signals(const io::Address& listener);
  void run_for(Duration duration) { world.clock.run_for(duration); }
  [[nodiscard]] bool await(const std::function<bool()>& condition, Duration patience = 60s);
  /// From every volume.
  [[nodiscard]] bool await_replies(std::uint64_t more = 5);
  /// Until the owner counts every member's copies as whole.
  [[nodiscard]] bool await_copies();
  /// For every volume's writes from now on.
  void set_writes(std::uint64_t percent, std::size_t bytes_max = 100);

  /// But for the backup, these cut the node's power first.
  void wipe(std::size_t node);
  void lose_copies(std::size_t node);
  /// Puts a link to itself in the copy's place.
  void block_copy(std::size_t node, std::size_t volume);
  void rot_copy(std::size_t node, std::size_t volume);
  void back_up_copies(std::size_t node);
  void restore_copies(std::size_t node);

  /// Each waits for its answer.
  volumes::Reply ask(volumes::Request::Kind kind, std::size_t volume, bool is_stopped = false);
  volumes::Reply ask(const volumes::Request& request, std::size_t volume);
  [[nodiscard]] volumes::VolumeStatus describe(std::size_t volume);
  /// These only ask a node to begin.
  void hand_over(std::size_t heir);
  void replace_member(std::uint64_t leaver, std::uint64_t newcomer);
  void append(std::string_view record);
  void accept_loss(std::uint64_t survivor);

  /// The running one with the highest ballot.
  [[nodiscard]] std::optional<std::size_t> owner() const;
  [[nodiscard]] store::ShardStatus status() const;
  [[nodiscard]] bool is_member(std::uint64_t node) const;
  /// Of the records in the owner's log, without their blobs.
  [[nodiscard]] std::size_t log_bytes() const;
  /// The last Record.rested_ballot there.
  [[nodiscard]] std::optional<std::uint64_t> last_rest() const;
  [[nodiscard]] Path folder_of(std::size_t node, std::size_t volume) const;
  /// Null unless the node runs one.
  [[nodiscard]] ModelServer* server_on(std::size_t node, std::size_t volume) const;
  void crash_server(std::size_t node, std::size_t volume) const;

  /// Notes what each copy's disk has now.
  void look_at_copies();
  /// How many of those had a record that has not been committed.
  [[nodiscard]] std::size_t uncommitted_copies() const;
  [[nodiscard]] std::uint64_t wrong_replies() const;

  sim::World world;
  std::deque<sim::Machine> nodes;
  std::array<Clients, volume_count> clients;
  std::size_t launches = 0;
  /// What the nodes have said of each server, but for denials.
  std::map<std::string, std::vector<names::Signal::Word>> signals;
  /// While it is set, every server fails as it starts; or those on that node do.
  bool starts_fail = false;
  std::optional<std::size_t> starts_fail_on;
  /// A server that is launched while it is set never greets its node.
  bool starts_hang = false;
  /// A link for blobs that is dialled while it is set carries nothing, as on a crowded site.
  bool are_blobs_stuck = false;
  /// The same, for the links to and from these.
  std::set<std::string> hosts_with_stuck_blobs;
  /// While it is set, no node's server host has started.
  bool are_hosts_late = false;
  /// By host: so long a server takes to open its copy there. Such a node is never ready as an heir.
  std::map<std::string, Duration> slow_starts;
  /// As the nodes' tables of names would say.
  bool is_a_server_missed = false;

 private:
  class NodeProgram;

  [[nodiscard]] Path folder_of(std::size_t node) const;
  void administer(const std::vector<std::uint64_t>& receivers, const store::AdminRequest& request);

  perdure::testing::ScratchFolder scratch_;
  sim::Machine console_{world, "console"};
  /// Each lasts while its node runs.
  std::array<NodeProgram*, node_count> programs_{};
  std::optional<io::Address> listener_;
  std::vector<std::pair<std::size_t, Stamp>> seen_on_disks_;
};

}  // namespace perdure::hosting::testing
