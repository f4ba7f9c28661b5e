#include <spdlog/spdlog.h>

#include "cli/command.h"
#include "cli/commands.h"
#include "cli/private_files.h"
#include "cli/relays.h"
#include "guest/host/host_check.h"
#include "host/private_links.h"
#include "io/timer.h"
#include "net/tunnels.h"
#include "node/allocator.h"
#include "node/node.h"
#include "remote/value_relay.h"
#include "serving/child_launcher.h"
#include "serving/launch_beacons.h"
#include "site/config/node_size.h"
#include "site/config/site_file.h"
#include "site/config/site_watch.h"
#include "site/identity/hot_copy.h"
#include "site/identity/lone_node.h"
#include "site/identity/manifest.h"
#include "site/identity/mount_watch.h"
#include "site/identity/node_identity.h"
#include "site/identity/part_folder.h"
#include "site/lifecycle/precedence.h"
#include "site/monitoring/exporter.h"

namespace perdure::cli {
namespace {

node::Options options_of(const site::PartContext& context, site::Vintage vintage, bool is_hot_copy,
                         site::NodeIdentity& identity, const site::LogWitness& witness,
                         calls::Paths& paths, const std::string& site_text) {
  const site::Site& site = context.site;
  const site::Part& part = context.part;
  net::Loop& loop = *context.loop;
  std::set<std::string> servers;
  for (const site::Part& other : site.parts) {
    if (is_server(other.kind)) servers.insert(other.name);
  }
  const store::Resources size = site::size_of_node(site, part, site::size_of_host());
  const bool is_judged = vintage == site::Vintage::current && !is_hot_copy;
  const auto check_last_batch = [&site, &part, &witness, is_judged](std::uint64_t batch) {
    return is_judged ? site::check_last_batch(site, part, witness, batch) : Result<>();
  };
  return {.self = NodeId{part.number},
          .nodes = site.node_addresses(),
          .names = site.addresses_of(site::Kind::names),
          .shard_count = site.shard_count,
          .folder = part.dir(),
          .is_old_copy = vintage == site::Vintage::old,
          .is_hot_copy = is_hot_copy,
          .may_join = std::bind_front(&site::NodeIdentity::may_join, &identity),
          .check_folder =
              [lock = site::FileWatch(site::lock_file(part))]() mutable { lock.exit_if_gone(); },
          .check_last_batch = check_last_batch,
          .note_last_batch = [&witness](std::uint64_t batch) { witness.note(batch); },
          .site = [&identity] { return identity.id(); },
          .hidden = private_paths(site, *part.machine),
          .trace_socket = part.machine->trace_socket,
          .planned_servers = std::move(servers),
          .size = size,
          .memory = {.bytes = size.memory_bytes(),
                     .reserve = size.memory_bytes() > 0 ? site::rack_reserve(site) : 0,
                     .free_on_host = site::free_memory_of_host},
          .paths = paths,
          .launcher = serving::make_child_launcher(context, site_text),
          .controls = {.run = [&loop] { loop.run(); }, .stop = [&loop] { loop.stop(); }},
          .rack = part.machine->rack,
          .withheld_ports = site.withheld_ports};
}

/// A node must start on a full disk.
void warn_unless(const Result<>& done) {
  if (!done) spdlog::warn("{}", done.error().message);
}

/// The folder is the node's current one from now on.
void count_start(const site::PartContext& context) {
  warn_unless(site::mark_running(context.part.dir()));
  warn_unless(site::count_start(context.site, context.part));
}

Result<int> run_node(const site::PartContext& context) {
  for (const guest::HostCheck& check : guest::check_host()) {
    if (!check.ok) return fail(ENOTSUP, "this machine lacks {}: {}", check.check, check.remedy);
  }
  if (const Result<> taken = site::take_precedence(); !taken) {
    spdlog::info("the node keeps the priority that it was started with: {}", taken.error().message);
  }
  const site::Vintage vintage = TRY(site::check_starts(context.site, context.part));
  const bool is_hot_copy = TRY(site::is_hot_copy(context.part.dir()));
  if (is_hot_copy) {
    spdlog::warn("{} was copied from a node that had not been stopped, so it must catch up first",
                 context.part.dir().string());
  }
  site::NodeIdentity identity(context, TRY(site::site_of_folder(context.part)));
  site::LogWitness witness = TRY(site::log_witness_of(context.site, context.part));
  const auto begin_witnessing = [&] { warn_unless(site::begin_witnessing(context.part, witness)); };
  node::purge_in_background();
  const auto tunnels = net::make_tunnels(*context.loop, context.keys);
  calls::Paths paths(*context.loop, *context.network, *tunnels);
  set_relays(paths, context.site, context.part);
  std::string site_text = TRY(read_file(context.site.file));
  const auto node = TRY(node::Node::open(
      *context.loop, *context.network, *context.port,
      options_of(context, vintage, is_hot_copy, identity, witness, paths, site_text)));
  bool is_counted = !is_hot_copy && (vintage == site::Vintage::uncounted ||
                                     (vintage == site::Vintage::current && node->has_replicas()));
  if (is_counted) {
    count_start(context);
    begin_witnessing();
  } else if (!is_hot_copy) {
    warn_unless(site::mark_running(context.part.dir()));
  }
  auto counter = is_counted ? nullptr : context.loop->make_worker("count", 1);
  const site::Exporter exporter(context, *context.port, context.part,
                                {.report = [&](metrics::Page& page) { node->report(page); }});
  remote::ValueRelay values(*context.loop, *context.network, *context.port,
                            context.site.node_addresses(), context.site.shard_count);
  serving::LaunchBeacons launches(*context.loop, *context.network);
  launches.set_site(context.site, *context.part.machine);
  // A store believes only the machine that it finds at a node's address.
  site::SiteWatch file(context.site.file);
  io::Timer next_look(*context.loop, [&] {
    next_look.set_after(1s);
    if (!is_counted && node->is_refilled()) {
      is_counted = true;
      counter->run([&context] { count_start(context); }, begin_witnessing);
    }
    if (const std::optional<site::Site> site = file.look()) {
      node->set_addresses(site->node_addresses());
      node->set_names(site->addresses_of(site::Kind::names));
      values.set_nodes(site->node_addresses());
      set_relays(paths, *site, context.part);
      launches.set_site(*site, *context.part.machine);
      for (const Path& secret : secret_files(*site))
        warn_unless(host::make_private(context.part.machine->dir, secret));
      // The file may have been edited again since that look.
      Result<std::string> text = read_file(site->file);
      if (text && text != site_text && site::parse_site(*text, site->file)) site_text = *text;
    }
  });
  next_look.set_after(1s);
  context.run();
  node->finish();
  if (!is_counted && node->is_refilled()) count_start(context);
  counter.reset();
  if (site::is_hot_copy(context.part.dir()) == false) site::mark_stopped(context.part.dir());
  if (node->awaits_host()) ::_exit(0);
  return 0;
}

}  // namespace

void add_node_command(CLI::App& app) {
  add_part_command(app, site::Kind::node, "Run a node in the foreground, or retire one", run_node);
}

}  // namespace perdure::cli
