// up, down and status.

#include <fnmatch.h>
#include <unistd.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/version.h"
#include "cli/command.h"
#include "cli/commands.h"
#include "cli/databases.h"
#include "cli/output.h"
#include "cli/replicated/listing.h"
#include "cli/replicated/stopping.h"
#include "cli/watching/resume_progress.h"
#include "health/examiner.h"
#include "net/socket.h"
#include "servers/storage/pinned/holders/custody.h"
#include "site/config/layout.h"
#include "site/config/node_size.h"
#include "site/config/ports.h"
#include "site/identity/part_folder.h"
#include "site/identity/recorded_id.h"
#include "site/identity/server_marks.h"
#include "site/identity/twin.h"
#include "site/lifecycle/holding_back.h"
#include "site/lifecycle/start.h"
#include "site/lifecycle/stop.h"
#include "site/status/status.h"

namespace perdure::cli {
namespace {

using site::Kind;

constexpr int nodes_max = 1000;
/// A busy loop keeps about so many cores at work, with its programs and their servers.
constexpr int cores_per_node = 3;
constexpr int servers_of_a_kind_max = 5000;
constexpr int gateways_max = 100;
constexpr int usual_racks = 4;
/// `status` sums up a site that has more parts.
constexpr std::size_t parts_listed_max = 200;

/// Which of a site's parts a command is about.
struct Selection {
  site::Location location;
  std::string machine;
  std::vector<std::string> only;
  std::vector<std::string> except;

  /// Otherwise it means those of this host.
  [[nodiscard]] bool names_parts() const { return !machine.empty() || !only.empty(); }
};

void add_selection_options(CLI::App& command, Selection& selection) {
  add_site_options(command, selection.location);
  command.add_option("--machine", selection.machine, "Only this machine's parts")
      ->type_name("NAME");
  command.add_option("--only", selection.only, "Only these parts. Patterns are allowed")
      ->type_name("PART");
  command.add_option("--except", selection.except, "Leave out these parts. Patterns are allowed")
      ->type_name("PART");
}

Result<std::vector<site::Part>> select_parts(const site::Site& site, const Selection& selection) {
  const auto matches = [](const site::Part& part, const std::string& glob) {
    return ::fnmatch(glob.c_str(), part.name.c_str(), 0) == 0;
  };
  if (!selection.machine.empty()) TRY(site.machine_named(selection.machine));
  for (const auto* globs : {&selection.only, &selection.except}) {
    for (const std::string& glob : *globs) {
      if (std::ranges::any_of(site.parts, [&](auto& part) { return matches(part, glob); }))
        continue;
      return fail(ENOENT, "the site has no part '{}'; `perdure status` lists them", glob);
    }
  }

  std::vector<site::Part> parts = site.parts;
  std::erase_if(parts, [&](const site::Part& part) {
    const auto names_it = std::bind_front(matches, std::cref(part));
    return (!selection.machine.empty() && part.machine->name != selection.machine) ||
           (!selection.only.empty() && std::ranges::none_of(selection.only, names_it)) ||
           std::ranges::any_of(selection.except, names_it);
  });
  return parts;
}

struct UpOptions {
  Selection selection;
  std::optional<int> nodes;
  std::optional<int> racks;
  std::optional<int> storage;
  std::optional<int> queue;
  std::optional<int> ledger;
  std::optional<int> gateway;
  std::optional<int> gateway_port;
  std::string postgres;
  std::string redis;
  std::string proxy;
  bool one_machine = false;
  bool audit = false;
  bool pinned = false;
  bool replicated = false;
  bool no_wait = false;
  int timeout_s = 60;
};

Result<site::Shape> shape_for(const UpOptions& options) {
  const bool is_sized = options.nodes || options.racks || options.storage || options.queue ||
                        options.ledger || options.gateway || options.gateway_port ||
                        options.audit || !options.postgres.empty() || !options.redis.empty() ||
                        !options.proxy.empty() || options.pinned || options.replicated ||
                        options.one_machine;
  if (!is_sized && options.selection.location.is_personal()) return site::personal_shape;
  const int cores = static_cast<int>(site::size_of_host().millicores() / 1000);
  const int nodes = options.nodes.value_or(
      options.one_machine ? std::max((cores + 1) / cores_per_node, 1) : options.racks.value_or(1));
  if (options.racks > nodes) {
    return fail(EINVAL, "--racks {} needs at least as many --nodes", *options.racks);
  }
  if ((options.ledger == 0 && !options.postgres.empty()) ||
      (options.queue == 0 && !options.redis.empty())) {
    return fail(EINVAL, "--postgres needs a ledger, and --redis a queue server");
  }
  if (!options.postgres.empty()) TRY(check_url(Kind::ledger, options.postgres));
  if (!options.redis.empty()) TRY(check_url(Kind::queue, options.redis));
  if (!options.proxy.empty()) TRY(check_url(Kind::proxy, options.proxy));
  const int racks = options.one_machine ? 1 : options.racks.value_or(std::min(nodes, usual_racks));
  if (options.replicated && std::cmp_less(racks, site::replication_racks_min)) {
    return fail(EINVAL, "--replicated needs --racks {} or more", site::replication_racks_min);
  }
  std::optional<std::vector<std::string>> pinned;
  if (options.pinned) pinned.emplace(1, "*");
  if (options.replicated) pinned.emplace();
  return site::Shape{.nodes = nodes,
                     .racks = racks,
                     .is_one_machine = options.one_machine,
                     .storage = options.storage.value_or(1),
                     .queue = options.queue.value_or(1),
                     .ledger = options.ledger.value_or(1),
                     .gateway = options.gateway.value_or(options.gateway_port ? 1 : 0),
                     .gateway_port = static_cast<std::uint16_t>(options.gateway_port.value_or(0)),
                     .audit = options.audit,
                     .postgres = options.postgres,
                     .redis = options.redis,
                     .proxy = options.proxy,
                     .pinned = pinned};
}

/// Repeating the sizes is fine, but they cannot change a site.
Result<> check_sizes(const site::Site& site, const UpOptions& options) {
  std::set<std::string> racks;
  for (const site::Machine& machine : site.machines) racks.insert(machine.rack);
  const auto count = [&](Kind kind) { return site.parts_of(kind).size(); };
  for (const auto& [option, wanted, actual] :
       {std::tuple("nodes", options.nodes, count(Kind::node)),
        std::tuple("racks", options.racks, racks.size()),
        std::tuple("storage", options.storage, count(Kind::storage)),
        std::tuple("queue", options.queue, count(Kind::queue)),
        std::tuple("ledger", options.ledger, count(Kind::ledger)),
        std::tuple("gateway", options.gateway, count(Kind::gateway))}) {
    if (!wanted || std::cmp_equal(*wanted, actual)) continue;
    return fail(EEXIST,
                "the site in {} was made with --{} {}, not {}; leave the option out, use another "
                "--dir, or add servers by editing that file",
                site.file.string(), option, actual, *wanted);
  }
  for (const auto& [kind, url] :
       {std::pair(Kind::ledger, options.postgres), std::pair(Kind::queue, options.redis)}) {
    if (url.empty() || std::ranges::count(site.parts_of(kind), url, &site::Part::database) > 0)
      continue;
    return fail(EEXIST, "no {} has that URL; give it in the [{}] table of {}", name_of(kind),
                database_of(kind), site.file.string());
  }
  const auto differs = [&](const site::Part& part) {
    return site.check_can_replicate(part) && site.creates_replicated(part) != options.replicated;
  };
  if ((options.pinned || options.replicated) && std::ranges::any_of(site.parts, differs)) {
    return fail(EEXIST, "the site exists; set pinned = {} in {}, for the servers that it adds",
                options.pinned, site.file.string());
  }
  if (!options.proxy.empty() &&
      std::ranges::count(site.parts, options.proxy, &site::Part::upstream) == 0) {
    return fail(EEXIST,
                "no proxy has that URL; in {}, add \"proxy-0\" to a machine's parts, and its URL "
                "to a [proxies] table",
                site.file.string());
  }
  const auto has_that_port = [&](const site::Part& part) {
    return part.entrance && part.entrance->address.port == options.gateway_port;
  };
  if (options.gateway_port && std::ranges::none_of(site.parts, has_that_port)) {
    return fail(EEXIST, "no gateway has that port; see the [gateways] table of {}",
                site.file.string());
  }
  if (options.one_machine && site.machines.size() > 1) {
    return fail(EEXIST,
                "the site in {} has {} machines; leave --one-machine out, or use another --dir",
                site.file.string(), site.machines.size());
  }
  if (options.audit && !site.audit) {
    return fail(EEXIST, "the site exists; set audit = true in {}", site.file.string());
  }
  return {};
}

std::size_t count_nodes(const std::vector<site::Part>& parts) {
  return std::ranges::count(parts, Kind::node, &site::Part::kind);
}

bool is_running_node(const site::Part& part) {
  return part.kind == Kind::node && site::holder_of(part);
}

/// The servers that `--except` names, if they may be replicated and so start because `parts` do.
std::vector<site::Part> servers_to_hold_back(const site::Site& site, const Selection& selection,
                                             const std::vector<site::Part>& parts) {
  if (selection.except.empty() || count_nodes(parts) == 0 ||
      std::ranges::any_of(parts, is_running_node)) {
    return {};
  }
  std::vector<site::Part> held = select_parts(site, {.only = selection.except}).value();
  // A restored or emptied folder has no mark, and nor has one whose backup awaits a rebind.
  const bool is_founded = site::recorded_id(site) != SiteId{};
  std::erase_if(held, [&](const site::Part& part) {
    if (!is_server(part.kind)) return true;
    return !may_have_mark(part, site::Mark::replicated) &&
           !(is_founded && (may_be_replicated(site, part) || site.creates_replicated(part)));
  });
  if (count_nodes(parts) == count_nodes(site.parts)) return held;
  // The nodes that start now may be too few to record a stop.
  for (const site::Part& server : held) {
    fmt::print(stderr,
               "perdure: if {0} is replicated, the nodes will run it all the same. Only `perdure "
               "down --only {0}` stops it, once they are up\n",
               server.name);
  }
  return {};
}

/// Nobody can reach a part whose port has moved. Such parts may hold each other's new ports, so
/// they are stopped only if all are to be started, and can be.
Result<> stop_outdated(const site::Site& site, const std::vector<site::Part>& chosen,
                       Progress& progress) {
  std::vector<site::Part> outdated;
  site::Site as_it_runs = site;
  for (site::Part& part : as_it_runs.parts) {
    const std::optional<io::Address> address = site::outdated_address(part);
    if (!address) continue;
    if (std::ranges::count(chosen, part.name, &site::Part::name) == 0) return {};
    part.address.port = address->port;
    outdated.push_back(part);
  }
  if (outdated.empty()) return {};
  for (const site::Part& part : outdated) {
    TRY(site::check_user(site, part));
    const io::Address& wanted = site.find(part.name)->address;
    if (std::ranges::count(outdated, wanted, &site::Part::address) > 0 ||
        net::open_listener(wanted))
      continue;
    return fail(EADDRINUSE,
                "the port of {} has moved to {} in site.toml, which is in use; if that is by a "
                "part which was taken out, put it back and stop it first",
                part.name, wanted.port);
  }
  const site::Context context = TRY(site::Context::open(std::move(as_it_runs)));
  TRY(site::stop_parts(context, outdated, site::Scope::this_host,
                       std::bind_front(&Progress::show, &progress)));
  progress.show("");
  fmt::print("Stopped {} parts, whose ports have moved in site.toml.\n", outdated.size());
  return {};
}

void print_entrances(const std::vector<site::Part>& parts) {
  for (const site::Part& part : parts) {
    if (part.entrance) fmt::print("The address of {} is {}\n", part.name, part.entrance->url());
  }
}

Result<int> up(const UpOptions& options) {
  const Selection& selection = options.selection;
  const bool may_make = selection.location.file.empty() && selection.machine.empty();
  const site::Shape shape = TRY(shape_for(options));
  if (may_make) {
    const Path file = TRY(selection.location.site_file());
    // A selection that would be refused must not leave a new site behind.
    if (::access(file.c_str(), F_OK) != 0)
      TRY(select_parts(site::lay_out(shape, file, 0), selection));
  }
  const site::Site site =
      TRY(may_make ? site::read_or_make_site(TRY(selection.location.site_file()), shape)
                   : site::find_site(selection.location));
  TRY(check_sizes(site, options));
  std::vector<site::Part> parts = TRY(select_parts(site, selection));
  site::LocalHosts local;
  const auto is_distant = [&](const site::Part& part) {
    return !local.contains(part.machine->host) && !site::holder_of(part);
  };
  const bool is_one_host = !selection.names_parts() && !std::ranges::all_of(parts, is_distant) &&
                           std::erase_if(parts, is_distant) > 0;

  // One machine cannot wait for the site, since the others may be started after it.
  const site::Await await = options.no_wait                             ? site::Await::nothing
                            : !selection.machine.empty() || is_one_host ? site::Await::started
                                                                        : site::Await::ready;
  const std::vector<site::Part> held = servers_to_hold_back(site, selection, parts);
  Progress progress;
  std::vector<Hold> bars;
  const auto on_checked = [&]() -> Result<> {
    for (const site::Part& server : held) bars.push_back(TRY(site::bar_starts_of(server)));
    return stop_outdated(site, parts, progress);
  };
  const std::function on_launched = [&](const site::Context& context) {
    const std::vector<Hold> until_stopped = std::exchange(bars, {});
    return hold_back(context, held);
  };
  const Instant began = std::chrono::steady_clock::now();
  const std::size_t launched =
      TRY(site::start_parts(site, parts,
                            {.await = await,
                             .patience = std::chrono::seconds(options.timeout_s),
                             .on_progress = std::bind_front(&Progress::show, &progress),
                             .on_checked = on_checked,
                             .on_launched = held.empty() ? nullptr : on_launched,
                             .explain = health::ask_why_waiting}));
  progress.show("");
  const bool is_ready = await == site::Await::ready && parts.size() == site.parts.size();
  fmt::print("Started {} of the {} parts in {}.{}\n", launched, site.parts.size(),
             site.file.string(), is_ready ? " The site is ready." : "");
  print_entrances(parts);
  if (is_ready && launched > 0) TRY(watch_resume(site, began));
  return 0;
}

Result<int> down(const Selection& selection, bool frees_locks) {
  // It stops only what runs from these folders, so a copy of a running site may be named.
  const site::Context context = TRY(site::Context::open(TRY(site::find_site(selection.location))));
  const std::vector<site::Part> parts = TRY(select_parts(context.site, selection));
  Progress progress;
  const site::Scope scope = selection.names_parts() ? site::Scope::named : site::Scope::this_host;
  const bool stops_site = count_nodes(parts) == count_nodes(context.site.parts);
  const bool was_running = std::ranges::any_of(parts, is_running_node);
  std::size_t stopped =
      TRY(site::stop_parts(context, parts, scope, std::bind_front(&Progress::show, &progress)));
  std::vector<std::string> still_locked;
  for (const site::Part& part : parts) {
    if (part.kind != site::Kind::storage) continue;
    // A server's failing disk must not keep the rest of the site from stopping.
    const Result<bool> keeps_locks =
        servers::storage::dismiss_custodian(part.dir(), part.root, frees_locks);
    if (!keeps_locks) {
      fmt::print(stderr, "perdure: files of {} may still be locked: {}\n", part.name,
                 keeps_locks.error().message);
    }
    if (keeps_locks == true) still_locked.push_back(part.name);
  }
  // Replicated servers end with the last node, and move away from a machine that is stopped.
  if (stops_site && was_running) {
    stopped += std::ranges::count_if(parts, [](const site::Part& part) {
      return is_marked_replicated(part) && !may_have_mark(part, site::Mark::stopped);
    });
  } else if (!selection.only.empty() || (selection.machine.empty() && count_nodes(parts) == 0)) {
    progress.show("stopping replicated servers");
    stopped += TRY(stop_replicated(context, parts));
  }
  progress.show("");
  fmt::print("Stopped {} of the {} parts in {}.\n", stopped, context.site.parts.size(),
             context.site.file.string());
  for (const std::string& name : still_locked) {
    fmt::print(
        stderr,
        "perdure: the process `perdure keep-locks` stays, and keeps files of {} locked, since "
        "their holders' work may be half done. To unmount their disk or let other programs "
        "in, repeat this with --free-locks\n",
        name);
  }
  return 0;
}

bool is_drained(const site::Part& part, const site::Status& status) {
  return part.kind == Kind::node && status.shards.drained.contains(NodeId{part.number});
}

bool is_quarantined(const site::Part& part, const site::Status& status) {
  return part.kind == Kind::node && status.shards.quarantined.contains(NodeId{part.number});
}

bool is_retired(const site::Part& part, const site::Status& status) {
  return part.kind == Kind::node && status.shards.retired.contains(NodeId{part.number});
}

nlohmann::ordered_json to_json(const site::Status& status,
                               const health::Examiner::Findings& found) {
  using Json = nlohmann::ordered_json;
  Json parts = Json::array();
  // These end with their nodes. So a script that signals each part in turn must meet them first.
  std::vector<site::PartStatus> listed = status.parts;
  std::ranges::stable_partition(listed, [](const auto& one) { return one.replicated.has_value(); });
  for (const auto& [part, pid, address, state, version, ending, folder, replicated] : listed) {
    parts.push_back({{"kind", name_of(part.kind)},
                     {"name", part.name},
                     {"machine", part.machine->name},
                     {"rack", part.machine->rack},
                     {"pid", pid ? Json(*pid) : Json()},
                     {"dir", folder.string()},
                     {"address", address.empty() ? Json() : Json(address)},
                     {"state", state},
                     {"version", version.empty() ? Json() : Json(version)},
                     {"ending", ending.empty() ? Json() : Json(ending)},
                     {"drained", is_drained(part, status)},
                     {"quarantined", is_quarantined(part, status)},
                     {"retired", is_retired(part, status)},
                     {"reserve", found.in_reserve.contains(part.name)},
                     {"replicated", replicated ? json_of(*replicated) : Json()}});
    if (part.entrance) parts.back()["url"] = part.entrance->url();
  }
  const site::ShardHealth& shards = status.shards;
  return {{"parts", parts},
          {"shards",
           {{"count", shards.count},
            {"owned", shards.owned},
            {"trouble", shards.trouble},
            {"degraded", shards.degraded},
            {"repair", shards.repair}}},
          {"volume_shards",
           {{"count", shards.volumes.count},
            {"waiting", shards.volumes.count - shards.volumes.owned},
            {"degraded", shards.volumes.degraded}}},
          {"jobs", found.backlog.json()},
          {"problems", health::json_of(found.problems)}};
}

/// A line for each way in which parts have ended without being told to.
void print_endings(const site::Status& status) {
  std::map<std::string, std::vector<std::string>> names;
  for (const site::PartStatus& one : status.parts) {
    if (!one.ending.empty()) names[one.ending].push_back(one.part.name);
  }
  for (const auto& [ending, alike] : names) {
    fmt::print("The part {}{} {}.\n", alike.front(),
               alike.size() > 1 ? fmt::format(", like {} more,", alike.size() - 1) : "", ending);
  }
}

void print_owned(const site::ShardHealth& shards) {
  fmt::print("\n{} of {} shards are owned.\n", shards.owned, shards.count);
  if (shards.without_quorum > 0) fmt::print("{} have no quorum.\n", shards.without_quorum);
  if (shards.volumes.owned < shards.volumes.count) {
    fmt::print("{} of {} volume shards have no owner.\n",
               shards.volumes.count - shards.volumes.owned, shards.volumes.count);
  }
}

void print_verdict(const health::Examiner::Findings& found) {
  fmt::print("{}{}", found.backlog.text(),
             found.problems.empty() ? "The site is healthy.\n" : health::text_of(found.problems));
}

void print_summary(const health::Examiner::Findings& found) {
  std::vector<Row> rows{{"KIND", "PARTS", "ANSWERING"}};
  for (const auto& [kind, count] : found.attendance) {
    rows.push_back(
        {std::string(name_of(kind)), std::to_string(count.asked), std::to_string(count.answered)});
  }
  print_table(rows);
  print_owned(found.shards);
  if (!found.shards.drained.empty() || !found.shards.retired.empty()) {
    fmt::print("Of the nodes, {} are drained and {} retired.\n", found.shards.drained.size(),
               found.shards.retired.size());
  }
  print_verdict(found);
  fmt::print("`perdure status --all` lists every part.\n");
}

void print_status(const site::Status& status, const health::Examiner::Findings& found) {
  std::vector<Row> rows{{"PART", "STATE", "MACHINE", "RACK", "PID", "ADDRESS", "VERSION"}};
  for (const auto& [part, pid, address, state, version, ending, folder, replicated] :
       status.parts) {
    rows.push_back({part.name,
                    fmt::format("{}{}{}{}", state, is_drained(part, status) ? ",drained" : "",
                                is_quarantined(part, status) ? ",quarantined" : "",
                                found.in_reserve.contains(part.name) ? ",reserve" : ""),
                    part.machine->name, part.machine->rack, pid ? std::to_string(*pid) : "-",
                    address.empty() ? "-" : address, version.empty() ? "-" : version});
  }
  print_table(rows);
  print_copies(status);
  print_owned(status.shards);
  for (const site::PartStatus& one : status.parts) {
    if (!is_retired(one.part, status)) continue;
    fmt::print("{0} is retired, and holds no replicas until `perdure node retire --undo {0}`.\n",
               one.part.name);
  }
  for (const site::PartStatus& one : status.parts) print_entrances({one.part});
  print_endings(status);
  if (std::ranges::count(status.parts, "locked-out", &site::PartStatus::state) > 0) {
    fmt::print(
        "Some parts and this machine do not accept each other's keys. A machine that was off while "
        "the site's key "
        "was rotated needs a copy of another's key file.\n");
  }
  if (std::ranges::count(status.parts, "other-release", &site::PartStatus::state) > 0) {
    fmt::print(
        "Some parts run a release that this one, {}, cannot talk to. Stop the site with `perdure "
        "down`, on every machine, and then start it with `perdure up`.\n",
        version());
  }
  print_verdict(found);
}

Result<int> show_status(const site::Location& location, bool json, bool all) {
  // Unlike other commands, it also takes a site that runs another release.
  site::Site site = TRY(site::find_site(location));
  TRY(site::check_no_twin_runs(site, site::Purpose::command));
  site::Context context = TRY(site::Context::open_to_look(std::move(site)));
  health::Examiner::Findings found = health::examine(context);
  // Such a part may still give its metrics.
  if (const Result<> same = site::check_no_other_release_runs(context.site.parts); !same) {
    found.problems.insert(found.problems.begin(),
                          {.kind = "other-release",
                           .is_urgent = true,
                           .headline = "Parts run another release",
                           .causes = {{"", same.error().message}},
                           .advice = "Until then, this release's other commands refuse the site."});
  }
  if (!json && !all && context.site.parts.size() > parts_listed_max) {
    print_summary(found);
    return 0;
  }
  std::ranges::copy(found.unlisted, std::back_inserter(context.site.parts));
  site::Status status = site::read_status(context);
  site::ask_distant_parts(context, status);
  json ? print_json(to_json(status, found)) : print_status(status, found);
  return 0;
}

void add_up(CLI::App& app, std::span<char*> typed) {
  const auto options = std::make_shared<UpOptions>();
  CLI::App& command = add_command(
      app,
      {"up", "Create a site, or start those of its parts (daemons) that are not running",
       "perdure up --dir demo --nodes 8 --racks 4 --storage 2 --queue 1 --ledger 1\n"
       "perdure up --site site.toml --machine machine-3"},
      [options] { return up(*options); });
  add_selection_options(command, options->selection);
  const auto add_size = [&](const char* name, std::optional<int>& size, const char* meaning,
                            int min, int max) {
    command.add_option(name, size, meaning)->check(CLI::Range(min, max))->group("For a new site");
  };
  add_size("--nodes", options->nodes, "Default: 1", 1, nodes_max);
  add_size("--racks", options->racks, "Default: one for each node, up to 4", 1, nodes_max);
  // A node's loop is one thread, so more nodes make more calls a second: journal/one-machine.md. It
  // is off because each node adds memory and syncs, and none starts without the others. Turn it on
  // when a large host's only node keeps a core busy.
  command
      .add_flag("--one-machine", options->one_machine,
                "The nodes share this host's cores, and keep one copy of everything. Default: a "
                "node for every 3 cores")
      ->excludes("--racks")
      ->group("For a new site");
  add_size("--storage", options->storage, "Storage servers. Default: 1", 0, servers_of_a_kind_max);
  add_size("--queue", options->queue, "Queue servers. Default: 1", 0, servers_of_a_kind_max);
  add_size("--ledger", options->ledger, "Ledger servers. Default: 1", 0, servers_of_a_kind_max);
  add_size("--gateway", options->gateway, "Gateways for HTTP, on loopback. Default: 0", 0,
           gateways_max);
  add_size("--gateway-port", options->gateway_port,
           "The first gateway's port. Each gateway takes two ports. Default: free ports", 1,
           65'000);
  add_database_option(command, Kind::ledger, options->postgres, typed).group("For a new site");
  add_database_option(command, Kind::queue, options->redis, typed).group("For a new site");
  add_database_option(command, Kind::proxy, options->proxy, typed).group("For a new site");
  CLI::Option* pinned = command.add_flag(
      "--pinned", options->pinned, "Each server keeps its data on one machine, and stays there");
  pinned->group("For a new site");
  command
      .add_flag("--replicated", options->replicated,
                "Fail if there are too few racks to replicate the servers")
      ->excludes(pinned)
      ->group("For a new site");
  // This is site.toml's `audit`. It gains a row for every effect on every server, against which a
  // run can be checked. It is off because nothing trims the table. Turn it on for tests and trials.
  // Its cost was not measured: the figures in journal/kit-commit-cost.md are without it. See
  // journal/checker.md.
  command
      .add_flag("--audit", options->audit,
                "Have each server record every completed write in an audit table")
      ->group("For a new site");
  // It saves the wait for the parts, which was not measured. It is off because status 0 then says
  // nothing of whether they run. Use it where something else watches them. See
  // journal/bugs/up-reports-too-soon.md.
  command.add_flag("--no-wait", options->no_wait, "Return as soon as the parts are launched");
  command
      .add_option("--timeout", options->timeout_s,
                  "Stop waiting after this many seconds. Default: 60")
      ->type_name("SECONDS");
}

void add_down(CLI::App& app) {
  struct Options {
    Selection selection;
    bool frees_locks = false;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = add_command(
      app,
      {"down", "Checkpoint the running processes, and stop the site", "perdure down --dir demo"},
      [options] { return down(options->selection, options->frees_locks); });
  add_selection_options(command, options->selection);
  command.add_flag("--free-locks", options->frees_locks,
                   "Let programs outside Perdure take a pinned server's file locks while it is "
                   "down, even if the holders' work is half done");
}

void add_status(CLI::App& app) {
  struct Options {
    site::Location location;
    bool json = false;
    bool all = false;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = add_command(
      app,
      {"status", "List a site's parts, and what is wrong with it",
       "perdure status --dir demo --json"},
      [options] { return show_status(options->location, options->json, options->all); });
  add_site_options(command, options->location);
  command.add_flag("--all", options->all,
                   fmt::format("List every part, even if there are over {}", parts_listed_max));
  command.add_flag("--json", options->json, "Print one JSON object");
}

}  // namespace

void add_site_commands(CLI::App& app, std::span<char*> typed) {
  add_up(app, typed);
  add_down(app);
  add_status(app);
}

}  // namespace perdure::cli
