#include "tests/joined_sim/site.h"

#include <google/protobuf/io/coded_stream.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <ranges>

#include "base/invariant.h"
#include "coordinator/coordinator.h"
#include "io/multiplexer.h"
#include "node/node.h"
#include "sim/tunnels.h"
#include "volumes/replicated/inquiry.h"

/// The library leaves this friend for tests to define. Without it a map's entries are serialized in
/// a random order, which changes how well a checkpoint compresses.
void google::protobuf::internal::MapTestForceDeterministic() {
  io::CodedOutputStream::SetDefaultSerializationDeterministic();
}

namespace perdure::joined_sim {
namespace {

/// Nothing runs it, but it is uploaded, stored and read back as any other.
constexpr std::string_view executable = "a program";

/// Gives each process its own fake kernels.
class Kernels final : public kernel::Factory {
 public:
  explicit Kernels(Site& site) : others_(site.fleet_kernels) {
    for (call_sim::ProcessModel& model : site.processes)
      by_name.try_emplace(model.process_name(), model);
  }

  Result<std::unique_ptr<kernel::Kernel>> create(outside::Outside& outside,
                                                 const outside::Spec& spec, Fd trace,
                                                 const kernel::Origin& origin) override {
    return of(spec).create(outside, spec, std::move(trace), origin);
  }
  Result<std::unique_ptr<kernel::Kernel>> restore(outside::Outside& outside,
                                                  const outside::Spec& spec, Fd trace,
                                                  std::string_view saved,
                                                  image::Source& source) override {
    return of(spec).restore(outside, spec, std::move(trace), saved, source);
  }

  std::map<std::string, call_sim::FakeKernels> by_name;

 private:
  kernel::Factory& of(const outside::Spec& spec) {
    const auto found = by_name.find(spec.name());
    return found != by_name.end() ? found->second : others_;
  }

  kernel::Factory& others_;
};

struct CoordinatorProgram {
  CoordinatorProgram(sim::Machine& machine, testing::ControlData& data,
                     const coordinator::Coordinator::Options& options)
      : control(machine.loop(), data),
        coordinator(machine.loop(), machine.network(), control, options) {}

  testing::MemoryStore control;
  coordinator::Coordinator coordinator;
};

/// A program that keeps whatever `begin` returns.
struct Command {
  Command(sim::Machine& /*machine*/, const std::function<std::shared_ptr<void>()>& begin)
      : kept(begin()) {}

  std::shared_ptr<void> kept;
};

FileId executable_id() {
  const Fd file(::memfd_create("executable", MFD_CLOEXEC));
  INVARIANT(write_all(file.get(), executable).has_value());
  return process::identify(file.get()).value();
}

}  // namespace

class Host::Program {
 public:
  Program(sim::Machine& machine, Host& host)
      : network_(io::accept_trunks(machine.loop(), machine.network())),
        port_(network_->listen({machine.host(), 1}).value()),
        tunnels_(*network_),
        paths_(machine.loop(), *network_, tunnels_) {
    Site& site = host.site_;
    std::vector<io::Address> nodes;
    std::vector<calls::Paths::Node> relays;
    for (const auto& [id, address] : site.addresses()) {
      nodes.push_back(address);
      if (address != port_->address()) relays.push_back({address, address.host});
    }
    paths_.set_nodes(machine.host(), relays);
    auto launcher = std::make_unique<ServerHost>(site.world, machine.loop(), port_->address(),
                                                 nodes, host.job_latency_, site.record);
    servers = launcher.get();
    auto factory = std::make_unique<Kernels>(site);
    kernels = factory.get();
    auto opened = node::Node::open(
        machine.loop(), *network_, *port_,
        {.self = NodeId{host.number_},
         .nodes = site.addresses(),
         .names = call_sim::replica_addresses(),
         .shard_count = site.shape.shards,
         .folder = host.folder.path(),
         .planned_servers = {site.shape.servers.begin(), site.shape.servers.end()},
         .memory = {.bytes = 1ULL << 40},
         .paths = paths_,
         .launcher = std::move(launcher),
         .stand_ins = node::StandIns{machine.disk(), std::move(factory), site.shape.log_file_bytes,
                                     site.shape.limits}});
    if (!opened) spdlog::critical("{}: {}", machine.host(), opened.error().message);
    node = std::move(opened).value();
  }

 private:
  std::unique_ptr<io::Network> network_;
  std::unique_ptr<io::Port> port_;
  sim::Tunnels tunnels_;
  calls::Paths paths_;

 public:
  std::unique_ptr<node::Node> node;
  /// These two are the node's.
  ServerHost* servers = nullptr;
  Kernels* kernels = nullptr;
};

Host::Host(Site& site, std::size_t number, const Path& folder)
    : machine(site.world, fmt::format("node-{}", number)),
      folder(folder),
      site_(site),
      number_(number) {
  machine.disk().set_size(site.shape.disk_bytes);
  set_job_latency(site.shape.job_latency);
}

void Host::start() { program_ = &machine.start<Program>(*this); }

void Host::crash(bool power_cut) {
  Folder::Image image = folder.image();
  machine.disk().freeze_after(0, nullptr);
  power_cut ? machine.cut_power() : machine.kill();
  if (power_cut && Folder::lose_power(image, site_.world.chance.next())) {
    ++site_.record.counts["a power cut lost writes to a node's folder"];
  }
  folder.restore(image);
}

void Host::set_job_latency(sim::Latency latency) {
  machine.set_job_latency(job_latency_ = latency);
}

Host::Backup Host::back_up() const {
  Backup backup{machine.disk().image(), folder.image()};
  Folder::lose_power(backup.folder, site_.world.chance.next());
  return backup;
}

void Host::restore(const Backup& backup) {
  crash(true);
  machine.disk().restore(backup.store);
  folder.restore(backup.folder);
}

ServerHost& Host::servers() const { return *program_->servers; }

call_sim::FakeKernels& Host::kernels_of(std::size_t process) const {
  return program_->kernels->by_name.at(site_.processes[process].process_name());
}

bool Host::is_refilled() const {
  return !program_->node->has_replicas() || program_->node->is_refilled();
}

Site::Site(std::uint64_t seed, Shape chosen)
    : shape(std::move(chosen)), world(seed), random_bytes_(seed_random_bytes(seed)) {
  spdlog::set_level(std::getenv("PERDURE_SIM_LOG") ? spdlog::level::info : spdlog::level::critical);
  google::protobuf::internal::MapTestForceDeterministic();
  world.fabric.set_latency(shape.network_latency);
  for (const auto& routine : shape.routines)
    processes.push_back({processes.size(), record, routine});
  for (std::size_t i = 0; i < shape.nodes; ++i) {
    hosts.emplace_back(*this, i, scratch_.path() / std::to_string(i));
  }
  for (std::size_t i = 0; i < call_sim::replica_count; ++i) {
    names.emplace_back(world, i, control_).machine.set_job_latency(shape.job_latency);
  }
}

Site::~Site() {
  coordinator.kill();
  for (call_sim::NamesHost& replica : names) replica.machine.kill();
  for (Host& host : hosts) host.machine.kill();
}

std::map<NodeId, io::Address> Site::addresses() const {
  std::map<NodeId, io::Address> addresses;
  for (const Host& host : hosts)
    addresses.emplace(addresses.size(), io::Address{host.machine.host(), 1});
  return addresses;
}

std::vector<coordinator::NodePlace> Site::places() const {
  std::vector<coordinator::NodePlace> places;
  for (const auto& [id, at] : addresses()) places.push_back({id, at.host, at.host, at.host});
  return places;
}

void Site::start_stopped(std::uint64_t percent) {
  const auto is_due = [&](const sim::Machine& machine) {
    return !machine.running() && world.chance.percent(percent);
  };
  for (call_sim::NamesHost& replica : names) {
    if (is_due(replica.machine)) replica.start();
  }
  for (Host& host : hosts) {
    if (is_due(host.machine)) host.start();
  }
  if (!is_due(coordinator)) return;
  coordinator.start<CoordinatorProgram>(
      control_, coordinator::Coordinator::Options{.roll = {places(), addresses()},
                                                  .shard_count = shape.shards,
                                                  .patience = shape.patience});
}

bool Site::found() {
  start_stopped(100);
  const auto create = [&](std::size_t server) {
    return ask_volume(server, volumes::Request::CREATE).has_value();
  };
  return std::ranges::all_of(std::views::iota(0UZ, shape.servers.size()), create) &&
         std::ranges::all_of(std::views::iota(0UZ, processes.size()),
                             std::bind_front(&Site::spawn, this));
}

void Site::add_executable(outside::Spec& spec) {
  spec.set_executable(executable_id().bytes());
  spec.set_executable_size(executable.size());
  spec.set_uid(1000);
}

bool Site::spawn(std::size_t process) {
  remote::Request spawn;
  spawn.mutable_spawn()->set_process(ProcessId{1, process}.bytes());
  add_executable(*spawn.mutable_spawn()->mutable_spec() = processes[process].make_spec());
  return ask_with_program(processes[process].process_name(), spawn).has_value();
}

std::optional<remote::Reply> Site::ask_with_program(const std::string& name,
                                                    const remote::Request& request) {
  remote::Request upload;
  upload.mutable_upload()->set_bytes(std::string(executable));
  upload.mutable_upload()->set_last(true);
  for (const Instant end = world.clock.now() + deadline; world.clock.now() < end;) {
    std::optional<remote::Reply> reply = ask(name, request);
    if (!reply || !reply->needs_executable()) return reply;
    ask(name, upload);
  }
  return std::nullopt;
}

std::unique_ptr<remote::Client> Site::make_client(sim::Machine& machine) const {
  return std::make_unique<remote::Client>(machine.loop(), machine.network(), addresses(),
                                          shape.shards, [](auto&&...) { return Result<>(); });
}

std::optional<remote::Reply> Site::ask(const std::string& name, remote::Request request) {
  std::optional<Result<remote::Reply>> reply;
  request.set_name(name);
  console_.start<Command>([&] {
    std::shared_ptr client = make_client(console_);
    client->ask(request, [&](Result<remote::Reply> given) { reply = std::move(given); });
    return client;
  });
  world.clock.run_until([&] { return reply.has_value(); }, deadline);
  console_.kill();
  // A command repeats a change of a fleet that has been forgotten meanwhile.
  if (reply && !*reply && request.has_fleet() && reply->error().code == ESTALE)
    return remote::Reply();
  if (reply && !*reply) record.violation("P9: {}: {}", request.name(), reply->error().message);
  return reply && *reply ? std::optional(**reply) : std::nullopt;
}

std::optional<volumes::Reply> Site::ask_volume(std::size_t server, volumes::Request::Kind kind) {
  auto layout = std::make_shared<volumes::Layout>(volumes::Layout::after(shape.shards));
  for (const NodeId home : coordinator::homes_in_turn(places())) {
    layout->homes.emplace_back(home, addresses().at(home));
  }
  const std::string& name = shape.servers[server];
  volumes::Request request;
  request.set_kind(kind);
  request.mutable_settings()->set_name(name);
  request.mutable_settings()->set_kind(name.substr(0, name.find('-')));
  std::optional<volumes::Reply> reply;
  console_.start<Command>([&] {
    return std::make_shared<volumes::Inquiry>(console_.loop(), console_.network(), layout,
                                              VolumeId{.high = 7, .low = server}, request,
                                              [&](const volumes::Reply& given) { reply = given; });
  });
  world.clock.run_until([&] { return reply.has_value(); }, deadline);
  console_.kill();
  return reply;
}

std::optional<volumes::VolumeStatus> Site::describe(std::size_t server) {
  const auto reply = ask_volume(server, volumes::Request::DESCRIBE);
  if (!reply || reply->listing().volumes().empty()) return std::nullopt;
  return reply->listing().volumes(0);
}

const call_sim::Program* Site::program_of(std::size_t process) {
  remote::Request request;
  request.set_command(remote::Request::DESCRIBE);
  const std::optional<remote::Reply> reply = ask(process, request);
  if (!reply || reply->process().state() != remote::ProcessInfo::running) return nullptr;
  const Host& owner = hosts.at(reply->process().node());
  return owner.machine.running() ? &owner.kernels_of(process).program() : nullptr;
}

}  // namespace perdure::joined_sim
