#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "base/hash.h"
#include "tests/call_sim/node.h"
#include "tests/call_sim/seeds.h"
#include "tests/call_sim/services.h"
#include "tests/control/memory_store.h"

namespace perdure::call_sim {
namespace {

constexpr std::size_t node_count = 3;
constexpr std::size_t process_count = 4;
constexpr int faults_per_seed = 40;
/// Of simulated time, from the last fault's end.
constexpr Duration deadline = 30s;

/// One seed: a site under load, its faults, and the verdict.
class Ordeal {
 public:
  explicit Ordeal(std::uint64_t seed) : world_(seed), chance_(world_.chance) {
    spdlog::set_level(std::getenv("PERDURE_SIM_LOG") ? spdlog::level::info : spdlog::level::off);
    for (std::size_t i = 0; i < replica_count; ++i) {
      machines_.push_back(&replicas_.emplace_back(world_, i, control_).machine);
    }
    for (std::size_t i = 0; i < server_names.size(); ++i) {
      machines_.push_back(&servers_.emplace_back(world_, i, server_names[i], record_).machine);
    }
    for (std::size_t i = 0; i < node_count; ++i) {
      machines_.push_back(&hosts_.emplace_back(world_, fmt::format("node-{}", i)));
    }
    for (std::size_t i = 0; i < process_count; ++i) shards_.emplace_back(i, record_);
    // Each seed leaves some faults out, and so goes deeper into the rest.
    for (const Fault& fault : faults())
      menu_.insert(menu_.end(), chance_.below(3) * fault.weight, &fault);
  }

  ~Ordeal() {
    for (ServerHost& server : servers_) server.crash(false);
    for (sim::Machine* machine : machines_) machine->kill();
  }

  void give_servers(const Habits& habits) {
    for (ServerHost& server : servers_) server.habits = habits;
  }

  /// Nodes go round cuts, which last long enough for that.
  void give_relays(bool has_defect) {
    for (const sim::Machine& host : hosts_) relays_.hosts.push_back(host.host());
    relays_.reuses_numbers = has_defect;
    static const Fault cut{"lasting cut", 0, [](Ordeal& it) { it.cut_for_long(); }};
    menu_.insert(menu_.end(), menu_.size() / 12 + 1, &cut);
  }

  /// After `give_relays`. Other faults mostly end a relayed link before its calls can come late.
  void strike_only_with_cuts() { menu_ = {menu_.back()}; }

  const Record& run() {
    start_stopped(100);
    world_.clock.run_for(500ms);
    for (int count = 0; count < faults_per_seed && record_.violations.empty(); ++count) strike();
    if (record_.violations.empty()) finish();
    return record_;
  }

  [[nodiscard]] std::uint64_t digest() {
    return hash64(world_.fabric.bytes_sent(),
                  hash64(record_.first_outcomes.size(), chance_.next()));
  }

 private:
  struct Fault {
    const char* name;
    std::size_t weight;
    void (*strike)(Ordeal&);
  };
  /// What has been done to the disk that a server's name is on.
  struct DiskState {
    std::optional<sim::Disk::Image> backup;
    /// The server is to refuse it, and has not yet been rebound.
    bool is_wrong = false;
    /// If it is an old copy: the last incarnation of the disk that it replaced.
    std::optional<std::uint64_t> true_incarnation;
  };

  static const std::vector<Fault>& faults() {
    static const std::vector<Fault> all{
        {"kill", 4, [](Ordeal& it) { it.crash(it.any_machine(), false); }},
        {"power cut", 4, [](Ordeal& it) { it.crash(it.any_machine(), true); }},
        {"power cut of the site", 1, [](Ordeal& it) { it.cut_all_power(); }},
        {"crash inside a commit", 4, [](Ordeal& it) { it.crash_in_commit(); }},
        {"pause", 3, [](Ordeal& it) { it.pause(); }},
        {"one-way partition", 4,
         [](Ordeal& it) {
           it.world_.fabric.cut(it.any_machine().host(), it.any_machine().host());
         }},
        {"isolation", 2, [](Ordeal& it) { it.world_.fabric.isolate(it.any_machine().host()); }},
        {"delay", 4, [](Ordeal& it) { it.delay(); }},
        {"slow disk", 2, [](Ordeal& it) { it.any_server().machine.set_job_latency({1ms, 100ms}); }},
        {"full disk", 2, [](Ordeal& it) { it.any_server().machine.disk().set_full(true); }},
        {"failed sync", 1, [](Ordeal& it) { it.any_server().machine.disk().fail_syncs(1); }},
        {"wiped disk", 1, [](Ordeal& it) { it.replace_disk(it.any_server(), {}); }},
        {"old disk", 2, [](Ordeal& it) { it.back_up_or_restore(); }},
        {"swapped addresses", 1, [](Ordeal& it) { it.swap_addresses(); }},
        {"clock step", 2, [](Ordeal& it) { it.step_clock(); }},
        {"takeover from a live owner", 5, [](Ordeal& it) { it.take_over(it.any_shard()); }},
        {"rehearsed takeover", 4, [](Ordeal& it) { it.rehearse(it.any_shard()); }},
        {"stalled log", 3,
         [](Ordeal& it) { it.any_shard().stalled_until = it.world_.clock.now() + it.any_span(); }},
        {"process lost on its node", 4,
         [](Ordeal& it) { it.tell_nodes(&Node::lose_process, it.any_shard()); }},
        {"process paused", 1, [](Ordeal& it) { it.tell_nodes(&Node::pause, it.any_shard()); }},
        {"hand-over", 2, [](Ordeal& it) { it.hand_over(it.any_shard()); }},
        {"process ended", 1,
         [](Ordeal& it) { it.tell_nodes(&Node::signal, it.shards_.back(), SIGKILL); }},
        {"name replica wiped", 1, [](Ordeal& it) { it.wipe_replica(); }},
        {"etcd wiped or old", 2, [](Ordeal& it) { it.roll_back_etcd(); }},
        {"etcd down", 1, [](Ordeal& it) { it.control_.available = false; }},
    };
    return all;
  }

  sim::Machine& any_machine() { return *machines_[chance_.below(machines_.size())]; }
  ServerHost& any_server() { return servers_[chance_.below(servers_.size())]; }
  Shard& any_shard() { return shards_[chance_.below(shards_.size())]; }
  /// From under a commit to beyond every heartbeat.
  Duration any_span() {
    const std::uint64_t draw = chance_.below(50);
    return chance_.between({}, draw == 0 ? 10s : draw < 25 ? 500ms : 10ms);
  }

  void strike() {
    if (!menu_.empty()) {
      const Fault& fault = *menu_[chance_.below(menu_.size())];
      spdlog::info("{} us: {}", world_.clock.now().time_since_epoch() / 1us, fault.name);
      ++record_.counts[std::string("fault: ") + fault.name];
      fault.strike(*this);
    }
    world_.clock.run_for(any_span());
    if (chance_.percent(25)) mend();
    start_stopped(60);
  }

  void crash(sim::Machine& machine, bool power_cut) {
    for (ServerHost& server : servers_) {
      if (&server.machine == &machine) return stop(server, power_cut);
    }
    power_cut ? machine.cut_power() : machine.kill();
  }

  /// The simulated cache cannot be told to forget what a failed sync lost, so the power goes too.
  static void stop(ServerHost& server, bool power_cut) {
    server.crash(power_cut || server.machine.disk().has_failed_a_sync());
  }

  void cut_all_power() {
    for (sim::Machine* machine : machines_) crash(*machine, true);
  }

  void crash_in_commit() {
    ServerHost& server = any_server();
    bool is_frozen = false;
    server.machine.disk().freeze_after(chance_.below(20), [&] { is_frozen = true; });
    if (!server.machine.running()) server.start();
    world_.clock.run_until([&] { return is_frozen; }, 500ms);
    stop(server, chance_.percent(60));
  }

  void pause() {
    if (sim::Machine& machine = any_machine(); machine.running()) machine.loop().pause(any_span());
  }

  void delay() {
    const std::string& node = hosts_[chance_.below(node_count)].host();
    const std::string& other = any_machine().host();
    const Duration extra = chance_.between(1ms, 1s);
    chance_.percent(50) ? world_.fabric.delay(node, other, extra)
                        : world_.fabric.delay(other, node, extra);
  }

  /// Half of the time it heals while the relay holds calls back, which then race their repeats.
  void cut_for_long() {
    const std::size_t number = chance_.below(node_count);
    const std::string& node = hosts_[number].host();
    const std::string& server = any_server().machine.host();
    const std::uint64_t ways = chance_.below(3);
    if (ways != 0) world_.fabric.cut(node, server);
    if (ways != 1) world_.fabric.cut(server, node);
    const auto is_relayed = [&] {
      return hosts_[number].running() && nodes_[number]->uses_a_relay();
    };
    if (!world_.clock.run_until(is_relayed, 2s)) return;
    ++record_.counts["a node went round a cut"];
    world_.clock.run_for(chance_.between({}, 300ms));
    if (chance_.percent(50)) return;
    world_.fabric.heal();
    const Duration hold = chance_.between(1s, 9s);
    for (std::size_t i = 0; i < node_count; ++i) {
      if (hosts_[i].running() && nodes_[i]->is_a_relay()) hosts_[i].loop().pause(hold);
    }
    world_.clock.run_for(hold);
    if (!is_relayed()) ++record_.counts["a relay woke after its caller had gone direct"];
  }

  void step_clock() {
    sim::Machine& machine = any_machine();
    if (machine.running())
      machine.loop().step_wall_time(chance_.percent(50) ? clock_step : -clock_step);
  }

  void swap_addresses() {
    for (ServerHost& server : servers_) stop(server, true);
    servers_[0].swap_disks(servers_[1]);
    std::swap(servers_[0].name, servers_[1].name);
  }

  void back_up_or_restore() {
    ServerHost& server = any_server();
    DiskState& state = disks_[server.name];
    if (state.backup) return replace_disk(server, *std::exchange(state.backup, {}));
    const bool serves = server.machine.running() && !server.failure() && !state.is_wrong;
    if (serves) state.backup = server.machine.disk().image();
  }

  /// The operator does not always notice. But an old disk that nobody can tell from the right one
  /// is beyond any protocol, so that one is always rebound.
  void replace_disk(ServerHost& server, const sim::Disk::Image& image) {
    stop(server, true);
    mend_disk(server);
    server.save_volumes(true);
    DiskState state{.is_wrong = true};
    if (!image.empty()) state.true_incarnation = server.audit().back().incarnation;
    server.machine.disk().restore(image);
    const std::vector<kit::AuditRow> rows = server.audit();
    const auto can_tell = [&](const NamesHost& replica) { return replica.remembers_beyond(rows); };
    const bool can_be_told = image.empty() || std::ranges::all_of(replicas_, can_tell);
    disks_[server.name] = state;
    if (!can_be_told || chance_.percent(30)) rebind(server);
  }

  /// A client that remembers usually refuses the copy too, which would hide the replicas' lapse.
  void check_not_admitted(const ServerHost& server) {
    const DiskState& state = disks_[server.name];
    if (!state.is_wrong || !state.true_incarnation) return;
    for (const NamesHost& replica : replicas_) {
      if (replica.saved(server.name).position().incarnation() > *state.true_incarnation) {
        record_.violation("P7: {} admitted an old disk of {}", replica.machine.host(), server.name);
      }
    }
  }

  void rebind(ServerHost& server) {
    mend_disk(server);
    names::Entry known;
    for (const NamesHost& replica : replicas_) {
      if (replica.saved(server.name).binding() > known.binding())
        known = replica.saved(server.name);
    }
    server.rebind(world_, control_, known);
    ++rebinds_[server.name];
    disks_[server.name].is_wrong = false;
  }

  void take_over(Shard& shard) {
    const std::size_t node = chance_.below(node_count);
    if (hosts_[node].running()) nodes_[node]->take_over(shard);
  }

  /// The owner runs on meanwhile, and may keep the shard.
  void rehearse(Shard& shard) {
    const std::size_t node = chance_.below(node_count);
    if (hosts_[node].running()) nodes_[node]->rehearse(shard);
    world_.clock.run_for(chance_.between({}, chance_.percent(30) ? 3ms : 500ms));
    if (hosts_[node].running() && chance_.percent(80)) nodes_[node]->take_over(shard);
  }

  void hand_over(Shard& shard) {
    if (world_.clock.run_until([&] { return any_node(&Node::part, shard); }, 3s)) {
      ++record_.counts["a hand-over found its shard at rest"];
    }
    // Its owner has stopped it, so somebody must take it.
    std::size_t heir = chance_.below(node_count);
    for (std::size_t i = 0; i < node_count && !hosts_[heir].running(); ++i) heir = i;
    if (hosts_[heir].running()) nodes_[heir]->take_over(shard);
  }

  void tell_nodes(auto order, const Shard& shard, auto... arguments) {
    for (std::size_t i = 0; i < node_count; ++i) {
      if (hosts_[i].running()) (nodes_[i]->*order)(shard, arguments...);
    }
  }

  bool any_node(auto question, const Shard& shard) {
    for (std::size_t i = 0; i < node_count; ++i) {
      if (hosts_[i].running() && (nodes_[i]->*question)(shard)) return true;
    }
    return false;
  }

  /// Whether the loss of any one copy of the bindings would leave several.
  [[nodiscard]] bool replicas_know_bindings() {
    return std::ranges::all_of(replicas_, [&](const NamesHost& replica) {
      return std::ranges::all_of(server_names, [&](const char* name) {
        return replica.saved(name).binding() > rebinds_[name];
      });
    });
  }

  void roll_back_etcd() {
    if (!replicas_know_bindings()) return;
    ++record_.counts["etcd lost its bindings, or their latest changes"];
    etcd_was_lost_ = true;
    std::swap(control_.items, etcd_snapshot_);
    if (chance_.percent(50)) control_.items.clear();
  }

  /// Not while it is a witness against a wrong disk, or may be the last to know a binding.
  void wipe_replica() {
    if (etcd_was_lost_ && !replicas_know_bindings()) return;
    const auto is_wrong = [](const auto& disk) { return disk.second.is_wrong; };
    if (std::ranges::none_of(disks_, is_wrong)) replicas_[chance_.below(replica_count)].wipe();
  }

  static void mend_disk(ServerHost& server) {
    server.machine.set_job_latency({100us, 1ms});
    server.machine.disk().set_full(false);
    server.machine.disk().fail_syncs(0);
  }

  void mend() {
    world_.fabric.heal();
    control_.available = true;
    std::ranges::for_each(servers_, mend_disk);
    for (const Shard& shard : shards_) tell_nodes(&Node::resume, shard);
  }

  void attend_to_failure(ServerHost& server) {
    const Error failure = *server.failure();
    stop(server, false);
    if (failure.code == ESTALE && disks_[server.name].is_wrong) {
      ++record_.counts[failure.message.contains("emptied") ? "an empty disk was refused"
                                                           : "an old disk was refused"];
      rebind(server);
    } else if (failure.code == ENOSPC || failure.message.contains("disk I/O error") ||
               failure.message.contains("unable to open")) {
      ++record_.counts["a server stopped for its disk"];
    } else {
      record_.violation("P9: {} stopped: {}", server.name, failure.message);
    }
  }

  void start_stopped(std::uint64_t percent) {
    const auto is_due = [&](const sim::Machine& machine) {
      return !machine.running() && chance_.percent(percent);
    };
    for (NamesHost& replica : replicas_) {
      if (is_due(replica.machine)) replica.start();
    }
    for (ServerHost& server : servers_) {
      check_not_admitted(server);
      if (server.failure()) attend_to_failure(server);
      if (is_due(server.machine)) server.start();
    }
    for (std::size_t i = 0; i < node_count; ++i) {
      if (is_due(hosts_[i])) nodes_[i] = &hosts_[i].start<Node>(replica_addresses(), relays_);
    }
    for (Shard& shard : shards_) {
      if (program_of(shard) == nullptr && chance_.percent(percent)) take_over(shard);
    }
  }

  const Program* program_of(const Shard& shard) {
    for (std::size_t i = 0; i < node_count; ++i) {
      const Program* program = hosts_[i].running() ? nodes_[i]->program_of(shard) : nullptr;
      if (program != nullptr) return program;
    }
    return nullptr;
  }

  /// Restarts only what has stopped.
  bool comes_to(const std::function<bool(const Shard&, const Program&)>& goal) {
    const Instant end = world_.clock.now() + deadline;
    for (; world_.clock.now() < end && record_.violations.empty(); world_.clock.run_for(50ms)) {
      start_stopped(100);
      // A pause that was asked for may only now have its checkpoint.
      for (const Shard& shard : shards_) tell_nodes(&Node::resume, shard);
      const auto is_there = [&](const Shard& shard) { return goal(shard, *program_of(shard)); };
      if (record_.violations.empty() && std::ranges::all_of(shards_, is_there)) return true;
    }
    return false;
  }

  void finish() {
    mend();
    start_stopped(100);
    if (!record_.violations.empty()) return;
    std::array<std::size_t, process_count> issued{};
    for (const Shard& shard : shards_) issued[shard.number] = shard.issued_max;
    const auto uses_both_servers = [&](const Shard& shard, const Program& program) {
      if (program.has_exited()) return any_node(&Node::has_said_farewell, shard);
      std::set<std::string> volumes;
      for (const Issued& call : program.history() | std::views::drop(issued[shard.number])) {
        if (call.is_write() && call.outcome && call.outcome->error() == 0)
          volumes.insert(call.volume);
      }
      return volumes.size() >= server_names.size();
    };
    if (!comes_to(uses_both_servers) && record_.violations.empty()) {
      return record_.violation("P10: a server stays out of reach");
    }
    comes_to([&](const Shard& shard, const Program& program) {
      if (program.is_draining() || program.has_exited()) return program.is_idle();
      tell_nodes(&Node::signal, shard, SIGTERM);
      return false;
    });
    if (!record_.violations.empty()) return;

    std::vector<std::vector<Issued>> histories(process_count);
    for (const Shard& shard : shards_) {
      const Program& program = *program_of(shard);
      histories[shard.number] = program.history();
      if (!program.journal().starts_with(record_.journals[shard.number])) {
        record_.violation("P1: {} ends without all of its journal", shard.process_name());
      }
    }
    for (ServerHost& server : servers_) {
      stop(server, true);
      server.save_volumes(false);
    }
    check_history(histories, record_);
  }

  sim::World world_;
  sim::Chance& chance_;
  Record record_;
  testing::ControlData control_;
  std::deque<Shard> shards_;
  std::deque<NamesHost> replicas_;
  std::deque<ServerHost> servers_;
  std::deque<sim::Machine> hosts_;
  std::array<Node*, node_count> nodes_{};
  std::vector<sim::Machine*> machines_;
  std::map<std::string, DiskState> disks_;
  std::map<std::string, std::uint64_t> rebinds_;
  std::map<std::string, control::Item> etcd_snapshot_;
  bool etcd_was_lost_ = false;
  std::vector<const Fault*> menu_;
  Relays relays_;
};

void run_seeds(const Habits& habits, bool has_relays = false) {
  Counts totals = run_each_seed(has_relays ? 60 : 200, [&](std::uint64_t seed) {
    Ordeal ordeal(seed);
    ordeal.give_servers(habits);
    if (has_relays) ordeal.give_relays(false);
    return ordeal.run();
  });
  if (are_seeds_chosen()) return;
  for (const char* path : {"a server fenced a zombie", "an old disk was refused", "a lease ran out",
                           "a program was pre-empted", "the end of a turn was replayed",
                           "a rehearsed life went on", "a hand-over found its shard at rest",
                           "event: paused", "a renewal waited until after its term",
                           "a write was sent again whose outcome a lost life had seen"}) {
    EXPECT_GT(totals[path], 0) << path;
  }
  EXPECT_EQ(totals["a relay woke after its caller had gone direct"] > 0, has_relays);
}

TEST(CallsUnderRandomFaults, KeepEveryPromiseAndEndInProgress) { run_seeds({}); }

TEST(CallsUnderRandomFaults, KeepThemWhenBatchesRunOnTheLoop) {
  run_seeds({.batches_on_loop = true});
}

TEST(CallsUnderRandomFaults, KeepThemWhenServersPutCallsOff) { run_seeds({.hesitates = true}); }

TEST(CallsUnderRandomFaults, KeepThemWhenNodesGoRoundCuts) { run_seeds({}, true); }

TEST(CallsUnderRandomFaults, KeepEveryPromiseUnderCutsAlone) {
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    Ordeal ordeal(seed);
    ordeal.give_relays(false);
    ordeal.strike_only_with_cuts();
    EXPECT_THAT(ordeal.run().violations, ::testing::IsEmpty()) << "seed " << seed;
  }
}

TEST(CallsUnderRandomFaults, BreakThemIfALinkHasTheNumberOfTheRelayedOneBeforeIt) {
  const auto violations_of = [](std::uint64_t seed, bool has_defect) {
    Ordeal ordeal(seed);
    ordeal.give_relays(has_defect);
    ordeal.strike_only_with_cuts();
    return ordeal.run().violations;
  };
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    if (const auto violations = violations_of(seed, true); !violations.empty()) {
      EXPECT_THAT(violations_of(seed, false), ::testing::IsEmpty());
      return fmt::print("seed {}: {}\n", seed, violations.front());
    }
  }
  ADD_FAILURE() << "the defect went unnoticed";
}

TEST(CallsUnderRandomFaults, RepeatExactlyForASeed) {
  const auto digest_of = [](std::uint64_t seed) {
    Ordeal ordeal(seed);
    ordeal.run();
    return ordeal.digest();
  };
  for (std::uint64_t seed = 1; seed <= 10; ++seed) EXPECT_EQ(digest_of(seed), digest_of(seed));
  EXPECT_NE(digest_of(7), digest_of(8));
}

}  // namespace
}  // namespace perdure::call_sim
