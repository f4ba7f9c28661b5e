// The foreground commands of a site's control parts: names, coordinator and etcd.

#include "cli/command.h"
#include "cli/commands.h"
#include "cli/watching/target_list.h"
#include "coordinator/coordinator.h"
#include "health/alerting.h"
#include "legacy/volumes/import.h"
#include "names/cache.h"
#include "names/protocol.h"
#include "names/replica/replica.h"
#include "serving/volume_shards.h"
#include "site/config/site_file.h"
#include "site/config/site_watch.h"
#include "site/etcd/member.h"
#include "site/identity/founding.h"
#include "site/identity/manifest.h"
#include "site/identity/names_identity.h"
#include "site/lifecycle/precedence.h"
#include "site/monitoring/exporter.h"
#include "volumes/retirement.h"

namespace perdure::cli {
namespace {

using site::Kind;

/// Tells of each change to site.toml, so that parts can be added to a running site, or moved.
class RollWatch {
 public:
  RollWatch(const site::Context& context, std::function<void(const site::Site&)> on_change)
      : loop_(*context.loop), on_change_(std::move(on_change)), file_(context.site.file) {
    look();
  }

 private:
  void look() {
    timer_ = loop_.after(1s, [this] { look(); });
    if (const std::optional<site::Site> site = file_.look()) on_change_(*site);
  }

  io::Loop& loop_;
  std::function<void(const site::Site&)> on_change_;
  site::SiteWatch file_;
  Hold timer_;
};

names::RetireVolumes retire_through_shards(const site::Context& context) {
  return [&context](const names::Entry& entry, Task done) {
    // Every node that this part began with may have been replaced.
    const auto layout =
        serving::volume_layout(site::read_site(context.site.file).value_or(context.site));
    auto retirement = std::make_unique<volumes::Retirement>(
        *context.loop, *context.network, layout, volumes::former_volumes_of(entry),
        volumes::Retirement::Mode::retire, std::move(done));
    return Hold([kept = std::move(retirement)] {});
  };
}

/// This may wait for nodes on machines that start later, so the part already counts as started. It
/// hangs up on callers meanwhile, who would take a missing service for another release.
Result<names::Cached> await_own_table(const site::PartContext& context, SiteId recorded) {
  std::vector<Hold> serving;
  for (const std::string_view service : {names::register_service, names::table_service,
                                         names::peer_service, names::reread_service}) {
    serving.push_back(context.port->serve(std::string(service), [](std::unique_ptr<io::Link>) {}));
  }
  const site::Exporter exporter(context, *context.port, context.part,
                                {.report = [](metrics::Page&) {}});
  return site::open_own_table(context, recorded);
}

/// `recorded` is the ID in site.toml. If the file gets one that is not the table's, this stops and
/// gives that.
Result<std::optional<SiteId>> serve_names(const site::PartContext& context, SiteId recorded) {
  const auto peers_in = [&](const site::Site& site) {
    std::vector<io::Address> peers = site.addresses_of(Kind::names);
    std::erase(peers, context.part.address);
    // This one may have been taken out of the file.
    peers.resize(std::min(peers.size(), names::replicas_max - 1));
    return peers;
  };
  const names::Cached cached = TRY(await_own_table(context, recorded));
  std::optional<SiteId> other_id;
  const auto control = context.control_store();
  auto replica = std::make_unique<names::Replica>(
      *context.loop, *context.network, *context.port, *control,
      names::Replica::Options{.peers = peers_in(context.site),
                              .nodes = context.site.addresses_of(Kind::node),
                              .cached = cached,
                              .retire_volumes = retire_through_shards(context)});
  const RollWatch roll_watch(context, [&](const site::Site& site) {
    replica->set_peers(peers_in(site));
    if (site.id == SiteId{} || site.id == recorded || site.id == cached.site()) return;
    other_id = site.id;
    context.loop->stop();
  });
  TargetList targets(context);
  const auto list_targets = [&](std::function<void(std::string)> done) {
    targets.make(replica->entries(), std::move(done));
  };
  const site::Exporter exporter(
      context, *context.port, context.part,
      {.report = [&](metrics::Page& page) { replica->report(page); }, .targets = list_targets});
  if (!other_id) context.run();
  // Its own saver must have stopped before the last save.
  std::vector<names::Entry> entries = std::exchange(replica, nullptr)->entries();
  TRY(cached.save(std::move(entries)));
  return other_id;
}

Result<int> run_names(const site::PartContext& context) {
  // After a restart every call waits for it, beside a node that outweighs it nine to one.
  std::ignore = site::take_precedence();
  std::optional<SiteId> recorded = context.site.id;
  while (recorded) recorded = TRY(serve_names(context, *recorded));
  return 0;
}

Result<int> run_coordinator(const site::PartContext& context) {
  const site::Site& site = context.site;
  const auto control = context.control_store();
  site::stamp_folder(context.part, site.id);
  site::FoundingCheck founding(context, *control);
  std::optional<volumes::Import> import;
  const auto begin_import = [&](const auto& nodes, volumes::Import::Done done) {
    import.emplace(*context.loop, *context.network, nodes, volumes::Layout::after(site.shard_count),
                   std::move(done));
  };
  coordinator::Coordinator coordinator(
      *context.loop, *context.network, *control,
      {.name = context.part.name,
       .roll = {site.node_places(), site.node_addresses()},
       .shard_count = site.shard_count,
       .patience = site.patience,
       .may_found = std::bind_front(&site::FoundingCheck::check, &founding),
       .import = begin_import});
  site::Site latest = site;
  const RollWatch watch(context, [&](const site::Site& now) {
    latest = now;
    coordinator.set_roll({now.node_places(), now.node_addresses()});
  });
  health::Alerting alerting(context);
  const site::Exporter exporter(
      context, *context.port, context.part,
      {.report =
           [&](metrics::Page& page) {
             coordinator.report(page);
             site::list_other_nodes(latest, page);
           },
       .complete = std::bind_front(&health::Alerting::report, &alerting)});
  context.run();
  return 0;
}

Result<int> run_etcd(const site::PartContext& context) {
  // A member with no data may be part of a founding, which changes the ID in site.toml.
  if (!site::has_log(context.part)) {
    site::stamp_folder(context.part, {});
  } else if (TRY(site::site_of_folder(context.part)) == SiteId{}) {
    site::stamp_folder(context.part, context.site.id);
  }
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
