#include "tests/hosting/site.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <list>

#include "base/invariant.h"
#include "names/beacon_watch.h"
#include "store/open.h"
#include "volumes/replicated/inquiry.h"
#include "volumes/shard_service.h"

namespace perdure::hosting::testing {
namespace {

namespace fs = std::filesystem;

constexpr ShardId shard{1};

VolumeId id_of(std::size_t volume) { return {.high = 7, .low = volume}; }

std::map<NodeId, io::Address> node_addresses() {
  std::map<NodeId, io::Address> addresses;
  for (std::size_t i = 0; i < node_count; ++i) {
    addresses[NodeId{i}] = {fmt::format("node-{}", i), 1};
  }
  return addresses;
}

/// A killed server takes a moment to end, as a process does.
class ModelLauncher final : public Launcher {
 public:
  struct Run {
    std::size_t volume = 0;
    Events events;
    std::optional<ModelServer> server;
    Hold ending;
    Lifetime lifetime;
  };

  ModelLauncher(Site& site, io::Loop& loop, io::Address owner)
      : site_(site), loop_(loop), owner_(std::move(owner)) {}

  Hold launch(const Order& order, Events events) override {
    Run& run = runs_.emplace_back(std::stoul(order.settings.name()), std::move(events));
    ++site_.launches;
    if (site_.starts_fail ||
        (site_.starts_fail_on && site_.nodes[*site_.starts_fail_on].host() == owner_.host)) {
      end(run, "could not be started");
    } else if (!site_.starts_hang) {
      run.server.emplace(site_.world, owner_, order, site_.clients.at(run.volume),
                         [this, &run](const Error& error) { end(run, error.message); });
      if (site_.slow_starts.contains(owner_.host))
        run.server->freeze(site_.slow_starts[owner_.host]);
    }
    return Hold(run.lifetime.guard([this, &run] { end(run, "was killed"); }));
  }

  [[nodiscard]] bool is_prepared() const override {
    return !site_.are_hosts_late && !site_.slow_starts.contains(owner_.host);
  }
  [[nodiscard]] Path log_of(const std::string& name) const override { return name + ".log"; }

  Run* find(std::size_t volume) {
    const auto found = std::ranges::find(runs_, volume, &Run::volume);
    return found == runs_.end() ? nullptr : &*found;
  }

  void end(Run& run, const std::string& how) {
    if (run.ending) return;
    run.ending =
        loop_.after(site_.world.chance.between(100us, 5ms), [this, &run, text = how]() mutable {
          auto on_ended = std::move(run.events.on_ended);
          const std::string kept = std::move(text);
          std::erase_if(runs_, [&](const Run& each) { return &each == &run; });
          on_ended(kept);
        });
  }

 private:
  Site& site_;
  io::Loop& loop_;
  io::Address owner_;
  std::list<Run> runs_;
};

struct Administrator {
  Administrator(sim::Machine& machine, const std::vector<std::uint64_t>& nodes,
                const store::AdminRequest& request) {
    for (const std::uint64_t node : nodes) {
      auto& link = links.emplace_back(
          machine.network().dial(node_addresses().at(NodeId{node}), "store.admin/2"));
      link->start({.on_message = [](std::string_view) {}, .on_close = [](const Error&) {}});
      link->send(request.SerializeAsString());
    }
  }

  std::vector<std::unique_ptr<io::Link>> links;
};

struct Inquirer {
  static std::shared_ptr<const volumes::Layout> layout() {
    const std::map<NodeId, io::Address> addresses = node_addresses();
    return std::make_shared<volumes::Layout>(volumes::Layout{
        .first_shard = shard.value(), .count = 1, .homes{addresses.begin(), addresses.end()}});
  }

  Inquirer(sim::Machine& machine, VolumeId volume, const volumes::Request& request,
           std::optional<volumes::Reply>& reply)
      : inquiry(machine.loop(), machine.network(), layout(), volume, request,
                [&reply](const volumes::Reply& given) { reply = given; }) {}

  volumes::Inquiry inquiry;
};

/// For Site::are_blobs_stuck.
struct StoreNetwork final : io::Network {
  struct StuckLink final : io::Link {
    void start(Events /*events*/) override {}
    void send(std::string_view /*message*/) override {}
    [[nodiscard]] std::size_t backlog_bytes() const override { return 0; }
  };

  StoreNetwork(sim::Machine& machine, const Site& site)
      : plain(machine.network()), host(machine.host()), site(site) {}
  std::unique_ptr<io::Link> dial(const io::Address& to, std::string_view service) override {
    const auto& stuck = site.hosts_with_stuck_blobs;
    if ((site.are_blobs_stuck || stuck.contains(host) || stuck.contains(to.host)) &&
        (service.starts_with("store.push") || service.starts_with("store.fetch")))
      return std::make_unique<StuckLink>();
    return plain.dial(to, service);
  }
  Result<std::unique_ptr<io::Port>> listen(const io::Address& at) override {
    return plain.listen(at);
  }

  io::Network& plain;
  std::string host;
  const Site& site;
};

}  // namespace

class Site::NodeProgram final : public store::Owner {
 public:
  NodeProgram(sim::Machine& machine, Site& site, std::size_t self)
      : port_(machine.network().listen({machine.host(), 1}).value()),
        store_network_(machine, site),
        store_(store::open(
                   machine.loop(), store_network_, *port_, machine.disk(),
                   {.self = NodeId{self}, .nodes = node_addresses(), .log_file_bytes = 256 << 10},
                   *this)
                   .value()),
        hosting_(machine.loop(), machine.network(), *port_, *store_,
                 {NodeId{self}, site.folder_of(self), make_launcher(site, machine.loop()), limits,
                  [this, &site](const std::string& name, names::Signal::Word word) {
                    site.signals[name].push_back(word);
                    if (beacons_) beacons_->signal(name, word);
                  },
                  [](const std::string& name) { return name == "new"; },
                  [&site] { return site.is_a_server_missed; }}),
        service_(machine.loop(), machine.network(), *port_, *store_, &hosting_) {}

  std::unique_ptr<store::Adoption> on_elected(ShardId id, Ballot ballot) override {
    return service_.on_elected(id, ballot);
  }
  void on_committed(ShardId id, store::LogIndex through) override {
    service_.on_committed(id, through);
  }
  void on_lost(ShardId id) override { service_.on_lost(id); }
  void on_quiesce(Task) override {}
  void on_hand_over(ShardId id, Task done) override { hosting_.on_hand_over(id, std::move(done)); }
  [[nodiscard]] bool delays_hand_over(ShardId id) const override {
    return hosting_.delays_hand_over(id);
  }
  void on_hand_over_given_up(ShardId id) override { hosting_.on_hand_over_given_up(id); }
  void on_asked_to_inherit(ShardId id, const store::HeirQuestion& question) override {
    hosting_.on_asked_to_inherit(id, question);
  }
  void on_inheritance_off(ShardId id) override { hosting_.on_inheritance_off(id); }
  [[nodiscard]] bool is_recovering() const override { return false; }

  void spread_signals(sim::Machine& machine, const io::Address& listener) {
    std::vector<io::Address> ring{port_->address(), listener};
    for (const auto& [node, address] : node_addresses()) {
      if (address != port_->address()) ring.push_back(address);
    }
    beacons_.emplace(machine.loop(), machine.network(), *port_, [](auto&) { return false; });
    beacons_->set_nodes(ring);
    beacons_->deny_doubts(std::bind_front(&Hosting::has_quorum, &hosting_));
  }

  store::Store& store() { return *store_; }
  ModelLauncher& launcher() { return *launcher_; }

 private:
  std::unique_ptr<Launcher> make_launcher(Site& site, io::Loop& loop) {
    auto launcher = std::make_unique<ModelLauncher>(site, loop, port_->address());
    launcher_ = launcher.get();
    return launcher;
  }

  std::unique_ptr<io::Port> port_;
  StoreNetwork store_network_;
  std::unique_ptr<store::Store> store_;
  ModelLauncher* launcher_ = nullptr;
  std::optional<names::BeaconWatch> beacons_;
  Hosting hosting_;
  volumes::ShardService service_;
};

Site::Site(std::uint64_t seed, Defect defect, bool has_spares) : world(seed) {
  spdlog::set_level(std::getenv("PERDURE_SIM_LOG") ? spdlog::level::info : spdlog::level::off);
  for (const auto& [node, address] : node_addresses()) {
    nodes.emplace_back(world, address.host).disk().set_size(48 << 20);
  }
  mend();

  std::vector<std::uint64_t> members{1, 2, 3, 4};
  store::AdminRequest request;
  store::ShardConfig& config = *request.add_create();
  config.set_shard(shard.value());
  config.set_shard_count(1);
  config.set_volume_shards(1);
  config.set_version(1);
  config.mutable_members()->Assign(members.begin(), members.end());
  if (has_spares) {
    for (const std::uint64_t spare : {0, 5}) config.add_spares(members.emplace_back(spare));
  }
  administer(members, request);
  INVARIANT(await([&] { return owner().has_value(); }));
  for (std::size_t volume = 0; volume < volume_count; ++volume) {
    ask(volumes::Request::CREATE, volume);
  }
  INVARIANT(await_replies() && await_copies());
  // Only now, since a defect may stop a volume for good.
  for (Clients& each : clients) each.defect = defect;
}

Site::~Site() {
  console_.kill();
  for (sim::Machine& machine : nodes) machine.kill();
}

void Site::start_node(std::size_t node) {
  programs_.at(node) = &nodes[node].start<NodeProgram>(*this, node);
  if (listener_) programs_.at(node)->spread_signals(nodes[node], *listener_);
}

void Site::spread_signals(const io::Address& listener) {
  listener_ = listener;
  for (std::size_t node = 0; node < node_count; ++node) {
    if (nodes[node].running()) programs_.at(node)->spread_signals(nodes[node], listener);
  }
}

void Site::mend() {
  world.fabric.heal();
  for (std::size_t node = 0; node < node_count; ++node) {
    if (!nodes[node].running()) start_node(node);
  }
}

bool Site::await(const std::function<bool()>& condition, Duration patience) {
  for (const Instant end = world.clock.now() + patience; !condition(); run_for(1ms)) {
    if (world.clock.now() >= end) return false;
  }
  return true;
}

bool Site::await_replies(std::uint64_t more) {
  std::array<std::uint64_t, volume_count> wanted{};
  std::ranges::transform(clients, wanted.begin(), [&](auto& each) { return each.replies + more; });
  return await(
      [&] { return std::ranges::equal(clients, wanted, std::greater_equal{}, &Clients::replies); });
}

bool Site::await_copies() {
  return await(
      [&] { return owner() && status().lacking_copies().empty() && status().ailing().empty(); });
}

void Site::set_writes(std::uint64_t percent, std::size_t bytes_max) {
  for (Clients& each : clients) {
    each.write_percent = percent;
    each.write_bytes_max = bytes_max;
  }
}

Path Site::folder_of(std::size_t node) const { return scratch_.path() / std::to_string(node); }

Path Site::folder_of(std::size_t node, std::size_t volume) const {
  return folder_of(node) / id_of(volume).hex();
}

void Site::wipe(std::size_t node) {
  lose_copies(node);
  nodes[node].disk().restore({});
}

void Site::lose_copies(std::size_t node) {
  nodes[node].cut_power();
  fs::remove_all(folder_of(node));
}

void Site::block_copy(std::size_t node, std::size_t volume) {
  nodes[node].cut_power();
  std::filesystem::remove_all(folder_of(node, volume));
  std::filesystem::create_symlink(folder_of(node, volume), folder_of(node, volume));
}

void Site::rot_copy(std::size_t node, std::size_t volume) {
  nodes[node].cut_power();
  const Path database = kit::sqlite::database_file(folder_of(node, volume));
  fs::remove(Path(database) += "-wal");
  if (const Result<Fd> file = open_file(database, O_WRONLY)) {
    INVARIANT(write_at(file->get(), 200, "rotten").has_value());
  }
}

void Site::back_up_copies(std::size_t node) {
  const Path backup = folder_of(node) += ".backup";
  fs::remove_all(backup);
  if (fs::exists(folder_of(node))) fs::copy(folder_of(node), backup, fs::copy_options::recursive);
}

void Site::restore_copies(std::size_t node) {
  lose_copies(node);
  const Path backup = folder_of(node) += ".backup";
  if (fs::exists(backup)) fs::copy(backup, folder_of(node), fs::copy_options::recursive);
}

volumes::Reply Site::ask(volumes::Request::Kind kind, std::size_t volume, bool is_stopped) {
  volumes::Request request;
  request.set_kind(kind);
  request.mutable_settings()->set_name(std::to_string(volume));
  request.mutable_settings()->set_is_stopped(is_stopped);
  return ask(request, volume);
}

volumes::Reply Site::ask(const volumes::Request& request, std::size_t volume) {
  std::optional<volumes::Reply> reply;
  console_.kill();
  console_.start<Inquirer>(id_of(volume), request, reply);
  INVARIANT(world.clock.run_until([&] { return reply.has_value(); }, 60s));
  console_.kill();
  return reply.value();
}

volumes::VolumeStatus Site::describe(std::size_t volume) {
  return ask(volumes::Request::DESCRIBE, volume).listing().volumes().at(0);
}

void Site::administer(const std::vector<std::uint64_t>& receivers,
                      const store::AdminRequest& request) {
  console_.kill();
  console_.start<Administrator>(receivers, request);
}

void Site::hand_over(std::size_t heir) {
  store::AdminRequest request;
  store::HandOver& wish = *request.add_hand_over();
  wish.set_shard(shard.value());
  wish.set_heir(heir);
  administer({owner().value()}, request);
}

void Site::replace_member(std::uint64_t leaver, std::uint64_t newcomer) {
  store::AdminRequest request;
  store::ShardConfig& config = *request.add_propose() = status().config();
  std::ranges::replace(*config.mutable_members(), leaver, newcomer);
  config.clear_spares();
  administer({owner().value()}, request);
}

void Site::append(std::string_view record) {
  programs_.at(owner().value())->store().append(shard, record, {});
}

void Site::accept_loss(std::uint64_t survivor) {
  store::AdminRequest request;
  *request.add_accept_loss() = programs_.at(survivor)->store().status().at(0).config();
  administer({survivor}, request);
}

std::optional<std::size_t> Site::owner() const {
  std::optional<std::size_t> best;
  std::uint64_t ballot = 0;
  for (std::size_t node = 0; node < node_count; ++node) {
    if (!nodes[node].running()) continue;
    for (const store::ShardStatus& status : programs_.at(node)->store().status()) {
      if (!status.owned() || status.ballot() < ballot) continue;
      best = node;
      ballot = status.ballot();
    }
  }
  return best;
}

store::ShardStatus Site::status() const {
  return programs_.at(owner().value())->store().status().at(0);
}

bool Site::is_member(std::uint64_t node) const {
  return std::ranges::count(status().config().members(), node) > 0;
}

std::size_t Site::log_bytes() const {
  std::size_t bytes = 0;
  programs_.at(owner().value())->store().peek(shard, [&](std::string_view record) {
    bytes += record.size();
  });
  return bytes;
}

std::optional<std::uint64_t> Site::last_rest() const {
  std::optional<std::uint64_t> rest;
  if (!owner()) return rest;
  programs_.at(*owner())->store().peek(shard, [&](std::string_view bytes) {
    const volumes::Record record = volumes::parse_record({}, bytes).value();
    if (record.has_rested_ballot()) rest = record.rested_ballot();
  });
  return rest;
}

ModelServer* Site::server_on(std::size_t node, std::size_t volume) const {
  auto* run = nodes[node].running() ? programs_.at(node)->launcher().find(volume) : nullptr;
  return run != nullptr && run->server ? &*run->server : nullptr;
}

void Site::crash_server(std::size_t node, std::size_t volume) const {
  if (server_on(node, volume) == nullptr) return;
  ModelLauncher& launcher = programs_.at(node)->launcher();
  launcher.end(*launcher.find(volume), "crashed");
}

void Site::look_at_copies() {
  for (std::size_t node = 0; node < node_count; ++node) {
    for (std::size_t volume = 0; volume < volume_count; ++volume) {
      const auto state = kit::copies::Copy::inspect(folder_of(node, volume));
      if (state) seen_on_disks_.emplace_back(volume, state->flushed);
    }
  }
}

std::size_t Site::uncommitted_copies() const {
  return std::ranges::count_if(seen_on_disks_, [&](const auto& seen) {
    return !clients.at(seen.first).is_committed(seen.second);
  });
}

std::uint64_t Site::wrong_replies() const {
  std::uint64_t count = 0;
  for (const Clients& each : clients) count += each.wrong_replies + each.unexpected_replies;
  return count;
}

}  // namespace perdure::hosting::testing
