// server replicate and server back-up.

#include "cli/replicated/commands.h"

#include "cli/command.h"
#include "cli/name_watch.h"
#include "cli/output.h"
#include "cli/replicated/conversion.h"
#include "cli/replicated/fetching.h"
#include "cli/replicated/moving.h"
#include "health/examiner.h"
#include "serving/volume_requests.h"
#include "site/config/ports.h"
#include "site/identity/part_folder.h"
#include "site/identity/server_marks.h"
#include "site/lifecycle/start.h"
#include "site/lifecycle/stop.h"

namespace perdure::cli {
namespace {

struct Options {
  site::Location location;
  std::string name;
  Path folder;
};

struct Server {
  site::Part part;
  names::Entry bound;
  VolumeId volume;
  /// Nothing if it is pinned.
  std::optional<volumes::VolumeStatus> status;
};

Result<site::Part> find_listed(const site::Site& site, const std::string& name) {
  const site::Part* part = site.find(name);
  if (part != nullptr && is_server(part->kind)) return *part;
  return fail(ENOENT, "{} lists no server '{}'", site.file.string(), name);
}

Result<Server> look_up(const site::Context& context, const site::Part& part) {
  names::Entry bound = TRY(NameWatch(context, part.name).await_entry());
  const std::optional<VolumeId> volume = VolumeId::parse(bound.volume());
  if (!volume) {
    return fail(ENOENT, "{} is retired or has never served, or the site is not running", part.name);
  }
  const serving::VolumeRequests shard(context, part, *volume, serving::wait_up_to(site_patience));
  return Server{part, std::move(bound), *volume, TRY(shard.describe())};
}

Result<> stop_and_convert(const site::Context& context, const Server& server) {
  const site::Part& part = server.part;
  const std::optional<site::Intent> begun = TRY(site::IntentFile(part).read());
  if (begun && begun->command() != site::Intent::REPLICATE) return site::check_is_settled(part);
  Fd lock;
  if (begun || TRY(has_own_data(part))) {
    TRY(site::check_user(context.site, part));
    // With an intent, only another such command can hold the folder for long.
    if (!begun)
      TRY(site::stop_parts(context, {part}, site::Scope::named, [](const std::string&) {}));
    lock = TRY(site::lock_folder(part));
    TRY(resume_intent(part));
  }
  if (TRY(has_own_data(part))) {
    const Path old = TRY(convert_server(context, part, server.bound));
    fmt::print("{} is now replicated, and its handles are still good. Its old folder is now {}.\n",
               part.name, old.string());
  } else if (server.status && server.status->volume().replication().source().empty()) {
    if (begun) TRY(finish_conversion(part, server.volume));
    fmt::print("{} is replicated already.\n", part.name);
  } else {
    return fail(ENOENT, "{} does not hold the data of {}; see that its disk is mounted",
                part.dir().string(), part.name);
  }
  return {};
}

Result<int> replicate(const Options& options) {
  const site::Context context = TRY(open_site(options.location));
  const site::Part part = TRY(find_listed(context.site, options.name));
  TRY(context.site.check_can_replicate(part));
  if (!site::is_local(part.machine->host)) {
    return fail(EREMOTE, "the folder of {} is on {}; run this there", part.name,
                part.machine->name);
  }
  TRY(stop_and_convert(context, TRY(look_up(context, part))));
  Progress progress;
  TRY(site::start_parts(context.site, {part},
                        {.on_progress = std::bind_front(&Progress::show, &progress),
                         .explain = health::ask_why_waiting}));
  return 0;
}

Result<int> back_up(const Options& options) {
  const site::Context context = TRY(open_site(options.location));
  const Server server = TRY(look_up(context, TRY(find_listed(context.site, options.name))));
  if (!server.status) {
    return fail(EINVAL, "{} is pinned; copy its folder while it is stopped", options.name);
  }
  if (!server.status->volume().replication().settings().is_stopped()) {
    return fail(EBUSY, "stop {0} first, with `perdure down --only {0}`", options.name);
  }
  std::error_code missing;
  if (!is_empty(options.folder, missing) && !missing) {
    return fail(EEXIST, "{} is not empty; name a new folder", options.folder.string());
  }
  const Path folder = absolute(options.folder, missing);
  TRY(make_folders(folder));
  if (!TRY(fetch_volume(context, server.part, server.volume, folder, Loss::refused))) {
    return fail(ENODATA,
                "no node has a whole copy of {} with its latest writes; see `perdure status`",
                options.name);
  }
  fmt::print("Copied {} to {}.\n", options.name, options.folder.string());
  return 0;
}

}  // namespace

void add_replication_commands(CLI::App& app) {
  CLI::App& group = *app.get_subcommand("server");
  const auto options = std::make_shared<Options>();
  CLI::App& conversion =
      add_command(group,
                  {"replicate",
                   "Convert a pinned server to a replicated one. Calls wait while its data is "
                   "copied, and open handles stay valid. Its old folder is kept under a new name. "
                   "If the command is interrupted, repeat it",
                   "perdure server replicate ledger-0"},
                  [options] { return replicate(*options); });
  CLI::App& backup = add_command(
      group,
      {"back-up",
       "Copy the data of a stopped replicated server. To restore the copy, put it in place of the "
       "server's folder, and run `perdure server rebind`",
       "perdure down --only ledger-0 && perdure server back-up ledger-0 backup && perdure up"},
      [options] { return back_up(*options); });
  for (CLI::App* command : {&conversion, &backup}) {
    command->add_option("server", options->name, "The server's name")->required();
    add_site_options(*command, options->location);
  }
  backup.add_option("folder", options->folder, "A new or empty folder")
      ->type_name("DIR")
      ->required();
}

}  // namespace perdure::cli
