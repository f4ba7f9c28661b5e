// serve storage, serve queue, serve ledger and serve proxy.

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/presence.h"
#include "base/text.h"
#include "cli/command.h"
#include "cli/commands.h"
#include "cli/databases.h"
#include "cli/private_files.h"
#include "host/private_links.h"
#include "host/site_data.h"
#include "kit/external/origin.h"
#include "servers/ledger/ledger.h"
#include "servers/queue/queue.h"
#include "servers/storage/storage.h"
#include "serving/creation.h"
#include "serving/serve.h"
#include "site/config/sibling.h"
#include "site/config/site_file.h"
#include "site/diagnosis/last_words.h"
#include "site/identity/part_folder.h"
#include "site/identity/server_marks.h"
#include "site/identity/twin.h"
#include "site/lifecycle/intent.h"
#include "site/lifecycle/launch.h"
#include "site/lifecycle/readiness.h"
#include "site/status/replicated_servers.h"

namespace perdure::cli {
namespace {

using site::Kind;

/// What the folders showed before this start, for kit::external::Claim.
struct Folders {
  std::optional<std::chrono::system_clock::time_point> made;
  bool was_own_used = false;
};

struct Options {
  PartChoice choice;
  std::uint16_t port = 0;
  std::string database;
};

/// A server whose data is in a database runs on any machine, and need not be in site.toml.
Result<site::Part> choose_server(const site::Site& site, const Options& options, Kind kind) {
  const auto& [location, name, machine] = options.choice;
  Result<site::Part> anywhere = choose_part(site, {.name = name}, kind);
  if (!anywhere && anywhere.error().code == ENOENT && !options.database.empty()) {
    anywhere = TRY(serving::unlisted_part(
        site, name.empty() ? fmt::format("{}-0", name_of(kind)) : name, machine));
    anywhere->kind = kind;
  }
  const bool may_move = anywhere && !(anywhere->database.empty() && options.database.empty());
  site::Part part = TRY(may_move ? anywhere : choose_part(site, options.choice, kind));
  if (!machine.empty()) part.machine = TRY(site.machine_named(machine));
  part.address = {part.machine->host, options.port};
  if (!options.database.empty()) part.database = options.database;
  return part;
}

constexpr const char* custodian_command = "keep-locks";

Result<pid_t> launch_custodian(const Fd& socket) {
  return site::spawn_self({custodian_command}, socket, TRY(open_file("/dev/null", O_WRONLY)));
}

void add_custodian_command(CLI::App& app) {
  const Help help{.name = custodian_command,
                  .summary = "Keep a storage server's file locks while it restarts",
                  .example = "perdure keep-locks"};
  CLI::App& command = add_command(app, help, []() -> Result<int> {
    TRY(servers::storage::run_custodian(Fd(STDIN_FILENO)));
    return 0;
  });
  command.group("");
}

/// A personal site's root is all of its user's files, wherever the site has been put.
Result<> check_origin(const site::Site& site, const site::Part& part) {
  if (site.personal || (part.root.empty() && part.upstream.empty())) return {};
  const std::string what =
      fmt::format("the {} of {} under [{}] in {}", part.root.empty() ? "database" : "folder",
                  part.name, site::outside_table_of(part), site.file.string());
  if (!part.root.empty()) return kit::external::check_origin_of_root(part.dir(), part.root, what);
  std::string url = part.upstream;
  if (url.starts_with(site::url_file_prefix)) {
    url = read_settings(site.file.parent_path() / url.substr(site::url_file_prefix.size()))
              .value_or(url);
  }
  return kit::external::check_origin(part.dir(), url, what);
}

Result<kit::Program> open_in_folder(const site::Site& site, const site::Part& part) {
  if (part.kind == Kind::storage) {
    if (part.root.empty()) return servers::open_storage(part.dir(), {}, {}, {}, launch_custodian);
    const host::HiddenPaths hidden(private_paths(site, *part.machine));
    const auto recognise = [](int folder, const std::string& name) {
      return host::holds_site_data(folder).value_or(true) ||
             host::is_site_data(folder, name).value_or(true);
    };
    return servers::open_storage(part.dir(), part.root, {},
                                 {[hidden] { return hidden.current(); }, recognise},
                                 launch_custodian);
  }
  if (part.kind == Kind::proxy) return open_proxy(site, part.name, part.dir());
  if (part.kind == Kind::queue) return servers::open_queue(part.dir());
  return servers::open_ledger(part.dir());
}

/// The database may have moved, and site.toml say so.
void look_for_new_url(const site::Site& site, site::Part& part) {
  const Result<site::Site> latest = site::read_site(site.file);
  const site::Part* listed = latest ? latest->find(part.name) : nullptr;
  if (listed != nullptr && !listed->database.empty()) part.database = listed->database;
}

Result<> serve_from_database(const site::Context& context, io::Port& port, site::Part part,
                             bool follows_site_file, const Folders& folders) {
  kit::external::Claim claim = make_claim(context, part);
  claim.folders_made = folders.made;
  claim.was_folder_used = folders.was_own_used;
  bool is_first = true;
  Result<> ending = serving::serve(context, port, part, [&] {
    if (!std::exchange(is_first, false) && follows_site_file) look_for_new_url(context.site, part);
    return open_in_database(context.site, part, claim);
  });
  if (ending || ending.error().code != ESTALE) return ending;
  // The name service takes a server that has been fenced for a clone. The database knows better.
  const Result<kit::Program> again = open_in_database(context.site, part, claim);
  if (!again && again.error().code == ESTALE) return std::unexpected(again.error());
  return ending;
}

/// The folder is that of the server which this one is about to fence, until that has ended.
Result<> take_over(const site::Site& site, const site::Part& part, const Folders& folders) {
  site::log_how_it_ends();
  const site::Context context = TRY(site::Context::open(site));
  const auto watchdog = site::Watchdog::for_part(*context.loop);
  const auto port = TRY(context.network->listen(part.address));
  const auto service = context.serve_as(part.name, *port);
  Result<Fd> lock;
  Hold timer;
  const std::function<void()> inherit_folder = [&] {
    lock = site::lock_folder(part);
    if (lock && site::publish(part, port->address().text())) return;
    timer = context.loop->after(100ms, inherit_folder);
  };
  inherit_folder();
  return serve_from_database(context, *port, part, false, folders);
}

Result<> serve(const Options& options, Kind kind) {
  spdlog::set_level(spdlog::level::info);
  site::Site site = TRY(site::find_site(options.choice.location));
  const site::Part part = TRY(choose_server(site, options, kind));
  TRY(site::check_is_named(site, part));
  // One whose data is in a database may be started from anywhere, and needs no folder of the
  // site's.
  TRY(site::check_no_twin_runs(
      site, part.database.empty() ? site::Purpose::start : site::Purpose::command));
  // Before this start makes a lock, as it does on a spare machine.
  Folders folders;
  if (!part.database.empty()) {
    folders = {site::oldest_lock(site, part), TRY(is_present(site::lock_file(part)))};
  }
  // One that `up` has launched twice must not fence its twin.
  if (!options.database.empty() && site::holder_of(part)) return take_over(site, part, folders);

  const site::PartContext context = TRY(site::PartContext::open(std::move(site), part));
  if (!part.database.empty()) {
    return serve_from_database(context, *context.port, part, options.database.empty(), folders);
  }
  // It may wait for the site now, and has no locks to take again.
  if (!TRY(site::has_own_data(part))) site::report_ready();
  if (TRY(serving::settle_mode(context)) == serving::Mode::done) return {};
  TRY(check_origin(context.site, part));
  Result<> ending = serving::serve(context, *context.port, part,
                                   [&] { return open_in_folder(context.site, part); });
  if (ending || ending.error().code != ESTALE || !context.site.check_can_replicate(part))
    return ending;
  const site::ReplicatedServers servers = site::survey_servers(context);
  if (!servers.contains(part.name)) return ending;
  if (servers.at(part.name).is_converting) return site::unfinished(part, site::Intent::REPLICATE);
  // The name service would advise a rebind, which gives up all that the copies have.
  return fail(ESTALE,
              "{0} is replicated, so the nodes have its data, and {1} holds an old copy. Move "
              "that folder away, and run `perdure up` again",
              part.name, part.dir().string());
}

void add_serve(CLI::App& group, Kind kind, std::string summary, std::span<char*> typed) {
  const auto options = std::make_shared<Options>();
  const Help help{
      .name = std::string(name_of(kind)),
      .summary = std::move(summary),
      .example = fmt::format("perdure serve {0} --site site.toml --name {0}-0", name_of(kind))};
  CLI::App& command = add_command(group, help, [options, kind]() -> Result<int> {
    TRY(serve(*options, kind));
    return 0;
  });
  add_part_options(command, options->choice);
  command.add_option("--port", options->port, "The port to listen on. Default: a free port");
  if (!database_of(kind).empty()) add_database_option(command, kind, options->database, typed);
}

}  // namespace

void add_serve_commands(CLI::App& app, std::span<char*> typed) {
  CLI::App& group = add_group(app, {"serve", "Run a server in the foreground",
                                    "perdure serve ledger --site site.toml --name ledger-0"});
  add_serve(group, Kind::storage, "Serve files and folders", typed);
  add_serve(group, Kind::queue, "Serve queues", typed);
  add_serve(group, Kind::ledger, "Serve accounts and transfers", typed);
  add_serve(group, Kind::proxy, "Serve PostgreSQL connections that survive crashes", typed);
  add_custodian_command(app);
}

}  // namespace perdure::cli
