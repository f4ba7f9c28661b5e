#include "serving/main.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "serving/serve.h"
#include "site/config/locate.h"
#include "site/standard_streams.h"

namespace perdure::serving {
namespace {

constexpr int usage_status = 2;

struct Options {
  site::Location location;
  std::string name;
  std::string machine;
  std::uint16_t port = 0;
};

Result<> run(const Options& options, const std::function<Result<kit::Program>(const Path&)>& open) {
  site::Site site = TRY(site::find_site(options.location));
  site::Part part = TRY(unlisted_part(site, options.name, options.machine));
  part.address.port = options.port;
  const site::PartContext context = TRY(site::PartContext::open(std::move(site), std::move(part)));
  return serve(context, *context.port, context.part, [&] { return open(context.part.dir()); });
}

}  // namespace

int main(int argc, char** argv, const std::function<Result<kit::Program>(const Path&)>& open) {
  site::fill_standard_streams();
  spdlog::set_default_logger(spdlog::stderr_logger_mt("server"));
  Options options;
  CLI::App app("Runs a server for the durable programs of a Perdure site.");
  app.footer(fmt::format("Example:\n  {} --dir demo --name mine-0", argv[0]));
  app.add_option("--name", options.name, "The name that programs attach to")->required();
  app.add_option("--dir", options.location.dir, "The site's folder. Default: $PERDURE_DIR")
      ->check(CLI::ExistingDirectory);
  app.add_option("--site", options.location.file, "The site's site.toml, in place of --dir")
      ->check(CLI::ExistingFile);
  app.add_option("--machine", options.machine, "This machine, in a site of several hosts");
  app.add_option("--port", options.port, "Listen here, and not on a fresh port");
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : usage_status;
  }
  const Result<> ended = run(options, open);
  if (!ended) fmt::print(stderr, "{}: {}\n", options.name, ended.error().message);
  return ended ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace perdure::serving
