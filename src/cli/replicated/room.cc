#include "cli/replicated/room.h"

#include "coordinator/node_admin.h"
#include "volumes/layout.h"

namespace perdure::cli {

std::map<NodeId, std::uint64_t> ask_for_room(const site::Context& context, VolumeId volume) {
  const ShardId shard = volumes::Layout::after(context.site.shard_count).shard_of(volume);
  const auto is_its_shard = [&](const store::ShardStatus& status) {
    return status.config().shard() == shard.value() && !status.removed();
  };
  std::map<NodeId, std::uint64_t> room;
  bool is_done = false;
  coordinator::NodeAdmin nodes(*context.loop, *context.network, context.site.node_addresses());
  nodes.ask_all({}, 3s, [&](const auto& replies) {
    for (const auto& [node, reply] : replies) {
      if (reply && reply->disk().size_bytes() > 0 &&
          std::ranges::any_of(reply->shards(), is_its_shard)) {
        room.emplace(node, reply->disk().room_bytes());
      }
    }
    is_done = true;
    context.loop->stop();
  });
  while (!is_done) context.loop->run();
  return room;
}

}  // namespace perdure::cli
