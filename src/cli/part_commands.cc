// The foreground commands of a site's control parts: names, coordinator and etcd.

#include "cli/command.h"
#include "cli/commands.h"
#include "coordinator/coordinator.h"
#include "names/replica/cache.h"
#include "names/replica/replica.h"
#include "site/etcd/member.h"

namespace perdure::cli {
namespace {

using site::Kind;

Result<int> run_names(const site::PartContext& context) {
  std::vector<io::Address> peers = context.site.addresses_of(Kind::names);
  std::erase(peers, context.part.address);
  const Path cache = context.part.dir / "cache";
  const auto control = context.control_store();
  auto replica = std::make_unique<names::Replica>(
      *context.loop, *context.network, *context.port, *control,
      names::Replica::Options{.peers = std::move(peers),
                              .cached = names::load_cache(cache),
                              .save = std::bind_front(names::save_cache, cache)});
  context.run();
  // Its own saver must have stopped before the last save.
  std::vector<names::Entry> entries = std::exchange(replica, nullptr)->entries();
  TRY(names::save_cache(cache, std::move(entries)));
  return 0;
}

Result<int> run_coordinator(const site::PartContext& context) {
  coordinator::Coordinator::Options options{.addresses = context.site.node_addresses(),
                                            .shard_count = context.site.shard_count};
  for (const site::Part& node : context.site.parts_of(Kind::node)) {
    options.nodes.push_back({NodeId{node.number}, node.machine.name, node.machine.rack});
  }
  const auto control = context.control_store();
  const coordinator::Coordinator coordinator(*context.loop, *context.network, *control,
                                             std::move(options));
  context.run();
  return 0;
}

Result<int> run_etcd(const site::PartContext& context) {
  return std::unexpected(site::become_etcd(context));
}

}  // namespace

void add_part_commands(CLI::App& app) {
  add_part_command(app, Kind::names, "Run a replica of the name service in the foreground",
                   run_names);
  add_part_command(app, Kind::coordinator, "Run a coordinator in the foreground", run_coordinator);
  add_part_command(app, Kind::etcd, "Run a member of the site's etcd in the foreground", run_etcd);
}

}  // namespace perdure::cli
