#include "lab/check/figures/host_time.h"

#include <algorithm>
#include <cmath>

namespace perdure::lab::check {
namespace {

using Json = nlohmann::ordered_json;
using enum HostSample::Count;

/// Between two samples a count is taken to grow evenly, and outside them not at all.
double count_at(const std::vector<HostSample>& samples, std::size_t count, Time time) {
  const auto value = [&](const HostSample& one) { return static_cast<double>(one.counts[count]); };
  const auto next = std::ranges::upper_bound(samples, time, {}, &HostSample::time);
  if (next == samples.begin()) return value(samples.front());
  if (next == samples.end()) return value(samples.back());
  const HostSample& last = *std::prev(next);
  return std::lerp(value(last), value(*next),
                   to_seconds(time - last.time) / to_seconds(next->time - last.time));
}

double tenths(double value) { return std::round(value * 10) / 10; }

}  // namespace

HostTime::HostTime(const Run& run, const std::set<int>& machines, Span span) {
  std::set<int> hosts;
  for (const HostRecord& host : run.host_records) {
    const bool is_wanted =
        std::ranges::any_of(host.machines, [&](int machine) { return machines.contains(machine); });
    if (!is_wanted || host.samples.empty() || host.samples.back().time <= span.from ||
        host.samples.front().time >= span.until) {
      continue;
    }
    hosts.insert(host.machines.front());
    for (std::size_t count = 0; count < grown_.size(); ++count) {
      grown_[count] +=
          count_at(host.samples, count, span.until) - count_at(host.samples, count, span.from);
    }
  }
  hosts_ = hosts.size();
}

Json HostTime::percent_of(double time_us) const {
  const double all = grown_[busy] + grown_[stolen] + grown_[idle_on_disk] + grown_[idle];
  return all > 0 ? Json(tenths(100 * time_us / all)) : Json();
}

Json HostTime::percent(HostSample::Count count) const { return percent_of(grown_[count]); }

Json HostTime::idle_percent() const { return percent_of(grown_[idle] + grown_[idle_on_disk]); }

Json HostTime::table() const {
  if (percent(busy).is_null()) return {};
  double rest = grown_[busy];
  for (const auto role : {nodes, programs, servers, HostSample::lab, kernel_threads})
    rest -= grown_[role];
  const auto mb = [&](HostSample::Count count) {
    return tenths(grown_[count] / 1e6 / static_cast<double>(hosts_));
  };
  return {{"nodes", percent(nodes)},
          {"programs", percent(programs)},
          {"servers", percent(servers)},
          {"lab", percent(HostSample::lab)},
          {"kernel_threads", percent(kernel_threads)},
          {"rest", percent_of(rest)},
          {"stolen", percent(stolen)},
          {"idle_on_disk", percent(idle_on_disk)},
          {"idle", percent(idle)},
          {"in_kernel", percent(in_kernel)},
          {"in_interrupts", percent(in_interrupts)},
          {"read_mb", mb(read_bytes)},
          {"written_mb", mb(written_bytes)},
          {"sent_mb", mb(sent_bytes)}};
}

Json steady_hosts_of(const Run& run) {
  std::set<std::vector<int>> hosts;
  for (const HostRecord& host : run.host_records) hosts.insert(host.machines);
  if (hosts.empty()) return {};
  std::set<int> all;
  Json each = Json::array();
  for (const std::vector<int>& machines : hosts) {
    all.insert(machines.begin(), machines.end());
    const HostTime time(run, {machines.front()}, run.steady);
    each.push_back(
        {{"machines", machines}, {"stolen", time.percent(stolen)}, {"idle", time.idle_percent()}});
  }
  return {{"for_s", tenths(to_seconds(run.steady.until - run.steady.from))},
          {"mean", HostTime(run, all, run.steady).table()},
          {"each", each}};
}

}  // namespace perdure::lab::check
