#include "tests/copies_sim/site.h"

#include <spdlog/spdlog.h>

#include "base/invariant.h"
#include "calls/make_client.h"
#include "calls/protocol.h"
#include "kit/sqlite/open.h"
#include "names/bindings.h"
#include "names/replica/replica.h"
#include "process/history/shard_log.h"
#include "servers/ledger/ledger.h"
#include "store/open.h"
#include "tests/call_sim/sqlite_disk.h"
#include "tests/store/whole_log_owner.h"
#include "volumes/retirement.h"
#include "volumes/shard_service.h"

namespace perdure::copies_sim {
namespace {

const std::string ledger_name = "ledger-0";
const std::vector<io::Address> names_addresses{{"names-0", 1}, {"names-1", 1}};

std::map<NodeId, io::Address> node_addresses() {
  std::map<NodeId, io::Address> addresses;
  for (std::size_t i = 0; i < node_count; ++i)
    addresses[NodeId{i}] = {fmt::format("node-{}", i), 1};
  return addresses;
}

std::shared_ptr<const volumes::Layout> volume_layout() {
  auto layout = std::make_shared<volumes::Layout>(volumes::Layout::after(shard_count));
  std::ranges::copy(node_addresses(), std::back_inserter(layout->homes));
  return layout;
}

Hold retire_former_volumes(sim::Machine* machine, const names::Entry& binding, Task done) {
  auto retirement = std::make_unique<volumes::Retirement>(
      machine->loop(), machine->network(), volume_layout(), volumes::former_volumes_of(binding),
      volumes::Retirement::Mode::retire, std::move(done));
  return Hold([kept = std::move(retirement)] {});
}

/// One ballot of a shard. It treats its log as a courier and a history would.
class Opener {
 public:
  Opener(io::Loop& loop, store::Store& store, calls::Client& client, Load& load, ShardId shard,
         Ballot ballot, const std::vector<store::Record>& records)
      : log(store, shard, ballot, records.empty() ? store::LogIndex{} : records.back().index),
        loop_(loop),
        client_(client),
        load_(load) {
    for (const store::Record& stored : records) {
      process::Record record;
      INVARIANT(record.ParseFromString(stored.payload));
      if (!record.process().empty()) load_.exposed.insert(record.process());
    }
    rest();
  }

  process::ShardLog log;

 private:
  void rest() {
    next_ = loop_.after(loop_.random() % 20'000 * 1us,
                        [this] { log.shard().value() < load_.shards ? attach() : rest(); });
  }

  void attach() {
    process_ = {loop_.random(), loop_.random()};
    session_ = client_.open_session({process_, "opener", log.shard(), log.ballot()},
                                    {.on_outcome = std::bind_front(&Opener::on_outcome, this),
                                     .on_mismatch = [](CallId) { INVARIANT(false); },
                                     .on_fenced = [] {}});
    calls::Request request;
    *request.mutable_operation() = calls::make_operation(PERDURE_OP_ATTACH);
    send(CallId{1}, std::move(request));
  }

  void open_account(const calls::Capability& root) {
    calls::Request request;
    request.set_handle(1);
    request.set_sequence(1);
    *request.mutable_capability() = root;
    *request.mutable_operation() =
        calls::make_operation(PERDURE_OP_OPEN_ACCOUNT, {1}, {process_.hex()});
    append("", [this, request] { send(CallId{2}, request); });
  }

  void send(CallId call, calls::Request request) {
    request.set_process(process_.bytes());
    session_->send(call, ledger_name, std::make_shared<const calls::Request>(std::move(request)));
  }

  void on_outcome(CallId call, const calls::Outcome& outcome) {
    INVARIANT(outcome.error() == 0);
    if (call == CallId{1}) return open_account(outcome.opened());
    append(process_.hex(), [this] {
      load_.exposed.insert(process_.hex());
      if (loop_.random() % 2 == 0) log.forget(std::exchange(records_, {}));
      if (loop_.random() % 2 == 0) log.trim(log.appended().next());
      rest();
    });
  }

  void append(const std::string& account, Task on_committed) {
    process::Record record;
    record.set_process(account);
    records_.push_back(log.append(record, {}));
    log.when_committed(records_.back(), std::move(on_committed));
  }

  io::Loop& loop_;
  calls::Client& client_;
  Load& load_;
  ProcessId process_;
  std::unique_ptr<calls::Session> session_;
  std::vector<store::LogIndex> records_;
  Hold next_;
};

class NodeProgram final : public store::WholeLogOwner {
 public:
  NodeProgram(sim::Machine& machine, NodeId self, Load& load)
      : loop_(machine.loop()),
        load_(load),
        port_(machine.network().listen({machine.host(), 1}).value()),
        client_(calls::make_client(loop_, machine.network(), names_addresses)),
        store_(store::open(loop_, machine.network(), *port_, machine.disk(),
                           {.self = self, .nodes = node_addresses(), .log_file_bytes = 64 << 10},
                           *this)
                   .value()),
        volumes_(loop_, machine.network(), *port_, *store_) {}

  std::unique_ptr<store::Adoption> on_elected(ShardId shard, Ballot ballot) override {
    return volumes_.is_volume_shard(shard) ? volumes_.on_elected(shard, ballot)
                                           : WholeLogOwner::on_elected(shard, ballot);
  }
  void on_owned(ShardId shard, Ballot ballot, std::vector<store::Record> log) override {
    openers_.try_emplace(shard, loop_, *store_, *client_, load_, shard, ballot, log);
  }
  void on_committed(ShardId shard, store::LogIndex through) override {
    if (volumes_.is_volume_shard(shard)) return volumes_.on_committed(shard, through);
    openers_.at(shard).log.on_committed(through);
  }
  void on_lost(ShardId shard) override {
    openers_.erase(shard);
    volumes_.on_lost(shard);
  }
  void on_quiesce(Task) override {}
  void on_hand_over(ShardId, Task) override {}
  [[nodiscard]] bool is_recovering() const override { return false; }
  calls::Client& client() { return *client_; }

 private:
  io::Loop& loop_;
  Load& load_;
  std::unique_ptr<io::Port> port_;
  std::unique_ptr<calls::Client> client_;
  std::unique_ptr<store::Store> store_;
  std::map<ShardId, Opener> openers_;
  volumes::ShardService volumes_;
};

struct NamesProgram {
  NamesProgram(sim::Machine& machine, testing::ControlData& data, names::Replica::Options options)
      : port(machine.network().listen({machine.host(), 1}).value()),
        control(machine.loop(), data),
        replica(machine.loop(), machine.network(), *port, control, std::move(options)) {}

  std::unique_ptr<io::Port> port;
  testing::MemoryStore control;
  names::Replica replica;
};

struct LedgerProgram {
  LedgerProgram(sim::Machine& machine, const Path& folder, Fate& fate, bool logs_positions = true)
      : port(machine.network().listen({machine.host(), 1}).value()) {
    kit::ServerOptions options{
        .name = ledger_name,
        .audit = true,
        .register_server = kit::register_with(machine.loop(), machine.network(), names_addresses),
        .on_ready = [&fate] { fate.is_admitted = true; },
        .on_waiting = [&fate](const auto& reason) { fate.waits_for = reason; },
        .on_fatal = [&fate](const Error& error) { fate.failure = error; }};
    if (logs_positions) {
      options.open_position_log = [&machine](volumes::Start start, auto events) {
        return std::make_unique<volumes::PositionLog>(machine.loop(), machine.network(),
                                                      volume_layout(), std::move(start),
                                                      std::move(events));
      };
    }
    server =
        kit::serve(machine.loop(), *port, servers::open_ledger(folder).value(), std::move(options))
            .value();
  }

  std::unique_ptr<io::Port> port;
  std::unique_ptr<kit::Server> server;
};

struct Proposer {
  Proposer(sim::Machine& machine, const io::Address& node, const store::AdminRequest& request)
      : link(machine.network().dial(node, "store.admin/2")) {
    link->start({.on_message = [](std::string_view) {}, .on_close = [](const Error&) {}});
    link->send(request.SerializeAsString());
  }

  std::unique_ptr<io::Link> link;
};

struct Rebinder {
  Rebinder(sim::Machine& machine, testing::ControlData& data, const names::Entry& known,
           VolumeId volume)
      : control(machine.loop(), data) {
    names::rebind(control, known, volume,
                  [](const Result<>& done) { INVARIANT(done.has_value()); });
  }

  testing::MemoryStore control;
};

/// What `server retire` does once it has checked that the nodes answer.
struct Retirer {
  Retirer(sim::Machine& machine, testing::ControlData& data, const names::Entry& known,
          Task on_reported)
      : control(machine.loop(), data), report(std::move(on_reported)) {
    names::rebind(control, known, std::nullopt, [this, &machine](const Result<>& done) {
      INVARIANT(done.has_value());
      names::list_bindings(
          control, [this, &machine](const Result<std::vector<names::Entry>>& bindings) {
            asking = retire_former_volumes(&machine, bindings->front(), std::move(report));
          });
    });
  }

  testing::MemoryStore control;
  Task report;
  Hold asking;
};

std::set<std::string> stop_and_read(sim::Machine& machine, const Path& folder) {
  machine.disk().freeze_after(0, nullptr);
  machine.kill();
  std::set<std::string> accounts;
  INVARIANT(kit::sqlite::read_audit(folder, 0, [&](const kit::AuditRow& row) {
              if (row.code == PERDURE_OP_OPEN_ACCOUNT) accounts.insert(row.process.hex());
            }).has_value());
  return accounts;
}

struct Creator {
  explicit Creator(sim::Machine& machine) {
    for (const auto& [node, address] : node_addresses()) {
      store::AdminRequest request;
      for (std::size_t shard = 0; shard <= shard_count; ++shard) {
        const std::size_t outsider = shard == shard_count ? 0 : node_count - 1 - shard;
        if (node == NodeId{outsider}) continue;
        store::ShardConfig& config = *request.add_create();
        config.set_shard(shard);
        config.set_shard_count(shard_count);
        config.set_volume_shards(1);
        config.set_version(1);
        for (std::size_t i = shard; i < shard + node_count; ++i) {
          if (i % node_count != outsider) config.add_members(i % node_count);
        }
      }
      links.push_back(machine.network().dial(address, "store.admin/2"));
      links.back()->start({.on_message = [](std::string_view) {}, .on_close = [](const Error&) {}});
      links.back()->send(request.SerializeAsString());
    }
  }

  std::vector<std::unique_ptr<io::Link>> links;
};

}  // namespace

Site::Site(std::uint64_t seed, bool logs_positions)
    : world(seed),
      logs_positions_(logs_positions),
      sqlite_(call_sim::serve_sqlite_from(ledger.disk(), folder_.path())),
      twin_sqlite_(call_sim::serve_sqlite_from(twin.disk(), twin_folder_.path())) {
  spdlog::set_level(std::getenv("PERDURE_SIM_LOG") ? spdlog::level::info : spdlog::level::off);
  for (const auto& [node, address] : node_addresses()) nodes.emplace_back(world, address.host);
  for (const io::Address& address : names_addresses) names.emplace_back(world, address.host);
  caches_.resize(names.size());
  mend();
  start_ledger();
  create_shards();
}

Site::~Site() {
  stop_ledger();
  twin.kill();
  console.kill();
  for (sim::Machine& machine : nodes) machine.kill();
  for (sim::Machine& machine : names) machine.kill();
}

void Site::create_shards() {
  sim::Machine coordinator(world, "coordinator");
  coordinator.start<Creator>();
  INVARIANT(await_exposed(10));
}

void Site::start_node(std::size_t number) {
  clients[number] = &nodes[number].start<NodeProgram>(NodeId{number}, load).client();
}

void Site::start_names(std::size_t number) {
  names::Replica::Options options{.peers = {names_addresses[1 - number]},
                                  .cached = {.entries = caches_[number]}};
  options.cached.save = [this, number](std::vector<names::Entry> entries) -> Result<> {
    caches_[number] = std::move(entries);
    return {};
  };
  options.retire_volumes = std::bind_front(retire_former_volumes, &names[number]);
  names[number].start<NamesProgram>(control_, std::move(options));
}

void Site::start_ledger() {
  fate = {};
  ledger.start<LedgerProgram>(folder_.path(), fate, logs_positions_);
}

void Site::stop_ledger() {
  ledger.disk().freeze_after(0, nullptr);
  ledger.kill();
}

void Site::cut_ledger_from_names() {
  for (const sim::Machine& each : names) {
    world.fabric.cut(each.host(), ledger.host());
    world.fabric.cut(ledger.host(), each.host());
  }
}

void Site::start_rebound_twin(bool is_empty) {
  cut_ledger_from_names();
  if (!is_empty) twin.disk().restore(ledger.disk().image());
  sim::Machine operators(world, "operator");
  operators.start<Rebinder>(control_, caches_[0].front(),
                            kit::sqlite::renew_volume(twin_folder_.path()).value());
  world.clock.run_for(20ms);
  twin.start<LedgerProgram>(twin_folder_.path(), twin_fate);
}

void Site::start_retirement() {
  console.kill();
  console.start<Retirer>(control_, caches_[0].front(),
                         [this] { disk_at_retirement = ledger.disk().image(); });
}

void Site::start_twin() {
  cut_ledger_from_names();
  twin.disk().restore(ledger.disk().image());
  twin.start<LedgerProgram>(twin_folder_.path(), twin_fate);
}

void Site::propose(std::size_t node, std::size_t shard, const std::vector<std::uint64_t>& members) {
  store::AdminRequest request;
  store::ShardConfig& config = *request.add_propose();
  config.set_shard(shard);
  config.set_shard_count(shard_count);
  config.set_version(1);
  config.mutable_members()->Assign(members.begin(), members.end());
  sim::Machine coordinator(world, "coordinator");
  coordinator.start<Proposer>(node_addresses().at(NodeId{node}), request);
  world.clock.run_for(20ms);
}

void Site::mend() {
  world.fabric.heal();
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    if (!nodes[i].running()) start_node(i);
  }
  for (std::size_t i = 0; i < names.size(); ++i) {
    if (!names[i].running()) start_names(i);
  }
}

std::set<std::string> Site::read_accounts() { return stop_and_read(ledger, folder_.path()); }

std::set<std::string> Site::read_twin_accounts() {
  return stop_and_read(twin, twin_folder_.path());
}

bool Site::await_exposed(std::size_t more) {
  const std::size_t wanted = load.exposed.size() + more;
  return world.clock.run_until([&] { return load.exposed.size() >= wanted; }, 30s);
}

bool Site::await_verdict(Duration patience) {
  return world.clock.run_until([&] { return fate.is_admitted || fate.failure; }, patience);
}

}  // namespace perdure::copies_sim
