#include <gmock/gmock.h>

#include <deque>

#include "base/hash.h"
#include "names/bindings.h"
#include "names/cache.h"
#include "names/node_table.h"
#include "names/protocol.h"
#include "names/registrar.h"
#include "names/replica/replica.h"
#include "sim/machine.h"
#include "tests/base/scratch_folder.h"
#include "tests/control/memory_store.h"

namespace perdure::names {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

constexpr int replica_count = 5;
constexpr VolumeId volume{1, 1};
constexpr VolumeId other_volume{2, 2};
/// Of simulated time: well under every timeout, so nothing can have waited for one.
constexpr Duration at_once = 100ms;

std::vector<io::Address> replica_addresses() {
  std::vector<io::Address> addresses(replica_count);
  for (int i = 0; i < replica_count; ++i) addresses[i] = {fmt::format("names-{}", i), 1};
  return addresses;
}

Cached cached_in(std::vector<Entry>& cache) {
  return {.entries = cache, .save = [&cache](std::vector<Entry> entries) -> Result<> {
            cache = std::move(entries);
            return {};
          }};
}

struct ReplicaProgram {
  ReplicaProgram(sim::Machine& machine, testing::ControlData& data, std::vector<Entry>& cache)
      : port(machine.network().listen({machine.host(), 1}).value()),
        control(machine.loop(), data),
        replica(machine.loop(), machine.network(), *port, control, options(machine, cache)) {}

  static Replica::Options options(const sim::Machine& machine, std::vector<Entry>& cache) {
    Replica::Options options{
        .peers = replica_addresses(), .nodes = {{"node", 1}}, .cached = cached_in(cache)};
    std::erase(options.peers, io::Address{machine.host(), 1});
    return options;
  }

  std::unique_ptr<io::Port> port;
  testing::MemoryStore control;
  Replica replica;
};

struct ServerProgram {
  /// Its lineage holds every commit up to `lineage_end`.
  ServerProgram(sim::Machine& machine, const Registration& registration, std::uint64_t lineage_end)
      : commit(lineage_end),
        registrar(register_server(
            machine.loop(), machine.network(), replica_addresses(), registration,
            {.commit = [this] { return commit; },
             .on_lineage = [this](const Position& at) { return at.commit() <= commit; },
             .on_accepted = [this] { accepted = true; },
             .on_refused = [this](const Error& error) { refusal = error.message; },
             .on_testament = [this](const Testament& left) { testament = left; }})) {}

  std::uint64_t commit;
  bool accepted = false;
  std::string refusal;
  Testament testament;
  std::unique_ptr<Registrar> registrar;
};

struct NodeProgram {
  NodeProgram(sim::Machine& machine, std::vector<Entry>& cache,
              const std::vector<io::Address>& nodes = {})
      : port(machine.network().listen({machine.host(), 1}).value()),
        table(subscribe_node(
            machine.loop(), machine.network(), *port, replica_addresses(), cached_in(cache),
            [this](const auto&) { ++batches; }, nodes)) {}

  int batches = 0;
  std::unique_ptr<io::Port> port;
  std::unique_ptr<Subscriber> table;
};

/// Five replicas and one subscriber, under the seed that is the parameter.
class Names : public ::testing::TestWithParam<int> {
 protected:
  Names() {
    for (const io::Address& address : replica_addresses())
      replicas.emplace_back(world, address.host);
    start_site();
    world.clock.run_for(1s);
  }

  void start_replicas() {
    for (int i = 0; i < replica_count; ++i) replicas[i].start<ReplicaProgram>(control, caches[i]);
  }
  void start_node() { node = &node_machine.start<NodeProgram>(node_cache); }
  void start_site() {
    start_replicas();
    start_node();
  }

  void cut_all_power() {
    for (auto* group : {&replicas, &servers}) {
      for (sim::Machine& machine : *group) machine.cut_power();
    }
    node_machine.cut_power();
  }

  /// On a machine of its own, which is `servers.back()`.
  ServerProgram& start_server(std::uint64_t incarnation, VolumeId with = volume,
                              std::uint64_t lineage_end = 0, const std::string& name = "ledger-0") {
    sim::Machine& machine = servers.emplace_back(world, fmt::format("server-{}", servers.size()));
    return machine.start<ServerProgram>(
        Registration{name, "ledger", with, incarnation, world.chance.next(), {machine.host(), 7}},
        lineage_end);
  }

  [[nodiscard]] Entry entry() const {
    const Entry* found = node->table->find("ledger-0");
    return found == nullptr ? Entry{} : *found;
  }

  /// Whether the subscriber comes to see the newest server.
  bool is_found(Duration within = at_once) {
    return world.clock.run_until(
        [&] { return entry().running() && entry().address() == servers.back().host() + ":7"; },
        within);
  }

  /// Runs incarnation 1 until its commit 10 is known everywhere, and kills it.
  void run_first_incarnation() {
    start_server(1).commit = 10;
    world.clock.run_for(1s);
    servers.back().kill();
  }

  void rebind_to(std::optional<VolumeId> chosen) {
    testing::MemoryStore operator_store(node_machine.loop(), control);
    rebind(operator_store, entry(), chosen, [](const Result<>& done) { EXPECT_TRUE(done); });
    world.clock.run_for(at_once);
  }

  sim::World world{static_cast<std::uint64_t>(GetParam())};
  testing::ControlData control;
  std::array<std::vector<Entry>, replica_count> caches;
  std::vector<Entry> node_cache;
  std::deque<sim::Machine> replicas;
  std::deque<sim::Machine> servers;
  sim::Machine node_machine{world, "node"};
  NodeProgram* node = nullptr;
};

TEST_P(Names, ATestamentOutlastsTheSitesPowerAndReachesOnlyTheNextIncarnation) {
  ServerProgram& first = start_server(1);
  world.clock.run_for(1s);
  for (const int running : {7, 8}) {
    Testament testament;
    testament.set_running_ns(running);
    first.registrar->leave(testament);
  }
  world.clock.run_for(3s);
  cut_all_power();
  start_site();

  const ServerProgram& second = start_server(2);
  ASSERT_TRUE(is_found(10s));
  world.clock.run_for(3s);
  EXPECT_EQ(second.testament.incarnation(), 1);
  EXPECT_EQ(second.testament.running_ns(), 8);
  EXPECT_FALSE(entry().has_testament());

  servers.back().kill();
  const ServerProgram& third = start_server(3);
  world.clock.run_for(3s);
  EXPECT_TRUE(third.accepted);
  EXPECT_EQ(third.testament.incarnation(), 0);
}

TEST_P(Names, AnUnknownNameDiffersFromOneThatIsDown) {
  run_first_incarnation();
  world.clock.run_for(at_once);

  EXPECT_TRUE(node->table->complete());
  EXPECT_EQ(node->table->find("ledger-9"), nullptr);
  EXPECT_EQ(entry().volume(), volume.bytes());
  EXPECT_FALSE(entry().running());
}

TEST_P(Names, AHigherIncarnationReplacesASilentOneAtOnce) {
  start_server(1);
  ASSERT_TRUE(is_found());
  servers.back().cut_power();

  start_server(2);

  EXPECT_TRUE(is_found());
}

TEST_P(Names, LosingAnyOneReplicaSilentlyDelaysNothing) {
  run_first_incarnation();
  replicas[GetParam() % replica_count].cut_power();

  start_server(2, volume, 10);

  EXPECT_TRUE(is_found());
}

TEST_P(Names, ReplicasFollowThoseThatAreAdded) {
  std::vector<Replica*> running;
  running.reserve(replica_count);
  for (int i = 0; i < replica_count; ++i) {
    replicas[i].kill();
    running.push_back(&replicas[i].start<ReplicaProgram>(control, caches[i]).replica);
    running.back()->set_peers({});
  }
  start_server(1);
  world.clock.run_for(2s);
  const auto sees_it = [](const Replica* replica) {
    return std::ranges::any_of(replica->entries(), &Entry::running);
  };
  ASSERT_EQ(std::ranges::count_if(running, sees_it), replicas_per_client);

  for (int i = 0; i < replica_count; ++i) {
    running[i]->set_peers(ReplicaProgram::options(replicas[i], caches[i]).peers);
  }

  EXPECT_TRUE(world.clock.run_until([&] { return std::ranges::all_of(running, sees_it); }, 1s));
}

TEST_P(Names, ClientsFindTheOnlyReplicaThatIsLeft) {
  for (int i = 1; i < replica_count; ++i) replicas[i].cut_power();

  start_server(1);

  EXPECT_TRUE(is_found(30s));
}

TEST_P(Names, ARestartDoesNotWaitForTheControlStore) {
  run_first_incarnation();
  cut_all_power();
  control.available = false;

  start_site();
  start_server(2, volume, 10);

  EXPECT_TRUE(is_found());
  EXPECT_FALSE(node->table->complete());
}

TEST_P(Names, AReplicaPassesOnNoAddressFromItsCache) {
  start_server(1);
  world.clock.run_for(1min);
  cut_all_power();
  node_cache.clear();

  start_site();
  world.clock.run_for(1s);

  EXPECT_EQ(entry().position().incarnation(), 1);
  EXPECT_EQ(entry().address(), "");
}

TEST_P(Names, AnEmptyFolderIsRefusedEvenIfEveryCacheIsLost) {
  run_first_incarnation();
  cut_all_power();
  caches = {};
  node_cache.clear();
  start_site();

  const ServerProgram& impostor = start_server(1, other_volume);

  EXPECT_FALSE(is_found(10s));
  EXPECT_FALSE(impostor.accepted);
  EXPECT_THAT(impostor.refusal, HasSubstr("perdure server rebind ledger-0"));
}

TEST_P(Names, AnEmptyFolderIsRefusedEvenIfTheControlStoreIsLost) {
  run_first_incarnation();
  control.items.clear();

  const ServerProgram& impostor = start_server(1, other_volume);

  EXPECT_FALSE(is_found(10s));
  EXPECT_THAT(impostor.refusal, HasSubstr("is bound to volume"));
}

TEST_P(Names, AnEmptyFolderIsRefusedEvenIfTheControlStoreAndEveryCacheAreLost) {
  run_first_incarnation();
  cut_all_power();
  control.items.clear();
  caches = {};
  start_replicas();

  const ServerProgram& impostor = start_server(1, other_volume);
  world.clock.run_for(1min);
  EXPECT_FALSE(impostor.accepted);
  start_node();
  world.clock.run_for(5s);

  EXPECT_THAT(impostor.refusal, HasSubstr("is bound to volume"));
  EXPECT_EQ(control.items.size(), 1);
  start_server(2, volume, 10);
  EXPECT_TRUE(is_found());
}

TEST_P(Names, ANodeThatRestartsWhileEveryReplicaIsDownStillKnowsItsServers) {
  start_server(1);
  world.clock.run_for(1s);
  for (sim::Machine& replica : replicas) replica.cut_power();
  node_machine.cut_power();

  start_node();

  EXPECT_TRUE(is_found(2s));
  EXPECT_EQ(node->batches, 1);
}

/// Two more nodes, which see ledger-0 replaced while the first cannot. Then the replicas go.
class MissedReplacement : public Names {
 protected:
  MissedReplacement() {
    for (const char* host : {"node-1", "node-2"}) others.emplace_back(world, host);
    start_others();
    restart_node();
    start_server(1);
    world.clock.run_for(2s);
  }

  void restart_node() {
    node_machine.kill();
    node = &node_machine.start<NodeProgram>(node_cache, nodes);
  }
  void start_others() {
    for (int i = 0; i < 2; ++i) others[i].start<NodeProgram>(other_caches[i], nodes);
  }
  void replace_server() {
    servers.back().cut_power();
    start_server(2);
    world.clock.run_for(3s);
    for (sim::Machine& replica : replicas) replica.kill();
  }

  const std::vector<io::Address> nodes{{"node", 1}, {"node-1", 1}, {"node-2", 1}};
  std::array<std::vector<Entry>, 2> other_caches;
  std::deque<sim::Machine> others;
};

TEST_P(MissedReplacement, ARestartedNodeWaitsForTheOthersAndNeverNamesTheOriginal) {
  node_machine.kill();
  replace_server();
  for (sim::Machine& other : others) other.kill();

  restart_node();
  const auto has_entry = [&] { return !entry().name().empty(); };
  EXPECT_FALSE(world.clock.run_until(has_entry, 20s));
  start_others();

  ASSERT_TRUE(world.clock.run_until(has_entry, 10s));
  EXPECT_EQ(entry().position().incarnation(), 2);
}

TEST_P(MissedReplacement, ARunningNodeLearnsOfItFromTheOthers) {
  for (sim::Machine& replica : replicas) replica.kill();
  for (sim::Machine& other : others) other.kill();
  for (std::vector<Entry>& cache : other_caches) cache.at(0).mutable_position()->set_incarnation(2);

  start_others();

  EXPECT_TRUE(world.clock.run_until([&] { return entry().position().incarnation() == 2; }, 10s));
}

TEST_P(MissedReplacement, ButNotOfAnotherSitesServer) {
  for (sim::Machine& replica : replicas) replica.kill();
  for (sim::Machine& other : others) other.kill();
  for (std::vector<Entry>& cache : other_caches) {
    cache.at(0).mutable_position()->set_incarnation(2);
    cache.at(0).set_volume(other_volume.bytes());
  }

  start_others();

  EXPECT_FALSE(world.clock.run_until([&] { return entry().volume() != volume.bytes(); }, 10s));
}

/// The same, with many more servers.
class ManyNames : public MissedReplacement {
 protected:
  ManyNames() {
    for (int i = 0; i < count; ++i) start_server(1, VolumeId(3, i), 0, fmt::format("queue-{}", i));
    world.clock.run_for(3s);
    for (sim::Machine& server : servers) server.cut_power();
  }

  /// In the next `span`, counted in whole tables.
  double tables_sent(Duration span) {
    const std::uint64_t before = world.fabric.bytes_sent();
    world.clock.run_for(span);
    return static_cast<double>(world.fabric.bytes_sent() - before) /
           static_cast<double>(count * node_cache.back().ByteSizeLong());
  }

  static constexpr int count = 300;
};

TEST_P(ManyNames, NodesWithNoReplicaSendEachOtherOnlyNews) {
  for (sim::Machine& replica : replicas) replica.kill();

  // Heartbeats and dials come to about one and a half.
  EXPECT_LT(tables_sent(30s), 3);
}

TEST_P(ManyNames, OneLateServerMakesNobodyFetchAWholeTable) {
  for (sim::Machine& replica : replicas) replica.kill();
  for (sim::Machine& other : others) other.kill();
  node_machine.kill();
  start_replicas();
  start_others();
  restart_node();
  for (int i = 0; i < count; ++i) start_server(2, VolumeId(3, i), 0, fmt::format("queue-{}", i));
  world.clock.run_for(900ms);

  EXPECT_LT(tables_sent(3s), 1);
}

TEST_P(ManyNames, ALateControlStoreMakesNoNodeDialDeadAddresses) {
  for (Entry& kept : node_cache) kept.set_is_replicated(true);
  for (std::vector<Entry>& cache : caches) cache = node_cache;
  cut_all_power();
  control.available = false;

  start_replicas();
  restart_node();

  const auto has_address = [&] { return !entry().address().empty(); };
  EXPECT_FALSE(world.clock.run_until(has_address, 9s));
  // It may be running after all, and cut off from the replicas.
  EXPECT_TRUE(world.clock.run_until(has_address, 3s));
}

INSTANTIATE_TEST_SUITE_P(Seeds, ManyNames, ::testing::Range(0, 2));
INSTANTIATE_TEST_SUITE_P(Seeds, MissedReplacement, ::testing::Range(0, 10));

TEST_P(Names, OfTwoNewVolumesOnlyOneGetsTheName) {
  const ServerProgram& first = start_server(1, volume);
  const ServerProgram& second = start_server(1, other_volume);

  world.clock.run_for(1s);

  EXPECT_NE(first.accepted, second.accepted);
  EXPECT_NE(first.refusal.empty(), second.refusal.empty());
}

TEST_P(Names, ABackupIsRefusedWhateverItsIncarnation) {
  run_first_incarnation();

  for (const std::uint64_t incarnation : {1, 2, 9}) {
    const ServerProgram& restored = start_server(incarnation, volume, 9);
    EXPECT_FALSE(is_found(1s));
    EXPECT_THAT(restored.refusal, HasSubstr("backup"));
  }
}

TEST_P(Names, ACopyFromTwoSecondsBeforeAPowerCutIsRefused) {
  ServerProgram& server = start_server(1);
  world.clock.run_for(1s);
  server.commit = 10;
  world.clock.run_for(2s);
  cut_all_power();
  start_site();

  const ServerProgram& restored = start_server(2, volume, 9);

  EXPECT_FALSE(is_found(1s));
  EXPECT_THAT(restored.refusal, HasSubstr("backup"));
}

TEST_P(Names, AServerThatHasBeenReplacedIsToldToStop) {
  const ServerProgram& zombie = start_server(1);
  ASSERT_TRUE(is_found());

  start_server(2);
  world.clock.run_for(1s);

  EXPECT_TRUE(is_found());
  EXPECT_THAT(zombie.refusal, HasSubstr("incarnation 2"));
}

TEST_P(Names, ARebindAdmitsTheNewVolumeAndNeverAgainTheOld) {
  run_first_incarnation();
  rebind_to(other_volume);

  start_server(1, other_volume);
  EXPECT_TRUE(is_found());
  world.clock.run_for(at_once);
  const ServerProgram& old = start_server(2, volume, 10);

  EXPECT_FALSE(is_found(1s));
  EXPECT_FALSE(old.refusal.empty());
  EXPECT_THAT(entry().former_volumes(), ElementsAre(volume.bytes()));
}

TEST_P(Names, ARetiredNameAdmitsNoServer) {
  const ServerProgram& server = start_server(1);
  ASSERT_TRUE(is_found());

  rebind_to(std::nullopt);
  world.clock.run_for(1min);

  EXPECT_THAT(server.refusal, HasSubstr("has been retired"));
  EXPECT_EQ(entry().volume(), "");
  EXPECT_THAT(entry().former_volumes(), ElementsAre(volume.bytes()));
}

TEST_P(Names, ARolledBackControlStoreGetsItsRebindBack) {
  run_first_incarnation();
  const auto snapshot = control.items;
  rebind_to(other_volume);
  world.clock.run_for(1min);

  control.items = snapshot;
  world.clock.run_for(1min);
  cut_all_power();
  caches = {};
  node_cache.clear();
  start_site();

  const ServerProgram& old = start_server(2, volume, 10);
  EXPECT_FALSE(is_found(10s));
  EXPECT_THAT(old.refusal, HasSubstr("is bound to volume"));
}

TEST_P(Names, ARebindThatOnlyTheNodesRememberStands) {
  run_first_incarnation();
  const auto snapshot = control.items;
  const auto before = caches;
  rebind_to(other_volume);
  world.clock.run_for(1min);
  cut_all_power();
  control.items = snapshot;
  caches = before;
  start_site();

  const ServerProgram& server = start_server(1, other_volume);

  EXPECT_TRUE(is_found(10s));
  EXPECT_EQ(server.refusal, "");
}

TEST_P(Names, AReplicaThatMissedARebindAsksTheOthersBeforeItRefusesTheNewVolume) {
  run_first_incarnation();
  const auto snapshot = control.items;
  const auto before = caches;
  rebind_to(other_volume);
  world.clock.run_for(1min);
  cut_all_power();
  control.items = snapshot;
  for (int i = 1; i < replica_count; ++i) {
    caches[i] = before[i];
    replicas[i].start<ReplicaProgram>(control, caches[i]);
  }
  start_node();

  const ServerProgram& server = start_server(1, other_volume);
  world.clock.run_for(500ms);
  replicas[0].start<ReplicaProgram>(control, caches[0]);

  EXPECT_TRUE(is_found(1s));
  EXPECT_EQ(server.refusal, "");
}

TEST_P(Names, ARebindOverAWipedControlStoreStillVoidsTheOldVolume) {
  run_first_incarnation();
  control.items.clear();

  rebind_to(other_volume);
  start_server(1, other_volume);

  EXPECT_TRUE(is_found());
  EXPECT_THAT(entry().former_volumes(), ElementsAre(volume.bytes()));
}

TEST_P(Names, NoNameIsBoundWhileTheOnlyReplicaThatRemembersIsAway) {
  run_first_incarnation();
  cut_all_power();
  control.items.clear();
  for (int i = 1; i < replica_count; ++i) {
    caches[i].clear();
    replicas[i].start<ReplicaProgram>(control, caches[i]);
  }
  node_cache.clear();
  start_node();

  const ServerProgram& impostor = start_server(1, other_volume);
  world.clock.run_for(1min);
  EXPECT_FALSE(impostor.accepted);
  replicas[0].start<ReplicaProgram>(control, caches[0]);
  world.clock.run_for(1min);

  EXPECT_FALSE(impostor.accepted);
  EXPECT_THAT(impostor.refusal, HasSubstr("is bound to volume"));
}

TEST_P(Names, AStormOfRegistrationsArrivesInAFewBatches) {
  constexpr int count = 300;
  for (int i = 0; i < count; ++i) start_server(1, volume, 0, fmt::format("ledger-{}", i));

  world.clock.run_for(at_once);

  for (int i = 0; i < count; ++i) {
    const Entry* found = node->table->find(fmt::format("ledger-{}", i));
    EXPECT_TRUE(found != nullptr && found->running()) << i;
  }
  EXPECT_LT(node->batches, count / 20);
}

TEST_P(Names, TheServersOfOneShardWaitForNoBatch) {
  world.clock.run_for(1s);
  for (int i = 0; i < 6; ++i) {
    const std::string name = fmt::format("ledger-{}", i);
    const auto& server = start_server(1, volume, 0, name);
    ASSERT_TRUE(world.clock.run_until([&] { return server.accepted; }, at_once));

    EXPECT_TRUE(world.clock.run_until([&] { return node->table->find(name) != nullptr; }, 6ms));
  }
}

TEST_P(Names, SubscribersThatComeDuringAStormMissNothing) {
  constexpr int count = 40;
  std::vector<std::unique_ptr<Subscriber>> tables;
  for (int i = 0; i < count; ++i) {
    start_server(1, volume, 0, fmt::format("ledger-{}", i));
    tables.push_back(subscribe(node_machine.loop(), node_machine.network(), {{"names-0", 1}},
                               [](const auto&) {}));
    world.clock.run_for(1ms);
  }

  world.clock.run_for(at_once);

  for (const auto& table : tables) {
    for (int i = 0; i < count; ++i) {
      const Entry* found = table->find(fmt::format("ledger-{}", i));
      ASSERT_TRUE(found != nullptr && found->running()) << i;
    }
  }
}

TEST_P(Names, AMalformedNameIsRefused) {
  const ServerProgram& server = start_server(1, volume, 0, "../shards");

  world.clock.run_for(at_once);

  EXPECT_THAT(server.refusal, HasSubstr("malformed"));
  EXPECT_TRUE(control.items.empty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, Names, ::testing::Range(0, replica_count));

TEST(NamesCache, KeepsEntriesAndIsDroppedIfDamaged) {
  const testing::ScratchFolder scratch;
  const Path file = scratch.path() / "cache";
  Entry entry;
  entry.set_name("ledger-0");
  ASSERT_TRUE(open_cache(file)->save({entry}));

  EXPECT_EQ(open_cache(file)->entries.at(0).name(), "ledger-0");

  std::string bytes = read_file(file).value();
  bytes.back() ^= 1;
  ASSERT_TRUE(replace_file(file, bytes));
  EXPECT_TRUE(open_cache(file)->entries.empty());
}

TEST(NamesCache, AnotherSitesIsSetAside) {
  const testing::ScratchFolder scratch;
  const Path file = scratch.path() / "cache";
  const auto first = [] { return SiteId{1}; };
  ASSERT_TRUE(open_cache(file, first)->save({Entry()}));
  ASSERT_TRUE(open_cache(file)->save({Entry()}));
  EXPECT_EQ(open_cache(file, first)->entries.size(), 1);

  EXPECT_TRUE(open_cache(file, [] { return SiteId{2}; })->entries.empty());

  EXPECT_EQ(open_cache(scratch.path() / "cache.0000000000000001", first)->entries.size(), 1);
}

/// One replica and one node, each with a table of its own. They give their sites' IDs in this
/// order.
class TwoTables : public ::testing::TestWithParam<std::pair<SiteId, SiteId>> {
 protected:
  struct Program {
    Program(sim::Machine& machine, SiteId site, const std::vector<Entry>& entries)
        : port(machine.network().listen({machine.host(), 1}).value()),
          control(machine.loop(), data),
          cached{.entries = entries,
                 .save = [](const auto&) { return Result<>{}; },
                 .site = [site] { return site; },
                 .lacked_site = true} {
      if (machine.host() == "node") {
        table = subscribe_node(machine.loop(), machine.network(), *port, {{"names", 1}}, cached,
                               [](const auto&) {});
      } else {
        replica.emplace(machine.loop(), machine.network(), *port, control,
                        Replica::Options{.nodes = {{"node", 1}}, .cached = cached});
      }
    }

    std::unique_ptr<io::Port> port;
    testing::ControlData data;
    testing::MemoryStore control;
    Cached cached;
    std::unique_ptr<Subscriber> table;
    std::optional<Replica> replica;
  };

  static std::vector<Entry> one_name() {
    Entry entry;
    entry.set_name("ledger-0");
    entry.set_binding(1);
    return {entry};
  }

  const bool are_one_site = GetParam().second != SiteId{2};
  sim::World world{1};
  sim::Machine names{world, "names"};
  sim::Machine node{world, "node"};
};

TEST_P(TwoTables, ANodeTakesOnlyItsOwnSitesNames) {
  names.start<Program>(GetParam().first, one_name());
  const Program& program = node.start<Program>(GetParam().second, std::vector<Entry>());

  world.clock.run_for(3s);

  EXPECT_EQ(program.table->find("ledger-0") != nullptr, are_one_site);
}

TEST_P(TwoTables, AReplicaRecallsOnlyItsOwnSitesNames) {
  const Program& program = names.start<Program>(GetParam().first, std::vector<Entry>());
  node.start<Program>(GetParam().second, one_name());

  world.clock.run_for(3s);

  EXPECT_EQ(!program.replica->entries().empty(), are_one_site);
}

TEST_P(TwoTables, ANodeKeepsATableThatHadNoIdOnlyIfItIsOfItsSitesVolumes) {
  std::vector<Entry> bound = one_name();
  bound[0].set_volume("ours");
  std::vector<Entry> retired = one_name();
  retired[0].set_binding(2);
  retired[0].add_former_volumes(are_one_site ? "ours" : "theirs");
  names.start<Program>(SiteId{1}, bound);
  node.start<Program>(SiteId{1}, retired);
  world.clock.run_for(3s);

  names.cut_power();
  const Program& emptied = names.start<Program>(SiteId{1}, std::vector<Entry>());
  world.clock.run_for(3s);

  EXPECT_EQ(emptied.replica->entries().at(0).binding(), are_one_site ? 2 : 1);
}

INSTANTIATE_TEST_SUITE_P(SameOtherOrNone, TwoTables,
                         ::testing::Values(std::pair(SiteId{1}, SiteId{1}),
                                           std::pair(SiteId{1}, SiteId{2}),
                                           std::pair(SiteId{1}, SiteId{})));

/// The first start after an upgrade, with an empty replica. Of three nodes, "stray" has the table
/// of another site, in which the name is retired.
class OldTables : public ::testing::Test {
 protected:
  struct Program {
    Program(sim::Machine& machine, testing::ControlData* data, std::vector<Entry>* disk)
        : port(machine.network().listen({machine.host(), 1}).value()),
          control(machine.loop(), *data) {
      const std::vector<io::Address> nodes = {{"stray", 1}, {"first", 1}, {"second", 1}};
      const auto save = [disk](std::vector<Entry> entries) {
        *disk = std::move(entries);
        return Result<>{};
      };
      const Cached cached{
          .entries = *disk, .save = save, .site = [] { return SiteId{1}; }, .lacked_site = true};
      if (machine.host() == "names") {
        replica.emplace(machine.loop(), machine.network(), *port, control,
                        Replica::Options{.nodes = nodes, .cached = cached});
      } else {
        table = subscribe_node(
            machine.loop(), machine.network(), *port, {{"names", 1}}, cached, [](const auto&) {},
            nodes);
      }
    }

    std::unique_ptr<io::Port> port;
    testing::MemoryStore control;
    std::unique_ptr<Subscriber> table;
    std::optional<Replica> replica;
  };

  OldTables() {
    ours.set_name("ledger-0");
    ours.set_binding(1);
    ours.set_volume(std::string(16, 'v'));
    theirs.set_name("ledger-0");
    theirs.set_binding(2);
    theirs.add_former_volumes(std::string(16, 'w'));
  }

  const Program& start(sim::Machine& machine, std::vector<Entry> table) {
    const Program& program =
        machine.start<Program>(&data, &(disks[machine.host()] = std::move(table)));
    world.clock.run_for(10s);
    return program;
  }

  Entry ours;
  Entry theirs;
  testing::ControlData data;
  std::map<std::string, std::vector<Entry>> disks;
  sim::World world{1};
  sim::Machine names{world, "names"};
  sim::Machine stray{world, "stray"};
  sim::Machine first{world, "first"};
  sim::Machine second{world, "second"};
};

TEST_F(OldTables, AnEmptyReplicaChecksThemAgainstTheControlStore) {
  const Program& node = start(first, {});
  testing::MemoryStore control(first.loop(), data);
  names::bind(control, ours, [](const auto&) {});
  start(stray, {theirs});

  start(names, {});

  EXPECT_EQ(node.table->find("ledger-0")->volume(), ours.volume());
  EXPECT_EQ(disks["stray"].at(0).volume(), ours.volume());
}

TEST_F(OldTables, WithNoBindingsLeftItWaitsUntilMostAgree) {
  start(stray, {theirs});
  start(first, {ours});
  EXPECT_TRUE(start(names, {}).replica->entries().empty());

  start(second, {ours});

  EXPECT_EQ(disks["names"].at(0).volume(), ours.volume());
  EXPECT_EQ(disks["stray"].at(0).volume(), ours.volume());
}

TEST_F(OldTables, WithNoReplicaNoNodeGoesByAnUncheckedOne) {
  const Program& holder = start(stray, {theirs});
  const Program& borrower = start(first, {});

  EXPECT_EQ(holder.table->find("ledger-0"), nullptr);
  EXPECT_EQ(borrower.table->find("ledger-0"), nullptr);
}

TEST_F(OldTables, OneWithOnlyOtherNamesIsDroppedToo) {
  theirs.set_name("ledger-1");
  start(stray, {theirs});

  start(names, {ours});

  ASSERT_EQ(disks["stray"].size(), 1);
  EXPECT_EQ(disks["stray"][0].name(), "ledger-0");
}

TEST(NamesCache, ANewerFormatIsRefusedAndNotRebuilt) {
  const testing::ScratchFolder scratch;
  const Path file = scratch.path() / "cache";
  Cache cache;
  cache.set_version(2);
  const std::string body = cache.SerializeAsString();
  const auto sum = std::bit_cast<std::array<char, 8>>(hash64(body));
  ASSERT_TRUE(replace_file(file, std::string(sum.begin(), sum.end()) + body));

  EXPECT_EQ(open_cache(file).error().code, ENOTSUP);
}

}  // namespace
}  // namespace perdure::names
