// serve and server rebind.

#include <spdlog/spdlog.h>

#include "cli/command.h"
#include "cli/commands.h"
#include "kit/server.h"
#include "kit/sqlite/open.h"
#include "names/bindings.h"
#include "servers/ledger/ledger.h"
#include "servers/queue/queue.h"
#include "servers/storage/storage.h"
#include "site/part_folder.h"
#include "site/ports.h"

namespace perdure::cli {
namespace {

using site::Kind;

Result<kit::Program> open_program(const site::Site& site, const site::Part& part) {
  if (part.kind == Kind::storage) {
    return servers::open_storage(
        part.dir, part.root,
        part.root.empty() ? std::vector<Path>{} : site.private_paths(part.machine));
  }
  if (part.kind == Kind::queue) return servers::open_queue(part.dir);
  return servers::open_ledger(part.dir);
}

Result<int> serve(const site::PartContext& context) {
  Result<int> ending = 0;
  kit::ServerOptions options{
      .name = context.part.name,
      .audit = context.site.audit,
      .register_server = kit::register_with(*context.loop, *context.network,
                                            context.site.addresses_of(Kind::names)),
      .on_ready = [&] { spdlog::info("registered at {}", context.port->address().text()); },
      .on_fatal =
          [&](const Error& error) {
            ending = std::unexpected(error);
            context.loop->stop();
          }};
  kit::Program program = TRY(open_program(context.site, context.part));
  const auto server =
      TRY(kit::serve(*context.loop, *context.port, std::move(program), std::move(options)));
  context.run();
  return ending;
}

template <typename T>
Result<T> ask_control_store(const site::Context& context, auto ask) {
  Result<T> answer = context.wait_for<T>(ask);
  if (answer) return answer;
  return fail(answer.error().code, "{}; once the site's etcd is running, repeat this command",
              answer.error().message);
}

Result<int> rebind(const site::Location& location, const std::string& name) {
  const site::Context context = TRY(open_site(location));
  const site::Part* part = context.site.find(name);
  if (part == nullptr || !is_server(part->kind)) {
    return fail(ENOENT, "the site has no server '{}'; `perdure status` lists them", name);
  }
  if (!site::is_local(part->machine.host)) {
    return fail(EREMOTE, "the folder of {} is on {}; run this there", name, part->machine.name);
  }
  const Fd lock = TRY(site::lock_folder(*part));
  const auto control = context.control_store();
  // The folder is left as it is unless the control store answers.
  TRY(ask_control_store<std::vector<names::Entry>>(
      context, [&](auto done) { names::list_bindings(*control, std::move(done)); }));
  const VolumeId volume = TRY(kit::sqlite::renew_volume(part->dir));
  TRY(ask_control_store<void>(context, [&](auto done) {
    names::rebind(*control, name, std::string(name_of(part->kind)), volume, std::move(done));
  }));
  fmt::print(
      "{} is now bound to volume {}, and its old handles are stale. `perdure up` starts it.\n",
      name, volume.hex());
  return 0;
}

void add_rebind(CLI::App& app) {
  struct Options {
    site::Location location;
    std::string name;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& group = add_group(
      app, {"server", "Decide what a server's name stands for", "perdure server rebind ledger-0"});
  CLI::App& command = add_command(
      group,
      {"rebind",
       "Accept that a stopped server's data is lost, and let it serve from what its folder now "
       "holds. Every old handle to it then fails with ESTALE, for good",
       "perdure server rebind ledger-0 && perdure up"},
      [options] { return rebind(options->location, options->name); });
  command.add_option("server", options->name, "Its name")->required();
  command.add_flag("--yes")->description("Accepted for scripts; the command asks nothing");
  add_site_options(command, options->location);
}

}  // namespace

void add_server_commands(CLI::App& app) {
  CLI::App& group = add_group(app, {"serve", "Run a server in the foreground",
                                    "perdure serve ledger --site site.toml --name ledger-0"});
  add_part_command(group, Kind::storage, "Serve files and folders", serve);
  add_part_command(group, Kind::queue, "Serve queues", serve);
  add_part_command(group, Kind::ledger, "Serve accounts and transfers", serve);
  add_rebind(app);
}

}  // namespace perdure::cli
