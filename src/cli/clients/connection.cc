#include "cli/clients/connection.h"

#include <csignal>

#include "calls/make_client.h"
#include "calls/protocol.h"
#include "cli/wait_notice.h"

namespace perdure::cli {
namespace {

/// What audits show in place of a process's name.
constexpr const char* caller_name = "(command line)";

struct Choice {
  site::Location location;
  std::string server;
};

Result<std::string> choose_server(const site::Site& site, site::Kind kind, std::string_view name) {
  // A server need not be in site.toml, so it is for the name service to know such a name or not.
  if (!name.empty() && site.find(name) == nullptr) return std::string(name);
  for (const site::Part& part : site.parts_of(kind)) {
    if (name.empty() || part.name == name) return part.name;
  }
  return fail(ENOENT, "the site has no {} server{}; `perdure status` lists its parts",
              name_of(kind), name.empty() ? "" : fmt::format(" named '{}'", name));
}

Result<> attach_chosen(Connection& connection, const site::Site& site, site::Kind kind,
                       const std::string& server) {
  Result<> attached = connection.attach(server, kind);
  if (attached || attached.error().code != ENOENT || site.find(server) == nullptr) return attached;
  return fail(ENOENT,
              "{} has never registered. It needs to run, as do etcd and most of a new site's "
              "nodes; see `perdure status`",
              server);
}

}  // namespace

Connection::Connection(const site::Context& context, std::vector<std::string> peers)
    : context_(context),
      client_(calls::make_client(*context.loop, *context.network,
                                 context.site.addresses_of(site::Kind::names))),
      calls_(*context.loop, *client_, caller_name),
      peers_(std::move(peers)) {
  calls_.save_positions_on(*context.network, context.site.addresses_of(site::Kind::node));
}

Result<> Connection::attach(const std::string& server, site::Kind kind) {
  awaited_ = server + " to answer";
  const WaitNotice notice(context_, awaited_);
  root_ = TRY(calls_.attach(server, name_of(kind)));
  return {};
}

Result<calls::Outcome> Connection::call(HandleId handle, std::uint32_t code, Numbers numbers,
                                        Strings strings) {
  const WaitNotice notice(context_, awaited_);
  return calls_.call(handle, calls::make_operation(code, numbers, strings));
}

Result<HandleId> Connection::open(std::uint32_t code, Numbers numbers, Strings strings) {
  const WaitNotice notice(context_, awaited_);
  return calls_.open(root_, calls::make_operation(code, numbers, strings));
}

CLI::App& add_client_command(CLI::App& group, site::Kind kind, const Help& help,
                             std::function<Result<>(Connection&)> action) {
  const auto choice = std::make_shared<Choice>();
  CLI::App& command =
      add_command(group, help, [choice, kind, action = std::move(action)]() -> Result<int> {
        // A reader that goes away must not end the command before it has closed its handles.
        std::signal(SIGPIPE, SIG_IGN);
        const site::Context context = TRY(open_site(choice->location));
        std::vector peers{TRY(choose_server(context.site, kind, choice->server))};
        for (const site::Part& part : context.site.parts_of(kind)) {
          if (choice->server.empty() && part.name != peers.front()) peers.push_back(part.name);
        }
        Connection connection(context, peers);
        TRY(attach_chosen(connection, context.site, kind, peers.front()));
        const Result<> result = action(connection);
        if (!result && result.error().code == EPIPE) return 128 + SIGPIPE;
        TRY(result);
        return 0;
      });
  command
      .add_option("--server", choice->server,
                  fmt::format("Default: the site's first {} server", name_of(kind)))
      ->type_name("NAME");
  add_site_options(command, choice->location);
  return command;
}

}  // namespace perdure::cli
