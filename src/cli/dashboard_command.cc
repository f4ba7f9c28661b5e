#include <csignal>

#include "base/random.h"
#include "cli/command.h"
#include "cli/commands.h"
#include "dashboard/dashboard.h"
#include "net/socket.h"
#include "web/subnet.h"

namespace perdure::cli {
namespace {

constexpr std::uint16_t usual_port = 9470;

struct Options {
  site::Location location;
  std::string host = "127.0.0.1";
  std::optional<std::uint16_t> port;
  std::vector<std::string> names;
  bool no_token = false;
};

Result<Fd> listen(const Options& options) {
  Result<Fd> listener = net::open_listener({options.host, options.port.value_or(usual_port)});
  if (listener) return listener;
  if (listener.error().code == EADDRINUSE && !options.port) {
    return net::open_listener({options.host, 0});
  }
  return fail(listener.error().code, "{}; choose another --host or --port",
              listener.error().message);
}

std::string draw_token() {
  std::string token;
  for (const unsigned char byte : random_bytes(16)) token += fmt::format("{:02x}", byte);
  return token;
}

Result<int> run(Options options) {
  const site::Context context = TRY(open_site_to_look(options.location));
  Fd listener = TRY(listen(options));
  const io::Address bound = net::bound_address(listener.get());
  const std::string token = options.no_token ? "" : draw_token();
  options.names.push_back(options.host);
  const dashboard::Dashboard dashboard(context, std::move(listener), {token, options.names});

  const auto stop = [&] { context.loop->stop(); };
  const Hold on_terminate = context.loop->on_signal(SIGTERM, stop);
  const Hold on_interrupt = context.loop->on_signal(SIGINT, stop);
  if (!web::is_loopback(bound.host)) {
    fmt::print(stderr, "perdure: other machines can reach this, and it is not encrypted\n");
  }
  fmt::print("http://{}:{}/{}\n", bound.host.contains(':') ? "[" + bound.host + "]" : bound.host,
             bound.port, token.empty() ? "" : "#token=" + token);
  std::fflush(stdout);
  context.loop->run();
  return 0;
}

}  // namespace

void add_dashboard_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      add_command(app,
                  {"dashboard", "Serve a live, read-only page of the site, and print its address",
                   "perdure dashboard\nperdure dashboard --site site.toml --port 8080"},
                  [options] { return run(*options); });
  add_site_options(command, options->location);
  command.add_option("--host", options->host, "The address to listen on. Default: 127.0.0.1")
      ->type_name("ADDRESS");
  command
      .add_option("--port", options->port,
                  fmt::format("Default: {}, or if that is taken, a free one", usual_port))
      ->type_name("PORT");
  command
      .add_option("--allow-host", options->names,
                  "An additional host name that browsers may use to reach the dashboard")
      ->type_name("NAME");
  // It lets a proxy pass requests on without the token, and gains nothing that was measured. It is
  // off because any program that reaches the port could read its neighbours' output. Use it only
  // behind a proxy that does the checking. See journal/monitoring.md.
  command.add_flag("--no-token", options->no_token,
                   "Require no token. Anyone who can reach the port then sees the site and its "
                   "programs' output");
}

}  // namespace perdure::cli
