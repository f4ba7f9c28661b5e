#include <CLI/CLI.hpp>
#include <cmath>
#include <iostream>
#include <perdure/perdure.hpp>

#include "vrp_file.h"
#include "worker.h"

namespace {

using namespace planner;

constexpr int usage_status = 2;
constexpr double seconds_max = 365 * 24 * 3600;
constexpr const char* examples = R"(Examples:
  perdure-planner depot.vrp -o depot.sol --seconds 5
  perdure run --name plan --mount /plans=storage-0 --grant queue-0 --grant ledger-0 -- perdure-planner)";

struct Options {
  std::filesystem::path input;
  std::filesystem::path output;
  Settings settings;
};

void describe(CLI::App& app, Options& options) {
  Settings& settings = options.settings;
  auto* file = app.add_option("file", options.input, "A CVRPLIB .vrp file to plan");
  app.add_option("-o,--output", options.output, "The .sol file. Default: standard output")
      ->needs(file);
  auto* seconds =
      app.add_option("--seconds", settings.effort.seconds, "How long to search")
          ->check(CLI::Range(0.001, seconds_max))
          ->check([](const std::string& text) {
            return std::isnan(std::strtod(text.c_str(), nullptr)) ? "it is not a number" : "";
          })
          ->capture_default_str();
  app.add_option("--iterations", settings.effort.iterations, "A repeatable amount of search")
      ->check(CLI::Range(1L, 1'000'000'000'000L))
      ->excludes(seconds);
  app.add_option("--seed", settings.effort.seed, "For the search's choices")->capture_default_str();
  app.add_flag("--unrounded", settings.unrounded, "Do not round distances between points");

  app.option_defaults()->group("With no file, under Perdure")->always_capture_default();
  app.add_option("--queue-server", settings.queue_server, "The server of the queue");
  app.add_option("--queue", settings.queue, "Each of its messages is the path of a .vrp file");
  app.add_option("--ledger-server", settings.ledger_server, "The server of the accounts");
  app.add_option("--customer", settings.customer, "The account that pays");
  app.add_option("--carrier", settings.carrier, "The account that is paid");
  app.add_flag("--until-empty", settings.until_empty, "Exit once no job is waiting");
  app.footer(examples);
}

void plan_file(const Options& options) {
  if (std::error_code absent; std::filesystem::equivalent(options.input, options.output, absent)) {
    throw Rejection("--output would overwrite it");
  }
  const Instance instance = read_instance(options.input, options.settings.unrounded);
  const bool on_terminal = ::isatty(STDERR_FILENO) == 1;
  const Plan plan = search(instance, options.settings.effort, [&](const Plan& better) {
    if (on_terminal) fmt::print(stderr, "best so far: {:.2f}\n", better.cost());
  });
  if (!options.output.empty()) return plan.save(options.output);
  if (!(std::cout << plan.text() << std::flush)) throw std::runtime_error("cannot print the plan");
}

int failure(std::string_view message) {
  std::cerr << fmt::format("perdure-planner: {}\n", message);
  return EXIT_FAILURE;
}

}  // namespace

int main(int argc, char** argv) {
  CLI::App app("Plans delivery routes: for one file, or for each job in a queue.",
               "perdure-planner");
  Options options;
  describe(app, options);
  try {
    app.parse(argc, argv);
    options.input.empty() ? work(options.settings) : plan_file(options);
    return EXIT_SUCCESS;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : usage_status;
  } catch (const Rejection& rejection) {
    return failure(fmt::format("{}: {}", options.input.string(), rejection.what()));
  } catch (const Unsolved& unsolved) {
    return failure(fmt::format("{}: {}", options.input.string(), unsolved.what()));
  } catch (const std::bad_expected_access<perdure::CallError>& refusal) {
    return failure(refusal.error().message);
  } catch (const std::exception& error) {
    return failure(error.what());
  }
}
