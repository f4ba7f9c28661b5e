#include "tests/site_sim/model/site.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/invariant.h"
#include "lab/check/figures/resume.h"
#include "tests/site_sim/model/floor.h"

namespace perdure::site_sim {
namespace {

using Json = nlohmann::ordered_json;
using lab::check::Timing;

/// etcd is not run. It answers from this long after the launch, and nothing waits for it.
constexpr Duration etcd_start = 1500ms;
constexpr Duration patience = 10s;
/// Calls are watched until they have been quick for this long, where the lab would take 30 s.
constexpr Duration quiet_needed = 400ms;
constexpr Duration look_every = 250ms;
/// A call that is younger than this may yet be answered in time.
constexpr Duration call_grace = 100ms;

lab::Time time_of(Instant instant) { return instant.time_since_epoch().count(); }
double rounded(double value) { return std::round(1000 * value) / 1000; }
double seconds_of(Duration duration) { return rounded(lab::to_seconds(duration.count())); }

/// Lets the coordinators create the shards, and cuts the power once all are owned.
void found(ExitCleanup& remains, const Hardware& hardware) {
  Floor floor(remains, hardware, nullptr);
  const auto owned = [&] {
    return std::accumulate(floor.parts.begin(), floor.parts.end(), std::size_t{0},
                           [](std::size_t sum, const Floor::Part& part) {
                             return sum + (part.node != nullptr ? part.node->shards_owned() : 0);
                           });
  };
  while (owned() < remains.site.shard_count || floor.first_starts < remains.table.size()) {
    INVARIANT(floor.clock.now() < Instant(patience));
    floor.clock.run_for(100ms);
  }
  floor.clock.run_for(300ms);
}

class Watch {
 public:
  Watch(Floor& floor, Fleet& fleet) : floor_(floor), fleet_(fleet), from_(floor.clock.now()) {}

  /// Runs until conditions 1 and 2 of the time to resume hold.
  [[nodiscard]] bool await_processes() {
    fleet_.probed.half = fleet_.probed.missing / 2;
    return floor_.clock.run_until([this] { return fleet_.is_back(); }, patience);
  }

  /// Goes on until the third does.
  [[nodiscard]] Json settle() {
    if (!fleet_.is_back()) return {{"trouble", "some process never came back"}};
    Json figures = {{"restored_s", seconds_of(fleet_.restored.reached_at - from_)},
                    {"half_probed_s", seconds_of(fleet_.probed.half_reached_at - from_)},
                    {"probed_s", seconds_of(fleet_.probed.reached_at - from_)}};
    const lab::Time probed = time_of(floor_.clock.now());
    lab::Time settled = probed;
    while (time_of(floor_.clock.now() - call_grace - quiet_needed) < settled) {
      if (floor_.clock.now() > from_ + patience) return figures;
      floor_.clock.run_for(look_every);
      settled = lab::check::first_good_stretch(calls_since(probed), probed);
    }
    figures["settled_s"] = seconds_of(Duration(settled - time_of(from_)));
    return figures;
  }

  /// In order, and up to those that cannot be judged yet.
  [[nodiscard]] std::vector<Timing> calls_since(lab::Time from) const {
    const lab::Time until = time_of(floor_.clock.now() - call_grace);
    std::vector<Timing> timings;
    for (const Fleet::Call& call : fleet_.calls) {
      if (call.due < from || call.due >= until || call.is_abandoned) continue;
      timings.push_back({.due = call.due,
                         .answered = call.answered,
                         .succeeded = call.answered != lab::never,
                         .server_running = fleet_.servers[call.server].host->is_on()});
    }
    std::ranges::sort(timings, {}, &Timing::due);
    return timings;
  }

 private:
  Floor& floor_;
  Fleet& fleet_;
  Instant from_;
};

Json arrivals_of(const Floor& floor) {
  const auto sum_of = [](const Floor::Part& part, std::uint64_t Server::* count) {
    std::uint64_t sum = 0;
    if (part.servers == nullptr) return sum;
    for (const Server& one : part.servers->servers()) sum += one.*count;
    return sum;
  };
  const auto& names = *std::ranges::max_element(floor.parts, {}, [](const Floor::Part& part) {
    return part.described.kind == site::Kind::names ? part.network.arrivals.messages : 0;
  });
  const auto& server = *std::ranges::max_element(
      floor.parts, {}, [&](const Floor::Part& part) { return sum_of(part, &Server::probes); });
  const Arrivals& at_server = server.network.arrivals;
  return {{"names",
           {{"connections", names.network.arrivals.connections},
            {"messages", names.network.arrivals.messages},
            {"mib_sent", rounded(static_cast<double>(names.network.bytes_sent) / (1 << 20))}}},
          {"server",
           {{"servers", server.servers->servers().size()},
            {"connections", at_server.connections},
            {"messages", at_server.messages},
            {"without_calls", at_server.messages - sum_of(server, &Server::messages_with_calls)},
            {"probes", sum_of(server, &Server::probes)}}}};
}

/// For each kind of part, the most that one has spent on its loop since the last call, in `unit`s.
Json take_loop_times(Floor& floor, Duration unit) {
  std::map<std::string, double> most;
  for (Floor::Part& part : floor.parts) {
    const site::Kind kind = part.described.kind;
    double& time = most[std::string(site::is_server(kind) ? "server" : site::name_of(kind))];
    time = std::max(time, rounded(1.0 * std::exchange(part.loop.cpu_time, {}) / unit));
  }
  return most;
}

/// Runs on for a while, and gives the figures of that.
Json steady_state(Floor& floor, const Watch& watch) {
  constexpr Duration length = 1s;
  std::vector<double> cores;
  cores.reserve(floor.hosts.size());
  for (const Host& host : floor.hosts) cores.push_back(-1.0 * host.cpu_time() / length);
  const lab::Time from = time_of(floor.clock.now());
  take_loop_times(floor, length);
  floor.clock.run_for(length);
  for (std::size_t i = 0; i < cores.size(); ++i)
    cores[i] += 1.0 * floor.hosts[i].cpu_time() / length;
  std::vector<double> latencies = lab::check::latencies_ms(watch.calls_since(from));
  // An unanswered call would count for ever.
  for (double& ms : latencies) ms = std::min(ms, 1.0 * length / 1ms);
  return {{"call_p50_ms", rounded(lab::check::quantile(latencies, 0.5).value_or(0))},
          {"call_p99_ms", rounded(lab::check::quantile(latencies, 0.99).value_or(0))},
          {"host_cores_p50", rounded(lab::check::quantile(cores, 0.5).value_or(0))},
          {"host_cores_max", rounded(std::ranges::max(cores))},
          {"loop_cores_max", take_loop_times(floor, length)}};
}

std::uint64_t most_dials_of_a_node(const Floor& floor) {
  std::uint64_t most = 0;
  for (const Floor::Part& part : floor.parts) {
    if (part.node != nullptr) most = std::max(most, part.network.dials);
  }
  return most;
}

Instant last_admission(const Floor& floor) {
  Instant last;
  for (const Floor::Part& part : floor.parts) {
    if (part.servers == nullptr) continue;
    for (const Server& server : part.servers->servers()) last = std::max(last, server.admitted_at);
  }
  return last;
}

double most_mib_sent_by_a_node(const Floor& floor) {
  std::uint64_t most = 0;
  for (const Floor::Part& part : floor.parts) {
    if (part.node != nullptr) most = std::max(most, part.network.bytes_sent);
  }
  return rounded(static_cast<double>(most) / (1 << 20));
}

}  // namespace

void restart_and_lose_a_rack(const lab::Plan& plan, const Hardware& hardware,
                             const std::function<bool(const Json&)>& report) {
  Fleet fleet(plan);
  ExitCleanup remains(plan, fleet);
  found(remains, hardware);
  for (auto& [node, disk] : remains.disks) disk.lose_power();
  remains.control.leases.clear();
  remains.control.available = false;

  Floor floor(remains, hardware, &fleet);
  floor.clock.after(etcd_start, [&] { remains.control.available = true; });
  Watch restart(floor, fleet);
  const bool came_back = restart.await_processes();
  const Json arrivals = arrivals_of(floor);
  const Json loops = take_loop_times(floor, 1s);
  const double sent = most_mib_sent_by_a_node(floor);
  Json figures = {{"scenario", "site-restart"}, {"resume", restart.settle()}};
  figures["failovers"] = std::exchange(fleet.deposed, 0);
  figures["node_dials_max"] = most_dials_of_a_node(floor);
  figures["node_mib_sent_max"] = sent;
  figures["admitted_s"] = seconds_of(last_admission(floor) - Instant{});
  figures["names_known_s"] = seconds_of(fleet.informed_at - Instant{});
  figures["loop_cpu_s_max"] = loops;
  figures["arrivals"] = arrivals;
  figures["steady"] = steady_state(floor, restart);
  if (!report(figures) || !came_back) return;

  Watch loss(floor, fleet);
  const int lost = floor.cut_power(remains.layout[remains.chance.below(plan.scale.racks)].rack);
  std::ignore = loss.await_processes();
  figures = {{"scenario", "rack-loss"}, {"resume", loss.settle()}};
  figures["resume"]["processes"] = lost;
  figures["failovers"] = lost + fleet.deposed;
  report(figures);
}

}  // namespace perdure::site_sim
