#include "tests/volumes/site.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/invariant.h"
#include "names/table.h"
#include "store/open.h"
#include "volumes/replicated/inquiry.h"
#include "volumes/shard_service.h"

namespace perdure::volumes::testing {
namespace {

constexpr VolumeId volume{.high = 7, .low = 7};
constexpr ShardId shard{1};

std::map<NodeId, io::Address> node_addresses() {
  std::map<NodeId, io::Address> addresses;
  for (std::size_t i = 0; i < node_count; ++i) {
    addresses[NodeId{i}] = {fmt::format("node-{}", i), 1};
  }
  return addresses;
}

class NodeProgram final : public store::Owner {
 public:
  NodeProgram(sim::Machine& machine, NodeId self)
      : port_(machine.network().listen({machine.host(), 1}).value()),
        store_(store::open(machine.loop(), machine.network(), *port_, machine.disk(),
                           {.self = self, .nodes = node_addresses(), .log_file_bytes = 64 << 10},
                           *this)
                   .value()),
        service_(machine.loop(), machine.network(), *port_, *store_) {}

  std::unique_ptr<store::Adoption> on_elected(ShardId id, Ballot ballot) override {
    return service_.on_elected(id, ballot);
  }
  void on_committed(ShardId id, store::LogIndex through) override {
    service_.on_committed(id, through);
  }
  void on_lost(ShardId id) override { service_.on_lost(id); }
  void on_quiesce(Task) override {}
  void on_hand_over(ShardId, Task) override {}
  [[nodiscard]] bool is_recovering() const override { return false; }
  store::Store& store() { return *store_; }

 private:
  std::unique_ptr<io::Port> port_;
  std::unique_ptr<store::Store> store_;
  ShardService service_;
};

bool starts_with(const std::vector<std::uint64_t>& whole, std::span<const std::uint64_t> start) {
  return whole.size() >= start.size() && std::equal(start.begin(), start.end(), whole.begin());
}

class ServerProgram {
 public:
  ServerProgram(sim::Machine& machine, const std::shared_ptr<const Layout>& layout, Host& host,
                Clients& clients, Defect defect)
      : loop_(machine.loop()),
        host_(host),
        clients_(clients),
        defect_(defect),
        log_(loop_, machine.network(), layout, next_incarnation(),
             {.on_lineage = std::bind_front(&ServerProgram::is_on_lineage, this),
              .on_started =
                  [this] {
                    host_.has_started = true;
                    take_call();
                  },
              .on_waiting = [this](const std::string& reason) { host_.waits_for = reason; },
              .on_progress = [this] { send(); },
              .on_refused = [this](const Error& error) { host_.refusal = error.message; }}) {
    log_.begin();
  }

 private:
  struct Held {
    std::uint64_t commit = 0;
    Instant made_at;
    /// How many writes it shows, and how many had been shown when it was asked for.
    std::size_t writes = 0;
    std::size_t shown_before = 0;
    bool is_after_retirement = false;
  };

  Start next_incarnation() {
    std::vector<names::Position>& lineage = host_.folder.lineage;
    const names::Position previous = lineage.empty() ? names::Position() : lineage.back();
    names::Position& position = lineage.emplace_back();
    position.set_incarnation(previous.incarnation() + 1);
    position.set_nonce(loop_.random());
    position.set_commit(previous.commit() + 1);
    return {.name = "ledger-0",
            .volume = volume,
            .position = position,
            .previous = previous,
            .confirmed = host_.folder.confirmed};
  }

  bool is_on_lineage(const names::Position& position) {
    const bool is_on = std::ranges::any_of(host_.folder.lineage, [&](const names::Position& end) {
      return names::same_incarnation(position, end) && position.commit() <= end.commit();
    });
    if (!is_on) host_.refusal = "an old copy";
    return is_on;
  }

  void take_call() {
    if (host_.refusal) return;
    next_ = loop_.after(loop_.random() % 20'000 * 1us, [this] { take_call(); });
    names::Position& position = host_.folder.lineage.back();
    if (loop_.random() % 100 < clients_.write_percent) {
      host_.folder.writes.push_back(loop_.random());
      position.set_commit(position.commit() + 1);
    }
    held_.push_back({position.commit(), log_.prepare_reply(position.commit()),
                     host_.folder.writes.size(), clients_.shown.size(), clients_.is_retired});
    send();
  }

  [[nodiscard]] bool may_send(const Held& reply) const {
    return log_.allows(defect_ == Defect::replies_before_the_commit ? 0 : reply.commit,
                       defect_ == Defect::reads_without_a_lease ? Instant::min() : reply.made_at);
  }

  void send() {
    host_.folder.confirmed = log_.confirmed();
    for (; !held_.empty() && may_send(held_.front()); held_.pop_front()) {
      const Held& reply = held_.front();
      const auto writes = std::span(host_.folder.writes).first(reply.writes);
      ++host_.replies;
      clients_.retired_replies += reply.is_after_retirement ? 1 : 0;
      if (reply.writes >= reply.shown_before && starts_with(clients_.shown, writes)) continue;
      if (reply.writes > clients_.shown.size() &&
          starts_with(host_.folder.writes, clients_.shown)) {
        clients_.shown.assign(writes.begin(), writes.end());
      } else {
        ++clients_.wrong_replies;
      }
    }
  }

  io::Loop& loop_;
  Host& host_;
  Clients& clients_;
  Defect defect_;
  std::deque<Held> held_;
  PositionLog log_;
  Hold next_;
};

Request probe_request() {
  Request request;
  request.set_kind(Request::PROBE);
  return request;
}

struct Prober {
  Prober(sim::Machine& machine, const std::shared_ptr<const Layout>& layout,
         std::optional<Reply>& reply)
      : inquiry(machine.loop(), machine.network(), layout, volume, probe_request(),
                [&reply](const Reply& given) { reply = given; }) {}

  Inquiry inquiry;
};

struct Retirer {
  Retirer(sim::Machine& machine, const std::shared_ptr<const Layout>& layout, Clients& clients)
      : retirement(machine.loop(), machine.network(), layout, {volume}, Retirement::Mode::retire,
                   [&clients] { clients.is_retired = true; }) {}

  Retirement retirement;
};

struct Coordinator {
  Coordinator(sim::Machine& machine, const std::vector<std::uint64_t>& nodes,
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

}  // namespace

Site::Site(std::uint64_t seed, Defect defect) : world(seed), defect_(defect) {
  spdlog::set_level(std::getenv("PERDURE_SIM_LOG") ? spdlog::level::info : spdlog::level::off);
  const std::map<NodeId, io::Address> addresses = node_addresses();
  layout_ = std::make_shared<Layout>(
      Layout{.first_shard = shard.value(), .count = 1, .homes{addresses.begin(), addresses.end()}});
  for (const auto& [node, address] : addresses) nodes.emplace_back(world, address.host);
  mend();

  const std::vector<std::uint64_t> members{1, 2, 3, 4};
  store::AdminRequest request;
  store::ShardConfig& config = *request.add_create();
  config.set_shard(shard.value());
  config.set_shard_count(1);
  config.set_volume_shards(1);
  config.set_version(1);
  config.mutable_members()->Assign(members.begin(), members.end());
  console.start<Coordinator>(members, request);
  start_server(original);
  INVARIANT(await_replies(original, 10));
  console.kill();
}

Site::~Site() {
  original.machine.kill();
  twin.machine.kill();
  console.kill();
  for (sim::Machine& machine : nodes) machine.kill();
}

void Site::start_node(std::size_t number) {
  stores_[number] = &nodes[number].start<NodeProgram>(NodeId{number}).store();
}

void Site::start_server(Host& host) {
  host.machine.kill();
  host.has_started = false;
  host.refusal.reset();
  const auto layout = std::make_shared<Layout>(*layout_);
  layout->last_members = host.last_members;
  layout->on_members = [&host](const auto& members) { host.last_members = members; };
  host.machine.start<ServerProgram>(layout, host, clients, defect_);
}

Reply Site::probe() {
  std::optional<Reply> reply;
  console.kill();
  console.start<Prober>(layout_, reply);
  INVARIANT(world.clock.run_until([&] { return reply.has_value(); }, 30s));
  console.kill();
  return *reply;
}

void Site::start_retirement() {
  console.kill();
  console.start<Retirer>(layout_, clients);
}

std::optional<std::size_t> Site::owner() const {
  for (const auto& [number, store] : stores_) {
    if (nodes[number].running() && std::ranges::any_of(store->status(), &store::ShardStatus::owned))
      return number;
  }
  return std::nullopt;
}

std::size_t Site::log_length() const {
  std::size_t records = 0;
  stores_.at(owner().value())->peek(shard, [&](std::string_view) { ++records; });
  return records;
}

bool Site::replace_member(std::uint64_t leaver, std::uint64_t newcomer) {
  const auto present = [&] { return stores_.at(owner().value())->status().front(); };
  store::AdminRequest request;
  store::ShardConfig& config = *request.add_propose() = present().config();
  std::ranges::replace(*config.mutable_members(), leaver, newcomer);
  console.kill();
  console.start<Coordinator>(std::vector<std::uint64_t>{owner().value()}, request);
  return world.clock.run_until(
      [&] {
        return owner() && owner() != leaver && !present().changing() &&
               std::ranges::is_permutation(present().config().members(), config.members());
      },
      30s);
}

void Site::mend() {
  world.fabric.heal();
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    if (!nodes[i].running()) start_node(i);
  }
}

bool Site::await_replies(const Host& host, std::uint64_t more, Duration patience) {
  const std::uint64_t wanted = host.replies + more;
  return world.clock.run_until([&] { return host.replies >= wanted; }, patience);
}

bool Site::await_verdict(const Host& host) {
  return world.clock.run_until([&] { return host.has_started || host.refusal; }, 30s);
}

}  // namespace perdure::volumes::testing
