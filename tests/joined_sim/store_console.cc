#include "tests/joined_sim/store_console.h"

namespace perdure::joined_sim {
namespace {

using coordinator::NodeAdmin;

struct Asker {
  Asker(sim::Machine& machine, const Site& site, const NodeAdmin::Requests& requests,
        std::optional<NodeAdmin::Replies>& replies)
      : admin(machine.loop(), machine.network(), site.addresses()) {
    admin.ask_each(requests, 1s, [&replies](const NodeAdmin::Replies& got) { replies = got; });
  }

  NodeAdmin admin;
};

}  // namespace

NodeAdmin::Replies StoreConsole::ask(const NodeAdmin::Requests& requests) {
  std::optional<NodeAdmin::Replies> replies;
  machine_.start<Asker>(site_, requests, replies);
  site_.world.clock.run_until([&] { return replies.has_value(); }, Site::deadline);
  machine_.kill();
  return replies.value();
}

coordinator::ShardView StoreConsole::view_of(std::size_t shard) {
  NodeAdmin::Requests requests;
  for (const auto& [node, address] : site_.addresses()) requests[node];
  return coordinator::Survey(ask(requests), site_.shape.shards).shards.at(shard);
}

bool StoreConsole::hand_over(const coordinator::ShardView& shard, NodeId heir) {
  NodeAdmin::Requests requests;
  store::HandOver& wish = *requests[shard.owner.value()].add_hand_over();
  wish.set_shard(shard.config().shard());
  wish.set_heir(heir.value());
  const Result<store::AdminReply> reply = ask(requests).at(shard.owner.value());
  return reply && reply->refusals().empty();
}

}  // namespace perdure::joined_sim
