// A site of any size through a restart and the loss of a rack, in simulated time.
// ../README.md says what runs and what is modelled.

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "lab/plan/parse.h"
#include "lab/scenario/layout.h"
#include "tests/site_sim/model/site.h"

namespace perdure::site_sim {
namespace {

struct Request {
  std::string file;
  std::string scale;
  std::optional<std::uint64_t> seed;
  bool restart_only = false;
  int packet_us = static_cast<int>(Hardware().packet / 1us);
  int names_late_ms = 0;
  Hardware hardware;
};

Result<> run(Request request) {
  const lab::Workload workload = TRY(lab::load_workload(request.file));
  const lab::Plan plan = TRY(lab::choose_plan(workload, request.scale, "steady", request.seed));
  const lab::Scale& scale = plan.scale;
  const auto [storage, queue, ledger] = scale.servers;
  Hardware& hardware = request.hardware;
  hardware.packet = request.packet_us * 1us;
  hardware.names_delay = request.names_late_ms * 1ms;
  if (scale.racks < 3 || std::min({storage, queue, ledger}) < 1) {
    return fail(EINVAL, "the scale needs three racks, and a server of each kind");
  }
  TRY(lab::share_out(lab::spread_parts(scale), scale.machines / hardware.machines_per_host));
  restart_and_lose_a_rack(plan, hardware, [&](const nlohmann::ordered_json& figures) {
    nlohmann::ordered_json line = {{"scale", request.scale},
                                   {"seed", plan.seed},
                                   {"nodes", scale.machines},
                                   {"processes", scale.processes},
                                   {"servers", storage + queue + ledger}};
    line.update(figures);
    fmt::print("{}\n", line.dump());
    std::fflush(stdout);
    // Taking a large site down would take as long as a second of its life.
    if (request.restart_only || figures["scenario"] == "rack-loss") std::_Exit(0);
    return true;
  });
  return fail(ETIMEDOUT, "the site did not come back");
}

int run(int argc, char** argv) {
  Request request;
  Hardware& hardware = request.hardware;
  CLI::App app("Simulate a restart of a site, and then the loss of a rack. Prints JSON for each.");
  app.footer("Example: site_bench workloads/fenwick.toml --scale headroom");
  app.option_defaults()->always_capture_default();
  app.add_option("workload", request.file, "A workload file")->required();
  app.add_option("--scale", request.scale, "One of its scales")->required();
  app.add_option("--seed", request.seed, "In place of the file's");
  app.add_flag("--restart-only", request.restart_only, "Lose no rack");
  app.add_option("--cores", hardware.cores, "Of a host")->check(CLI::Range(2, 1024));
  app.add_option("--machines-per-host", hardware.machines_per_host)->check(CLI::Range(1, 100));
  app.add_option("--disk-mib-s", hardware.disk_mib_s)->check(CLI::Range(1.0, 1e6));
  app.add_option("--network-mbit-s", hardware.network_mbit_s)->check(CLI::Range(1.0, 1e6));
  app.add_option("--packet-us", request.packet_us, "A host's CPU for a packet, beyond loopback's")
      ->check(CLI::Range(0, 1000));
  app.add_option("--spread", hardware.spread, "The slowest host's CPU time over the fastest's")
      ->check(CLI::Range(1.0, 100.0));
  app.add_option("--names-late-ms", request.names_late_ms, "Launch the names replicas this late")
      ->check(CLI::Range(0, 6000));
  CLI11_PARSE(app, argc, argv);

  spdlog::set_level(std::getenv("PERDURE_SIM_LOG") ? spdlog::level::info : spdlog::level::off);
  const Result<> done = run(request);
  if (!done) fmt::print(stderr, "{}\n", done.error().message);
  return done ? 0 : 1;
}

}  // namespace
}  // namespace perdure::site_sim

int main(int argc, char** argv) { return perdure::site_sim::run(argc, argv); }
