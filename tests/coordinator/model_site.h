#pragma once

// The Steward over a model of its nodes, whose waits follow from what it has them run.
#include <gmock/gmock.h>

#include <cmath>
#include <span>

#include "coordinator/steward.h"

namespace perdure::coordinator {

inline constexpr std::uint64_t gib = 1 << 30;
/// What restoring and replaying a shard adds to the backlog of the host that takes it.
inline constexpr double move_s = 0.1;
/// With more backlog, an heir never catches up, and the move is given up.
inline constexpr double heirs_backlog_max_s = 1.5;
/// A call waits this long for a host that is idle, and ever longer as the host fills.
inline constexpr double idle_wait_s = 0.0045;
inline constexpr double queueing_load_max = 0.95;
/// Programs have few calls out at a time, so with more backlog only their checkpoints wait longer.
inline constexpr double call_backlog_max_s = 1;

inline store::Resources resources(double memory_gib, double cores) {
  store::Resources made;
  made.set_memory_bytes(static_cast<std::uint64_t>(memory_gib * gib));
  made.set_millicores(static_cast<std::uint32_t>(1000 * cores));
  return made;
}

/// What a node's figures follow from, beside its shards.
struct Machine {
  /// Its shards' uses are this many times what they would be elsewhere.
  double slowness = 1;
  /// What other tenants, the kernel and its replicas take.
  double other_cores = 0;
  Duration loop_delay = 100us;
  /// 0 if it is not reported. Each replica takes 1 GiB.
  std::uint64_t disk_gib = 0;
  bool is_troubled = false;
  /// The part of the time that it wants which a hypervisor takes.
  double stolen = 0;
  bool is_starting = false;
  /// The work that it has had no cores for, in seconds of its own time.
  double backlog_s = 0;
  /// Its waits in this second are this many times what its load explains.
  double luck = 1;
  /// A host that shares its cores' caches or threads is slower, and no counter shows it.
  double hidden_slowness = 1;
  Duration disk_delay{};
  Duration link_delay{};
  bool is_recovering = false;
  bool gives_moves_up = false;
};

class Balancing : public ::testing::Test {
 protected:
  void make_site(std::size_t nodes, std::size_t rack_count, bool has_servers = false) {
    racks = rack_count;
    while (places.size() < nodes) add_node();
    shard_count = shards_per_node * nodes;
    for (const store::ShardConfig& config :
         place_shards(places, shard_count, has_servers ? nodes : 0)) {
      *shards.emplace_back().mutable_config() = config;
      shards.back().set_ballot(1);
      owners.emplace_back(config.members(0));
    }
  }

  void add_node(const store::Resources& size = resources(8, 2)) {
    const std::size_t node = places.size();
    places.push_back({NodeId{node}, std::to_string(node), std::to_string(rack_of(node)),
                      std::to_string(node / nodes_per_host)});
    sizes.push_back(size);
    machines.emplace_back();
  }

  void use(std::size_t shard, double memory_gib, double cores) {
    *shards.at(shard).mutable_use() = resources(memory_gib, cores);
  }

  /// One survey a second. Returns how many changes and hand-overs were asked for.
  int run(int seconds) {
    int requests = 0;
    for (; seconds > 0; --seconds) {
      pass_a_second();
      const auto advice =
          steward.advise(survey(), Terrain(places, retired), now += 1s, quarantined);
      quarantined = advice.quarantined;
      finish_moves();
      for (store::ShardStatus& shard : shards) {
        const std::uint64_t number = shard.config().shard();
        if (!shard.changing() || heirs_.contains(number) || builds_stall) continue;
        if (now >= built_at_[number]) finish_change(shard);
      }
      for (const auto& [node, request] : advice.requests) {
        on_request(request);
        for (const store::ShardConfig& wanted : request.propose()) change(wanted);
        for (const auto& wish : request.hand_over()) begin_move(wish.shard(), NodeId{wish.heir()});
        requests += request.propose_size() + request.hand_over_size();
      }
    }
    return requests;
  }

  /// Runs until it has asked for nothing for longer than it ever waits.
  void settle() {
    for (int minutes = 0; run(65) > 0; ++minutes) ASSERT_LT(minutes, 30) << "it never rests";
  }

  void lose(NodeId node) {
    away.insert(node);
    for (std::size_t shard = 0; shard < shards.size(); ++shard) {
      if (owners[shard] == node) hand_over(shard, NodeId{shards[shard].config().members(1)});
    }
  }

  /// As in a restart of the site, after which each of these has gone to its successor.
  void restart(const std::set<std::size_t>& displaced) {
    steward = Steward({});
    for (std::size_t shard = 0; shard < shards.size(); ++shard) {
      shards[shard].set_former_owner(owners[shard].value());
      shards[shard].set_ballot(shards[shard].ballot() + 1);
      if (displaced.contains(shard)) owners[shard] = NodeId{shards[shard].config().members(1)};
    }
  }

  void change_coordinator() {
    const Notes notes = steward.notes(now);
    steward = Steward({});
    // Another machine's clock.
    steward.recall(notes, survey(), now += 1000h);
  }

  void use_everywhere(double memory_gib, double cores) {
    for (std::size_t shard = 0; shard < shards.size(); ++shard) use(shard, memory_gib, cores);
  }

  [[nodiscard]] int replicas_on(std::size_t node) const {
    return static_cast<int>(std::ranges::count_if(shards, [&](const store::ShardStatus& shard) {
      return store::takes_part(shard.config(), NodeId{node});
    }));
  }

  [[nodiscard]] int builds_under_way() const {
    return static_cast<int>(std::ranges::count_if(shards, &store::ShardStatus::changing));
  }

  /// By node, the part of its host's cores that is wanted.
  [[nodiscard]] std::vector<double> loads() const {
    std::vector<double> cores = cores_used();
    for (std::size_t shard = 0; shard < shards.size() && replica_share > 0; ++shard) {
      for (const NodeId node : without(members_of(shards[shard].config()), owners[shard])) {
        cores[node.value()] += replica_share * shards[shard].use().millicores() / 1000;
      }
    }
    std::map<std::size_t, double> by_host;
    for (std::size_t node = 0; node < cores.size(); ++node) {
      const Machine& machine = machines[node];
      by_host[node / nodes_per_host] += machine.hidden_slowness *
                                        (machine.slowness * cores[node] + machine.other_cores) *
                                        1000 / std::max(1U, sizes[node].millicores()) /
                                        (1 - machine.stolen) / static_cast<double>(nodes_per_host);
    }
    for (std::size_t node = 0; node < cores.size(); ++node)
      cores[node] = by_host[node / nodes_per_host];
    return cores;
  }

  /// How long a call waits for that node's host, whose cores are wanted for this part of the time.
  [[nodiscard]] double wait_s(std::size_t node, double load) const {
    const Machine& machine = machines[node];
    const double backlog_s =
        keeps_backlogs ? machine.backlog_s : 2 * std::max(0.0, load - queueing_load_max);
    const double busy = backlog_s > 0 ? queueing_load_max : std::min(load, queueing_load_max);
    return machine.luck *
           (idle_wait_s * machine.hidden_slowness / (1 - machine.stolen) / (1 - busy) +
            std::min(backlog_s, call_backlog_max_s));
  }

  /// By node, over the shards that it owns.
  std::vector<double> total(auto of_shard) const {
    std::vector<double> sums(places.size());
    for (std::size_t shard = 0; shard < shards.size(); ++shard) {
      sums[owners[shard].value()] += of_shard(shards[shard].use());
    }
    return sums;
  }
  std::vector<double> owned() const {
    return total([](const store::Resources&) { return 1; });
  }
  std::vector<double> gib_used() const {
    return total([](const store::Resources& use) { return 1.0 * use.memory_bytes() / gib; });
  }
  std::vector<double> cores_used() const {
    return total([](const store::Resources& use) { return use.millicores() / 1000.0; });
  }

  std::size_t racks = 0;
  std::size_t nodes_per_host = 1;
  /// What a shard costs a follower, over what it costs its owner.
  double replica_share = 0;
  /// Whether a host that has lacked cores stays full until it has caught up.
  bool keeps_backlogs = false;
  std::vector<NodePlace> places;
  std::vector<store::Resources> sizes;
  std::vector<Machine> machines;
  std::size_t shard_count = 0;
  std::set<NodeId> away;
  std::set<NodeId> drained;
  std::set<NodeId> retired;
  /// Sees each request before it is carried out.
  std::function<void(const store::AdminRequest&)> on_request = [](const auto&) {};
  store::Quarantine quarantined;
  /// Changes with a newcomer stay unfinished.
  bool builds_stall = false;
  /// Otherwise they take this long, and a hand-over takes until the next survey but one.
  Duration build_time{};
  bool moves_take_time = false;
  int builds = 0;
  std::vector<store::ShardStatus> shards;
  std::vector<NodeId> owners;
  int pauses = 0;
  Steward steward{{}};
  Instant now = Instant{} + 1h;

 private:
  [[nodiscard]] std::size_t rack_of(std::size_t node) const {
    return node / nodes_per_host % racks;
  }

  [[nodiscard]] store::Delays delays_of(std::size_t node, double load) const {
    const Machine& machine = machines[node];
    const auto in_us = [](double seconds) { return std::lround(1e6 * std::max(seconds, 0.0)); };
    const double waited_s = wait_s(node, load);
    // Only a part of a backlog is ahead of the timers.
    const double late_s = std::min(waited_s, 0.3) / 10;
    store::Delays delays;
    delays.set_loop_us(machine.loop_delay / 1us + in_us(late_s));
    delays.set_job_us(in_us((waited_s - 8 * late_s) / 2));
    delays.set_write_us(machine.disk_delay / 1us);
    delays.set_link_us(machine.link_delay / 1us);
    delays.set_checkpoint_us(in_us(machine.backlog_s - call_backlog_max_s));
    return delays;
  }

  void pass_a_second() {
    if (!keeps_backlogs) return;
    const std::vector<double> wanted = loads();
    for (std::size_t node = 0; node < machines.size(); ++node) {
      machines[node].backlog_s = std::max(0.0, machines[node].backlog_s + wanted[node] - 1);
    }
  }

  Survey survey() const {
    NodeAdmin::Replies replies;
    const std::vector<double> taken = loads();
    for (const NodePlace& place : places) {
      const std::size_t node = place.id.value();
      const Machine& machine = machines[node];
      store::AdminReply& reply = *replies[place.id];
      *reply.mutable_size() = sizes[node];
      reply.set_is_starting(machine.is_starting);
      *reply.mutable_delays() = delays_of(node, taken[node]);
      if (drained.contains(place.id)) reply.add_drained(node);
      reply.set_recovering(machine.is_recovering);
      reply.set_is_troubled(machine.is_troubled);
      if (machine.disk_gib == 0) continue;
      const std::uint64_t log_gib = replicas_on(node);
      std::uint64_t held_gib = log_gib;
      for (const store::ShardStatus& shard : shards) {
        if (store::is_voter(shard.config(), place.id)) held_gib += shard.copy_bytes() / gib;
      }
      EXPECT_LT(held_gib, machine.disk_gib) << "the disk of node " << node << " is full";
      reply.mutable_disk()->set_size_bytes(machine.disk_gib * gib);
      reply.mutable_disk()->set_held_bytes(log_gib * gib);
      reply.mutable_disk()->set_room_bytes((machine.disk_gib - held_gib) * gib);
      if (10 * held_gib > 9 * machine.disk_gib)
        reply.mutable_disk()->set_state(store::DiskStatus::LOW);
    }
    for (std::size_t shard = 0; shard < shards.size(); ++shard) {
      store::ShardStatus& status = *replies[owners[shard]]->add_shards() = shards[shard];
      status.set_owned(true);
      if (status.has_use()) {
        const double slowness = machines[owners[shard].value()].slowness;
        status.mutable_use()->set_millicores(
            static_cast<std::uint32_t>(slowness * status.use().millicores()));
      }
      for (const NodeId node : members_of(status.config())) {
        if (away.contains(node)) status.add_ailing(node.value());
      }
    }
    for (const NodeId node : away) replies[node] = fail(ETIMEDOUT, "no answer");
    return {replies, shard_count};
  }

  void change(const store::ShardConfig& wanted) {
    store::ShardStatus& shard = shards[wanted.shard()];
    // A change has ended since the survey.
    if (wanted.version() < shard.config().version() || heirs_.contains(wanted.shard())) return;
    *shard.mutable_config() = store::begin_change(shard.config(), wanted).value();
    shard.set_changing(std::ssize(store::participants(shard.config())) >
                       shard.config().members_size());
    if (shard.changing()) ++builds;
    built_at_[wanted.shard()] = now + build_time;
    if ((!builds_stall && build_time == 0s) || !shard.changing()) finish_change(shard);
  }

  void finish_change(store::ShardStatus& shard) {
    store::ShardConfig& config = *shard.mutable_config();
    while (!config.next().empty()) config = store::advance_change(config);
    shard.set_changing(false);
    std::set<std::size_t> used;
    for (const std::uint64_t node : config.members())
      EXPECT_TRUE(used.insert(rack_of(node)).second);
    if (!store::is_voter(config, owners[config.shard()])) {
      add_backlog(NodeId{config.members(0)}, move_s);
      hand_over(config.shard(), NodeId{config.members(0)});
    }
  }

  void begin_move(std::size_t shard, NodeId heir) {
    add_backlog(heir, move_s);
    if (!moves_take_time) return hand_over(shard, heir);
    heirs_[shard] = heir;
    shards[shard].set_changing(true);
  }

  void finish_moves() {
    for (const auto& [shard, heir] : std::exchange(heirs_, {})) {
      shards[shard].set_changing(false);
      const Machine& machine = machines[heir.value()];
      if (machine.backlog_s <= heirs_backlog_max_s && !machine.gives_moves_up)
        hand_over(shard, heir);
    }
  }

  void add_backlog(NodeId node, double seconds) {
    if (!keeps_backlogs) return;
    const std::size_t first = node.value() / nodes_per_host * nodes_per_host;
    for (Machine& machine : std::span(machines).subspan(first, nodes_per_host)) {
      machine.backlog_s += seconds;
    }
  }

  void hand_over(std::size_t shard, NodeId heir) {
    // Its programs no longer queue where they were.
    const auto shares_the_host = [&](NodeId node) {
      return node.value() / nodes_per_host == owners[shard].value() / nodes_per_host;
    };
    const double share = 1.0 / static_cast<double>(std::ranges::count_if(owners, shares_the_host));
    add_backlog(owners[shard], -share * machines[owners[shard].value()].backlog_s / 2);
    owners[shard] = heir;
    shards[shard].set_ballot(shards[shard].ballot() + 1);
    ++pauses;
  }

  /// By shard.
  std::map<std::size_t, NodeId> heirs_;
  std::map<std::size_t, Instant> built_at_;
};

}  // namespace perdure::coordinator
