// What a NodeStore does for "store.admin/2".

#include <set>

#include "store/log/status.h"
#include "store/node_store.h"

namespace perdure::store {

void NodeStore::on_admin(const AdminRequest& request, AdminService::Respond respond) {
  PendingReply pending{.respond = std::move(respond)};
  if (const Result<> done = carry_out(request, pending); !done) {
    pending.reply.set_error(done.error().message);
  }
  if (request.hold_elections()) {
    context_.elections_held = election_hold_ticks;
    replicas_.stir_all();
  }
  auto queue_reply =
      lifetime_.guard([this, pending = std::move(pending), is_stop = request.quiesce()]() mutable {
        // Any one disk of a site that was stopped on purpose should hold all of its shards.
        if (is_stop) {
          pending.spread_until = ticks_ + spreading_ticks;
          pending.erase_until = ticks_ + erasing_ticks;
          eraser_.hurry();
        }
        replies_.push_back(std::move(pending));
        turn_.schedule();
      });
  if (request.quiesce()) return context_.owner.on_quiesce(std::move(queue_reply));
  queue_reply();
}

Result<> NodeStore::carry_out(const AdminRequest& request, PendingReply& pending) {
  const bool founds = !request.create().empty() || !request.accept_loss().empty();
  if (request.has_site()) {
    TRY(identity_.take(request.site(), founds ? Sponsor::founder : Sponsor::coordinator));
  }
  TRY(learn_addresses(request));
  if (exclusions_.take(request)) replicas_.stir_all();
  for (const ShardConfig& config : request.create()) {
    TRY(create(config));
    pending.created.emplace_back(config.shard());
  }
  const auto note = [&](const Result<>& outcome) {
    if (!outcome) pending.reply.add_refusals(outcome.error().message);
  };
  const auto hand_over = [&](const HandOver& wish) -> Result<> {
    return TRY(find_replica(wish.shard()))->hand_over(NodeId{wish.heir()});
  };
  const auto vouch = [&](std::uint64_t shard) -> Result<> {
    return TRY(find_replica(shard))->vouch();
  };
  for (const std::uint64_t shard : request.vouch()) note(vouch(shard));
  for (const ShardConfig& config : request.propose()) note(propose(config));
  for (const HandOver& wish : request.hand_over()) note(hand_over(wish));
  for (const ShardConfig& config : request.accept_loss()) note(accept_loss(config));
  for (const VoidReplica& old : request.tell_of_era()) {
    if (const auto replica = find_replica(old.shard())) (*replica)->approach(NodeId{old.node()});
  }
  if (!request.has_seek_all_but()) return {};
  for (const NodeId node : mesh_.other_nodes()) {
    if (std::ranges::count(request.seek_all_but().nodes(), node.value()) == 0) mesh_.meet(node);
  }
  return {};
}

Result<> NodeStore::learn_addresses(const AdminRequest& request) {
  if (request.addresses().empty()) return {};
  for (const auto& [number, text] : request.addresses()) {
    const NodeId node{number};
    if (is_sure_of_address(node)) continue;
    const io::Address address = TRY(io::Address::parse(text));
    options_.nodes[node] = address;
    told_addresses_.note(node, address);
  }
  on_new_addresses();
  return {};
}

bool NodeStore::is_sure_of_address(NodeId node) const {
  return options_.nodes.contains(node) && !told_addresses_.is_in_doubt(node);
}

void NodeStore::set_addresses(const std::map<NodeId, io::Address>& nodes) {
  for (const auto& [node, address] : nodes) told_addresses_.settle(node);
  if (std::ranges::includes(options_.nodes, nodes)) return;
  for (const auto& [node, address] : nodes) {
    if (std::exchange(options_.nodes[node], address) != address)
      told_addresses_.note(node, address);
  }
  on_new_addresses();
}

void NodeStore::on_new_addresses() {
  for (Replica& replica : replicas_.all()) replica.on_new_addresses();
  replicas_.stir_all();
}

std::map<NodeId, std::string> NodeStore::addresses() const {
  std::map<NodeId, std::string> texts;
  for (const auto& [node, address] : options_.nodes) texts.emplace(node, address.text());
  return texts;
}

Result<> NodeStore::create(const ShardConfig& config) {
  TRY(check_config(config, options_));
  if (!has_role(config, options_.self)) {
    return fail(EINVAL, "node-{} is no member of shard {}", options_.self.value(), config.shard());
  }
  if (!damaged_files_.empty()) {
    return fail(EEXIST, "node-{} holds a damaged log, so the site is not new",
                options_.self.value());
  }
  TRY(identity_.join(identity_.mark().value_or(SiteMark{}), Sponsor::founder));
  Replica* replica = replicas_.stir(ShardId{config.shard()});
  Log& log = (replica != nullptr ? *replica : replicas_.add({.config = config})).log();
  if (!same_config(config, log.config())) {
    return fail(EEXIST, "shard {} exists on node-{} with another configuration", config.shard(),
                options_.self.value());
  }
  // A shard that has had a ballot is not new, whoever says so. This replica must be proven.
  if (log.promise() == Ballot{}) log.make_whole();
  return {};
}

Result<> NodeStore::accept_loss(const ShardConfig& config) {
  TRY(check_shape(config));
  TRY(identity_.join(identity_.mark().value_or(SiteMark{}), Sponsor::founder));
  Replica* replica = replicas_.stir(ShardId{config.shard()});
  if (replica == nullptr) replica = &replicas_.add({.config = config, .removed = true});
  return replica->accept_loss(loop_.wall_time());
}

Result<> NodeStore::propose(const ShardConfig& config) {
  return TRY(find_replica(config.shard()))->propose(config);
}

Result<Replica*> NodeStore::find_replica(std::uint64_t shard) {
  if (Replica* replica = replicas_.stir(ShardId{shard})) return replica;
  return fail(ENOENT, "node-{} has no replica of shard {}", options_.self.value(), shard);
}

void NodeStore::send_replies() {
  const auto is_durable = [&](ShardId shard) {
    const Log& log = replica_of(shard).log();
    return log.durable() && log.durable()->whole == log.whole();
  };
  for (PendingReply& pending : std::exchange(replies_, {})) {
    if ((ticks_ < pending.spread_until && std::ranges::any_of(replicas_.all(), is_spreading)) ||
        (ticks_ < pending.erase_until && (eraser_.is_wanted() || ticks_ < erased_everywhere_at_))) {
      replies_.push_back(std::move(pending));
      continue;
    }
    if (!std::ranges::all_of(pending.created, is_durable)) {
      if (wal_.trouble().empty()) {
        replies_.push_back(std::move(pending));
        continue;
      }
      pending.reply.set_error(wal_.trouble());
    }
    describe_node(pending.reply);
    pending.respond(pending.reply);
  }
}

Delays NodeStore::delays() const {
  Delays delays = delay_meter_.delays();
  delays.set_link_us(context_.commit_time.answers.quickest() / 1us);
  delays.set_checkpoint_us(blobs_.scheduler().lag() / 1us);
  return delays;
}

void NodeStore::describe_node(AdminReply& reply) const {
  reply.set_node(options_.self.value());
  if (identity_.mark()) *reply.mutable_site() = *identity_.mark();
  *reply.mutable_disk() = room_.status();
  *reply.mutable_delays() = delays();
  reply.set_recovering(context_.owner.is_recovering());
  reply.set_is_troubled(!is_calm());
  exclusions_.describe(reply);
  for (const NodeId node : mesh_.other_nodes()) {
    if (mesh_.connected(node)) reply.add_peers(node.value());
  }
  std::set<std::uint64_t> unknown;
  for (ShardStatus& shard : status()) {
    for (const NodeId node : named_nodes(shard.config())) {
      if (!is_sure_of_address(node)) unknown.insert(node.value());
    }
    *reply.add_shards() = std::move(shard);
  }
  reply.mutable_unknown_nodes()->Add(unknown.begin(), unknown.end());
  context_.owner.weigh(reply);
}

}  // namespace perdure::store
