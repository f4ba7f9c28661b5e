#include "cli/clients/connection.h"

#include <algorithm>
#include <csignal>
#include <cstring>
#include <set>

#include "calls/make_client.h"
#include "calls/protocol.h"
#include "cli/output.h"
#include "cli/wait_notice.h"
#include "names/subscriber.h"
#include "site/config/ports.h"

namespace perdure::cli {
namespace {

/// What audits show in place of a process's name.
constexpr const char* caller_name = "(command line)";
constexpr Duration names_patience = 10s;

struct Choice {
  site::Location location;
  std::string server;
};

using Names = std::vector<std::string>;

bool is_lower(const std::string& one, const std::string& other) {
  return ::strverscmp(one.c_str(), other.c_str()) < 0;
}

/// A server need not be in site.toml, so only the name service knows them all.
Result<Names> ask_for_servers(const site::Context& context, site::Kind kind, bool means_all) {
  std::set<std::string> known;
  const auto table =
      names::subscribe(*context.loop, *context.network,
                       context.site.addresses_of(site::Kind::names), [&](const Names& changed) {
                         known.insert(changed.begin(), changed.end());
                         context.loop->stop();
                       });
  const WaitNotice notice(context, "the name service to list the servers");
  const Instant deadline = context.loop->now() + names_patience;
  const Hold timer = context.loop->after(names_patience, [&] { context.loop->stop(); });
  while (!table->complete() && context.loop->now() < deadline) context.loop->run();
  if (!table->complete()) {
    return fail(ETIMEDOUT,
                "the name service cannot say which {} servers there are; see `perdure status`, or "
                "choose one with --server",
                name_of(kind));
  }
  std::erase_if(known, [&](const std::string& name) {
    const names::Entry& entry = *table->find(name);
    const bool is_retired = entry.volume().empty();
    const bool may_be_of_kind = entry.kind().empty() || entry.kind() == name_of(kind);
    if (is_retired && means_all && may_be_of_kind && context.site.find(name) == nullptr) {
      complain(fmt::format("{} is retired, so this leaves out what was done there", name));
    }
    return is_retired || entry.kind() != name_of(kind);
  });
  return Names(known.begin(), known.end());
}

/// Those that a command without --server is about.
Result<Names> choose_by_default(const site::Context& context, site::Kind kind, bool means_all) {
  Names servers;
  for (const site::Part& part : context.site.parts_of(kind)) servers.push_back(part.name);
  const std::string first = servers.empty() ? "" : servers.front();
  if (!means_all && first == fmt::format("{}-0", name_of(kind))) return Names{first};
  if (means_all || !servers.empty()) {
    std::ranges::move(TRY(ask_for_servers(context, kind, means_all)), std::back_inserter(servers));
  }
  if (servers.empty()) {
    return fail(ENOENT, "the site has no {} server; `perdure status` lists its parts",
                name_of(kind));
  }
  std::ranges::sort(servers, is_lower);
  servers.erase(std::ranges::unique(servers).begin(), servers.end());
  if (means_all) return servers;
  // Moving a server to another machine changes the order in site.toml.
  const auto lowest = std::ranges::find_if(servers, [&](const std::string& name) {
    return name.starts_with(fmt::format("{}-", name_of(kind)));
  });
  if (*lowest == first) return Names{first};
  return fail(EINVAL,
              "{} is the first {} server by number, and {} in site.toml; choose with --server",
              *lowest, name_of(kind), first);
}

Result<Names> choose_by_name(const site::Site& site, site::Kind kind, const std::string& name) {
  const site::Part* listed = site.find(name);
  if (listed == nullptr || listed->kind == kind) return Names{name};
  return fail(ENOENT, "the site has no {} server named '{}'; `perdure status` lists its parts",
              name_of(kind), name);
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
      peers_(std::move(peers)) {}

Result<> Connection::attach(const std::string& server, site::Kind kind) {
  server_ = server;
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

Result<> Connection::wait_for(HandleId handle, calls::Operation read, Duration patience) {
  const Hold timer = context_.loop->after(patience, [this] { calls_.cancel(); });
  const Result<calls::Outcome> outcome = calls_.call(handle, std::move(read));
  if (outcome || outcome.error().code == ECANCELED) return {};
  return std::unexpected(outcome.error());
}

Result<HandleId> Connection::open(std::uint32_t code, Numbers numbers, Strings strings) {
  const WaitNotice notice(context_, awaited_);
  return calls_.open(root_, calls::make_operation(code, numbers, strings));
}

Result<std::vector<calls::Outcome>> Connection::outcomes_of(Calls calls) {
  const WaitNotice notice(context_, awaited_);
  return calls_.outcomes_of(std::move(calls));
}

CLI::App& add_client_command(CLI::App& group, site::Kind kind, const Help& help,
                             std::function<Result<>(Connection&)> action,
                             std::function<bool()> means_all) {
  const auto choice = std::make_shared<Choice>();
  CLI::App& command = add_command(
      group, help,
      [choice, kind, action = std::move(action),
       means_all = std::move(means_all)]() -> Result<int> {
        // A reader that goes away must not end the command before it has closed its handles.
        std::signal(SIGPIPE, SIG_IGN);
        const site::Context context = TRY(open_site(choice->location));
        const Names peers =
            TRY(choice->server.empty() ? choose_by_default(context, kind, means_all && means_all())
                                       : choose_by_name(context.site, kind, choice->server));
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
