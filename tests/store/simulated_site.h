#pragma once

#include <deque>
#include <list>

#include "coordinator/survey.h"
#include "io/timer.h"
#include "sim/machine.h"
#include "store/open.h"
#include "tests/store/history.h"
#include "tests/store/whole_log_owner.h"

namespace perdure::store::testing {

class SimulatedSite;

/// The bytes that the tests give the blob `id`, whose low half is their size.
std::string content_of(BlobId id);

inline constexpr std::string_view secret_text = "open sesame";
inline constexpr BlobId secret_blob{UINT64_MAX, 3000};

/// A store with an Owner that reports all that it is told to the site's histories.
class TestNode final : public WholeLogOwner {
 public:
  TestNode(sim::Machine& machine, SimulatedSite& site, std::size_t number);
  ~TestNode() override;

  /// Why the store did not open, if it did not.
  [[nodiscard]] const std::optional<Error>& refusal() const { return refusal_; }
  [[nodiscard]] Store& store() { return *store_; }
  [[nodiscard]] bool owns(ShardId shard) const { return tenures_.contains(shard); }
  [[nodiscard]] bool all_committed(ShardId shard) const;

  /// Without `patience`, it is not hurried at all.
  void append(ShardId shard, std::size_t bytes = 20, std::vector<BlobId> blobs = {},
              std::optional<Duration> patience = 0ms);
  /// Puts the blob, and then appends a record that names it.
  void append_blob(ShardId shard, BlobId id, PutHints hints = {.may_exist = true});
  /// Puts a blob and appends a record that both hold `secret_text`, once in the site's life. Like a
  /// purge, any owner that has the record asks for an erasure when it trims.
  void append_secret(ShardId shard);
  /// Keeps only the last `records`.
  void trim(ShardId shard, std::size_t records);
  /// Forgets the record that is `back` before the last.
  void forget(ShardId shard, std::size_t back);
  void confirm(ShardId shard);

  void on_owned(ShardId shard, Ballot ballot, std::vector<Record> log) override;
  void on_committed(ShardId shard, LogIndex through) override;
  void on_lost(ShardId shard) override;
  void on_succession_likely(ShardId, bool is_likely) override { successions.push_back(is_likely); }
  void on_quiesce(Task done) override;
  void on_hand_over(ShardId shard, Task done) override;
  [[nodiscard]] bool delays_hand_over(ShardId) const override { return asks_heirs; }
  void on_hand_over_given_up(ShardId) override { ++moves_given_up; }
  void on_asked_to_inherit(ShardId shard, const HeirQuestion& question) override;
  void on_inheritance_off(ShardId) override { ++inheritances_off; }
  [[nodiscard]] bool is_recovering() const override { return recovering; }

  /// Each `on_succession_likely` so far.
  std::vector<bool> successions;
  /// How long each hurried record took to commit.
  std::vector<Duration> commit_times;
  /// At the last `on_owned`.
  std::size_t records_handed = 0;
  /// Of records that were read for an `on_owned`.
  std::size_t most_bytes_in_a_turn = 0;
  int confirmations = 0;
  int losses = 0;
  /// It hands a shard over only to a heir that answers "ready".
  bool asks_heirs = false;
  /// What it answers once it has the whole log, if anything.
  std::optional<std::string> heirs_answer = "ready";
  int moves_given_up = 0;
  int inheritances_off = 0;
  bool recovering = false;
  Task finish_quiescing;

 private:
  struct Tenure {
    Ballot ballot;
    std::deque<LogIndex> untrimmed;
    std::optional<LogIndex> secret;
    bool has_asked_erasure = false;
    std::deque<Record> uncommitted;
    std::map<LogIndex, Instant> hurried;
    std::map<std::uint64_t, Hold> puts;
    /// Runs once the last record before a hand-over is committed.
    Task part;
  };

  void on_read(std::string_view payload) override;
  void check_blobs(ShardId shard, const Record& record);

  SimulatedSite& site_;
  std::size_t number_;
  std::unique_ptr<io::Port> port_;
  std::unique_ptr<Store> store_;
  std::optional<Error> refusal_;
  std::map<ShardId, Tenure> tenures_;
  HeirQuestion answered_;
  std::uint64_t puts_made_ = 0;
  std::size_t bytes_in_turn_ = 0;
  io::Deferred turn_end_;
};

/// Nodes under the simulator. `create_shards` puts shard S on nodes S, S + 1 and so on,
/// counted round.
class SimulatedSite {
 public:
  struct Shape {
    std::size_t nodes = 4;
    std::size_t shards = 1;
    std::uint64_t log_file_bytes = 16 << 10;
    Duration log_scrub_every = 10s;
    /// By shard, in place of the rule above.
    std::vector<ShardConfig> placement;
    /// In files of the log.
    std::uint64_t reserve = 4;
    std::uint64_t rewrite_bytes_max = Options{}.rewrite_bytes_max;
    /// Node N is in rack N modulo this. With 0, no node knows its rack.
    std::size_t racks = 0;
  };

  /// Starts the nodes.
  SimulatedSite(std::uint64_t seed, Shape shape);

  [[nodiscard]] const Shape& shape() const { return shape_; }
  [[nodiscard]] Options options_of(std::size_t node) const;
  /// Where the nodes that start from now on, and all that run, look for `node`.
  void move_node(std::size_t node, const std::string& host);
  [[nodiscard]] ShardConfig config_of(ShardId shard) const;
  [[nodiscard]] sim::Machine& machine(std::size_t node) { return *machines_.at(node); }
  [[nodiscard]] TestNode& node(std::size_t node);
  [[nodiscard]] History& history(ShardId shard);

  void start(std::size_t node);
  void start_stopped_nodes();
  /// Sends a request from a machine of its own. The reply is filled in when it comes.
  const std::optional<AdminReply>& ask(std::size_t node, const AdminRequest& request);
  /// Creates every shard, and returns whether each was soon owned and proven everywhere.
  [[nodiscard]] bool create_shards();

  /// The running node that believes it owns the shard, or of several the first.
  [[nodiscard]] std::optional<std::size_t> owner_of(ShardId shard);
  /// What the running nodes would tell a coordinator.
  [[nodiscard]] coordinator::Survey survey();
  /// Whether the node runs, and has a proven replica of each of its shards and no other.
  [[nodiscard]] bool is_proven(std::size_t node);
  /// Whether every node is proven, and every shard has an owner with nothing uncommitted.
  [[nodiscard]] bool is_settled();

  /// The files that hold `secret_text`, as "NODE/NAME", whether or not that is synced.
  [[nodiscard]] std::vector<std::string> files_with_secret();

  void run_for(Duration duration) { world.clock.run_for(duration); }
  /// Looks at `done` after each `step` of simulated time.
  [[nodiscard]] bool run_until(const std::function<bool()>& done, Duration limit = 20s,
                               Duration step = 1ms);

  sim::World world;
  std::vector<std::string> violations;
  std::uint64_t records_made = 0;
  /// For the nodes that start from now on.
  MayJoin may_join;
  std::set<std::size_t> hot_copies;
  std::set<std::size_t> old_copies;
  /// Otherwise they are mostly spaces, so their sectors repeat.
  bool has_noisy_records = false;
  bool owners_read_blobs = true;
  /// Blobs that the test has damaged on some disk, which may therefore fail to be read there.
  std::set<std::pair<std::size_t, BlobId>> rotten;

 private:
  struct Exchange {
    std::unique_ptr<io::Link> link;
    std::optional<AdminReply> reply;
  };

  [[nodiscard]] bool is_proven(std::size_t node, const coordinator::Survey& survey);

  Shape shape_;
  std::map<std::size_t, std::string> hosts_;
  std::map<ShardId, History> histories_;
  std::vector<TestNode*> nodes_;
  std::vector<std::unique_ptr<sim::Machine>> machines_;
  sim::Latency operator_latency_;
  sim::Loop operator_loop_{world.clock, world.chance, operator_latency_};
  sim::Network operator_network_{world.fabric, operator_loop_, "operator"};
  std::list<Exchange> exchanges_;
};

}  // namespace perdure::store::testing
