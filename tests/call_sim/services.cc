#include "tests/call_sim/services.h"

#include "io/multiplexer.h"
#include "kit/sqlite/open.h"
#include "names/bindings.h"
#include "servers/ledger/ledger.h"
#include "servers/queue/queue.h"
#include "tests/base/scratch_folder.h"
#include "tests/call_sim/sqlite_disk.h"
#include "tests/call_sim/watched_port.h"
#include "tests/control/memory_store.h"

namespace perdure::call_sim {
namespace {

struct ReplicaProgram {
  ReplicaProgram(sim::Machine& machine, testing::ControlData& data, names::Replica::Options options)
      : network(io::accept_trunks(machine.loop(), machine.network())),
        port(network->listen({machine.host(), 1}).value()),
        control(machine.loop(), data),
        replica(machine.loop(), machine.network(), *port, control, std::move(options)) {}

  std::unique_ptr<io::Network> network;
  std::unique_ptr<io::Port> port;
  testing::MemoryStore control;
  names::Replica replica;
};

std::string kind_of(const std::string& name) { return name.substr(0, name.find('-')); }

/// Any service, but for leaving some calls and some replies to the next batch.
class Hesitant final : public kit::Service {
 public:
  Hesitant(io::Loop& loop, std::unique_ptr<kit::Service> inner)
      : loop_(loop), inner_(std::move(inner)) {}

  bool must_follow_commit(const kit::Call&) override { return loop_.random() % 2 == 0; }
  Result<kit::Outcome> perform(const kit::Call& call) override {
    kit::Outcome outcome = TRY(inner_->perform(call));
    if (!calls::is_read(call.operation) && loop_.random() % 3 == 0) call.context.answer_later();
    return outcome;
  }

  Result<> start(kit::Context& context) override { return inner_->start(context); }
  Result<kit::Object> attach(kit::Context& context, std::string_view folder) override {
    return inner_->attach(context, folder);
  }
  void close(kit::Context& context, const kit::Holder& holder, const kit::Object& object) override {
    inner_->close(context, holder, object);
  }
  void end_process(kit::Context& context, ProcessId process) override {
    inner_->end_process(context, process);
  }
  void end_all_processes(kit::Context& context) override { inner_->end_all_processes(context); }

 private:
  io::Loop& loop_;
  std::unique_ptr<kit::Service> inner_;
};

struct ServerProgram {
  ServerProgram(sim::Machine& machine, const std::string& name, const Path& folder,
                const Habits& habits, std::optional<Error>& failure, Record& record)
      : port(machine.loop(), machine.network().listen({machine.host(), habits.port}).value()),
        shard(machine.loop(), [this, &habits] {
          habits.lacks_shard ? shard.set_after(50ms) : registrar->on_logged();
        }) {
    const auto open = kind_of(name) == "ledger" ? servers::open_ledger : servers::open_queue;
    const auto enrol = [&](names::Registration registration, names::Registrar::Events events) {
      port.watch(record, registration.nonce, events);
      registration.awaits_shard = habits.lacks_shard || habits.is_replicated;
      registration.is_replicated = habits.is_replicated;
      if (registration.awaits_shard) shard.set_after(50ms);
      auto made = kit::register_with(machine.loop(), machine.network(), replica_addresses(),
                                     habits.nodes)(registration, std::move(events));
      registrar = made.get();
      return made;
    };
    const auto start = [&]() -> Result<> {
      kit::Program program = TRY(open(folder));
      if (habits.hesitates) {
        program.service = std::make_unique<Hesitant>(machine.loop(), std::move(program.service));
      }
      server = TRY(kit::serve(machine.loop(), port, std::move(program),
                              {.name = name,
                               .audit = true,
                               .batches_on_loop = habits.batches_on_loop,
                               .register_server = enrol,
                               .on_fatal = [this, &failure](const Error& error) {
                                 shard.cancel();
                                 failure = error;
                               }}));
      return {};
    };
    if (const Result<> started = start(); !started) failure = started.error();
  }

  WatchedPort port;
  io::Timer shard;
  /// The server's.
  names::Registrar* registrar = nullptr;
  std::unique_ptr<kit::Server> server;
};

/// A server makes its folder on the real disk, and keeps only its table of seals there.
Path folder_of(const std::string& host) {
  static const testing::ScratchFolder scratch;
  return scratch.path() / host;
}

}  // namespace

std::vector<io::Address> replica_addresses() {
  std::vector<io::Address> addresses(replica_count);
  for (std::size_t i = 0; i < replica_count; ++i) addresses[i] = {fmt::format("names-{}", i), 1};
  return addresses;
}

NamesHost::NamesHost(sim::World& world, std::size_t number, testing::ControlData& control)
    : machine(world, replica_addresses()[number].host), control_(control) {}

void NamesHost::start() {
  names::Replica::Options options{.peers = replica_addresses(), .cached = {.entries = cache_}};
  std::erase(options.peers, io::Address{machine.host(), 1});
  options.cached.save = [this](std::vector<names::Entry> entries) -> Result<> {
    cache_ = std::move(entries);
    return {};
  };
  machine.start<ReplicaProgram>(control_, std::move(options));
}

names::Entry NamesHost::saved(const std::string& name) const {
  const auto found = std::ranges::find(cache_, name, &names::Entry::name);
  return found == cache_.end() ? names::Entry() : *found;
}

bool NamesHost::remembers_beyond(const std::vector<kit::AuditRow>& rows) const {
  const auto start = std::find_if(rows.rbegin(), rows.rend(), [](const kit::AuditRow& row) {
    return row.kind == kit::audit_kind::start;
  });
  return start != rows.rend() && std::ranges::any_of(cache_, [&](const names::Entry& entry) {
           const names::Position& at = entry.position();
           return same(kit::digest_of(entry.volume()), start->results.strings(0)) &&
                  std::pair(at.incarnation(), at.commit()) >
                      std::pair(rows.back().incarnation, rows.back().position);
         });
}

ServerHost::ServerHost(sim::World& world, std::size_t number, std::string name, Record& record)
    : machine(world, fmt::format("server-{}", number)),
      name(std::move(name)),
      record_(record),
      folder_(folder_of(machine.host())),
      sqlite_(serve_sqlite_from(machine.disk(), folder_)) {}

void ServerHost::start() { machine.start<ServerProgram>(name, folder_, habits, failure_, record_); }

void ServerHost::crash(bool power_cut) {
  machine.disk().freeze_after(0, nullptr);
  power_cut ? machine.cut_power() : machine.kill();
  failure_.reset();
}

void ServerHost::swap_disks(ServerHost& other) {
  const sim::Disk::Image own = machine.disk().image();
  machine.disk().restore(other.machine.disk().image());
  other.machine.disk().restore(own);
  const Path aside = folder_.parent_path() / "aside";
  for (const Path& folder : {folder_, other.folder_}) std::filesystem::create_directories(folder);
  std::filesystem::rename(folder_, aside);
  std::filesystem::rename(other.folder_, folder_);
  std::filesystem::rename(aside, other.folder_);
}

std::vector<kit::AuditRow> ServerHost::audit() {
  std::vector<kit::AuditRow> rows;
  // A disk that no server has started on has no table. Lost rows would show as lost effects.
  std::ignore = kit::sqlite::read_audit(folder_, 0, [&](const auto& row) { rows.push_back(row); });
  return rows;
}

void ServerHost::save_volumes(bool destroyed) {
  const std::size_t known = record_.volumes.size();
  std::size_t current = 0;
  for (kit::AuditRow& row : audit()) {
    if (row.kind == kit::audit_kind::start) {
      const kit::Digest& id = row.results.strings(0);
      const auto has_id = [&](const Volume& volume) { return same(volume.id, id); };
      current = std::ranges::find_if(record_.volumes, has_id) - record_.volumes.begin();
      if (current == record_.volumes.size()) record_.volumes.push_back({id, {}, destroyed});
    }
    if (current >= known) record_.volumes[current].rows.push_back(std::move(row));
  }
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): it is changed below.
void ServerHost::rebind(sim::World& world, testing::ControlData& control, names::Entry known) {
  const sim::Latency none;
  sim::Loop loop(world.clock, world.chance, none);
  testing::MemoryStore store(loop, control);
  bool is_done = false;
  control.available = true;
  known.set_name(name);
  known.set_kind(kind_of(name));
  names::rebind(store, known, kit::sqlite::renew_volume(folder_).value(),
                [&](const Result<>& rebound) { is_done = rebound.has_value(); });
  if (!world.clock.run_until([&] { return is_done; }, 1s)) record_.violation("a rebind failed");
}

}  // namespace perdure::call_sim
