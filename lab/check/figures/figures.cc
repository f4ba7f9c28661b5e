#include "lab/check/figures/figures.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "lab/check/figures/moves.h"
#include "lab/check/parallel.h"
#include "lab/check/properties/findings.h"

namespace perdure::lab::check {
namespace {

using Json = nlohmann::ordered_json;

Json rounded(std::optional<double> value) {
  return value ? Json(std::round(*value * 1000) / 1000) : Json();
}

Json seconds_since(Time from, Time time) {
  return time == never ? Json() : rounded(to_seconds(time - from));
}

Json details_of(const std::optional<Recovery>& recovery) {
  if (!recovery) return {};
  Json details = {{"processes", recovery->went_down.size()},
                  {"restored_s", seconds_since(recovery->from, recovery->restored)},
                  {"caught_up_s", seconds_since(recovery->from, recovery->caught_up)},
                  {"ready_s", seconds_since(recovery->from, recovery->ready)},
                  {"first_ready_s", seconds_since(recovery->from, recovery->first_ready)},
                  {"probed_s", seconds_since(recovery->from, recovery->probed)},
                  {"settled_s", seconds_since(recovery->from, recovery->settled)}};
  if (recovery->answered)
    details["answered_s"] = seconds_since(recovery->from, *recovery->answered);
  if (!recovery->trouble.empty()) {
    details["trouble"] = recovery->trouble;
    details["at_least_s"] = seconds_since(recovery->from, recovery->unsettled_until);
  }
  return details;
}

Json total_of(const std::optional<Recovery>& recovery) {
  return recovery ? seconds_since(recovery->from, recovery->settled) : Json();
}

Json back_of(const std::optional<Recovery>& recovery) {
  return recovery ? seconds_since(recovery->from, recovery->probed) : Json();
}

std::size_t served_in(std::span<const Timing> timings, Span span) {
  return std::ranges::count_if(timings, [&](const Timing& timing) {
    return timing.succeeded && !timing.put_off && span.from <= timing.answered &&
           timing.answered < span.until;
  });
}

/// On average, from when each was due until it ended.
double in_flight(std::span<const Timing> timings, Span span) {
  double seconds = 0;
  for (const Timing& timing : timings)
    seconds += to_seconds(overlap(span, timing.due, timing.answered));
  return seconds / to_seconds(span.until - span.from);
}

/// Where each process's last life was.
Json processes_per_machine(const History& history) {
  std::vector<int> counts(history.run.machines.size());
  for (const Process& process : history.processes) {
    if (!process.lives.empty()) ++counts[process.lives.back().traced->machine];
  }
  if (counts.empty()) return {};
  return {{"least", std::ranges::min(counts)}, {"most", std::ranges::max(counts)}};
}

Json moves_of(const History& history) {
  std::vector<double> pauses_ms;
  std::vector<double> backs_ms;
  Time last = 0;
  for (const Process& process : history.processes) {
    for (const Life& life : process.lives) {
      const std::optional<Move> move = move_into(history, process, life, MoveRule::same_step);
      if (!move) continue;
      pauses_ms.push_back(1000 * to_seconds(move->pause()));
      backs_ms.push_back(1000 * to_seconds(move->back - move->stopped));
      last = std::max(last, move->back);
    }
  }
  if (pauses_ms.empty()) return {};
  const Run& run = history.run;
  const Time from = run.return_from.value_or(run.resume_from.value_or(run.load.from));
  return {{"count", pauses_ms.size()},
          {"pause_p50_ms", rounded(quantile(pauses_ms, 0.5))},
          {"pause_max_ms", rounded(quantile(pauses_ms, 1))},
          {"back_p50_ms", rounded(quantile(backs_ms, 0.5))},
          {"back_max_ms", rounded(quantile(backs_ms, 1))},
          {"last_s", seconds_since(from, last)}};
}

/// The samples taken in the steady span, allowing for the time that taking one takes.
std::vector<UsageSample> steady_usage(const Run& run) {
  std::vector<UsageSample> samples;
  std::ranges::copy_if(run.usage, std::back_inserter(samples), [&](const UsageSample& sample) {
    return sample.time + second >= run.steady.from && sample.time - second <= run.steady.until &&
           std::ranges::all_of(run.faults, [&](const auto& f) { return sample.time < f.start; });
  });
  return samples;
}

/// How much a running total grew for each call of the steady span, leaving out `less`.
std::optional<double> per_call(const Run& run, std::span<const Timing> timings, auto total,
                               double factor = 1, double less = 0) {
  const std::vector<UsageSample> usage = steady_usage(run);
  if (usage.size() < 2) return std::nullopt;
  const std::size_t calls = served_in(timings, {usage.front().time, usage.back().time});
  if (calls == 0) return std::nullopt;
  const double grown =
      static_cast<double>(usage.back().*total) - static_cast<double>(usage.front().*total);
  return factor * (grown - less) / static_cast<double>(calls);
}

/// All the CPU of nodes and processes, less the bursts that the workload itself asks for.
std::optional<double> cpu_us_per_call(const History& history, std::span<const Timing> timings) {
  const std::vector<UsageSample> usage = steady_usage(history.run);
  if (usage.size() < 2) return std::nullopt;
  const Span span{usage.front().time, usage.back().time};
  const auto parts = in_parts<std::size_t>(history.processes, [&](const Process& process,
                                                                  std::size_t& sum) {
    sum += std::ranges::count_if(process.nodes, [&](const Node& node) {
      return span.from <= node.seen && node.seen < span.until && node.step->has(trace::Step::burst);
    });
  });
  const std::size_t bursts = std::reduce(parts.begin(), parts.end());
  const double burst_s = static_cast<double>(bursts) * history.run.cpu_burst_ms / 1000;
  return per_call(history.run, timings, &UsageSample::cpu_s, 1e6, burst_s);
}

/// How fast a running total grew, divided among the nodes. Empty if nothing counted it.
std::optional<double> per_node_per_s(const Run& run, std::uint64_t UsageSample::* total,
                                     double unit = 1) {
  const std::vector<UsageSample> usage = steady_usage(run);
  if (usage.size() < 2 || usage.back().nodes == 0 || usage.back().*total == 0) return std::nullopt;
  const auto grown = usage.back().*total - usage.front().*total;
  return static_cast<double>(grown) / unit / static_cast<double>(usage.back().nodes) /
         to_seconds(usage.back().time - usage.front().time);
}

/// All the memory of nodes and processes, less the workload's heaps.
std::optional<double> added_kib_per_process(const History& history) {
  std::uint64_t pss_bytes = 0;
  for (const UsageSample& sample : steady_usage(history.run)) {
    pss_bytes = std::max(pss_bytes, sample.pss_bytes);
  }
  if (pss_bytes == 0) return std::nullopt;
  double kib = static_cast<double>(pss_bytes) / 1024;
  for (const Process& process : history.processes) {
    if (!process.nodes.empty()) kib -= process.nodes.front().step->heap_kib;
  }
  return kib / history.run.processes;
}

/// How many cores each kept busy. That of the nodes includes their processes' bursts.
Json cpu_cores(const Run& run) {
  const std::vector<UsageSample> usage = steady_usage(run);
  if (usage.size() < 2) return {};
  const auto cores = [&](double UsageSample::* cpu_s) {
    return rounded((usage.back().*cpu_s - usage.front().*cpu_s) /
                   to_seconds(usage.back().time - usage.front().time));
  };
  return {{"nodes", cores(&UsageSample::cpu_s)},
          {"servers", cores(&UsageSample::servers_cpu_s)},
          {"lab", cores(&UsageSample::lab_cpu_s)},
          {"hosts", cores(&UsageSample::hosts_cpu_s)}};
}

/// The means, by the parts' own metrics. Those that a release lacks are empty.
Json stages_ms(const Run& run) {
  const std::vector<UsageSample> usage = steady_usage(run);
  if (usage.size() < 2) return {};
  const auto grown = [&](const std::string& series) {
    const auto value = [&](const UsageSample& sample) {
      const auto found = sample.metrics.find("perdure_" + series);
      return found == sample.metrics.end() ? 0 : found->second;
    };
    return value(usage.back()) - value(usage.front());
  };
  const auto mean_ms = [&](const std::string& seconds, const std::string& count) {
    return grown(count) > 0 ? rounded(1000 * grown(seconds) / grown(count)) : Json();
  };
  Json stages;
  for (const std::string kind : {"write", "read"}) {
    const std::string label = fmt::format("{{kind=\"{}\"}}", kind);
    for (const std::string place : {"node", "server"}) {
      stages[fmt::format("{}_at_{}", kind, place)] = mean_ms(
          fmt::format("call_{}_seconds_total{}", place, label), "calls_timed_total" + label);
    }
  }
  stages["server_batch"] = mean_ms("server_batch_seconds_sum", "server_batch_seconds_count");
  stages["answer_held"] = mean_ms("server_held_seconds_total", "server_held_answers_total");
  return stages;
}

/// How many of each kind the hosts noted under the load.
Json stalls_of(const Run& run) {
  std::map<std::string, int> counts;
  for (const StallRecord& stall : run.stalls) {
    if (overlap(stall.span, run.load.from, run.load.until) > 0) ++counts[stall.kind];
  }
  return counts;
}

/// For the names replica and the server that got the most segments.
Json arrivals_of(const Run& run) {
  Json busiest;
  for (const ArrivalSample& sample : run.arrivals) {
    Json& most = busiest[parse_server(sample.part) ? "server" : "names"];
    if (!most.is_null() && most["segments"] >= sample.segments) continue;
    most = {{"part", sample.part},
            {"by_s", seconds_since(run.resume_from.value_or(sample.time), sample.time)},
            {"connections", sample.connections},
            {"segments", sample.segments},
            {"bytes", sample.bytes}};
  }
  return busiest;
}

std::optional<double> checkpoint_age_p99_s(const Run& run) {
  std::vector<double> ages;
  for (const CheckpointSample& sample : run.checkpoints) {
    if (sample.asked < run.steady.from || sample.answered > run.steady.until) continue;
    std::ranges::copy_if(sample.ages_s, std::back_inserter(ages), [](double s) { return s >= 0; });
  }
  return quantile(ages, 0.99);
}

int asleep_max(const Run& run) {
  int most = 0;
  for (const CheckpointSample& sample : run.checkpoints) most = std::max(most, sample.asleep);
  return most;
}

/// Of the processes that stayed up, from the fault until the site had resumed, or for a second.
std::optional<double> survivor_p99_ms(const History& history, const Measurements& measurements) {
  const std::optional<Recovery>& resume = measurements.same_step.resume;
  if (!resume || resume->went_down.empty()) return std::nullopt;
  const Time resumed = resume->settled == never ? resume->probed : resume->settled;
  const Span span{history.faults.first_start(), std::max(resumed, resume->from + second)};
  std::vector<Timing> timings;
  std::ranges::copy_if(due_in(measurements.timings, span), std::back_inserter(timings),
                       [&](const Timing& timing) {
                         return !std::ranges::binary_search(resume->went_down, timing.process);
                       });
  std::vector<double> latencies = latencies_ms(timings);
  return quantile(latencies, 0.99);
}

/// Of the calls that were due in the 30 s after the site was back. Empty if the load ended sooner.
std::optional<double> p99_after_ms(const Run& run, std::span<const Timing> timings,
                                   const Clocks& clocks) {
  const Time back = clocks.resume ? clocks.resume->probed : never;
  if (back > run.load.until - judged_stretch) return std::nullopt;
  std::vector<double> latencies = latencies_ms(due_in(timings, {back, back + judged_stretch}));
  return quantile(latencies, 0.99);
}

Json noise_of(const Run& run, std::vector<double> latencies) {
  std::vector<double> stalls = run.stalls_ms;
  if (stalls.empty()) return {};
  return {{"longest_stall_ms", rounded(quantile(stalls, 1))},
          {"median_longest_stall_ms", rounded(quantile(stalls, 0.5))},
          {"call_max_ms", rounded(quantile(latencies, 1))}};
}

/// Between two writes of the load, for whatever reason.
std::size_t server_restarts(const History& history) {
  std::size_t restarts = 0;
  for (const auto& [server, volume] : history.final_volumes) {
    const std::vector<Row>& rows = volume->disk->rows;
    if (!rows.empty()) restarts += rows.back().incarnation - rows.front().incarnation;
  }
  return restarts;
}

Json holders_of(std::span<const LostLease> losses) {
  const auto count = [&](LostLease::Holder holder) {
    return std::ranges::count(losses, holder, &LostLease::holder);
  };
  return {{"timely", count(LostLease::Holder::timely)},
          {"held_up", count(LostLease::Holder::held_up)},
          {"late", count(LostLease::Holder::late)}};
}

struct Counts {
  std::uint64_t calls = 0;
  std::uint64_t timeouts = 0;
  std::uint64_t false_timeouts = 0;
  std::uint64_t restores = 0;
  std::uint64_t failovers = 0;
  /// By name, from the start of the steady span.
  std::map<std::string, std::uint64_t> errors;

  void add(const Counts& more) {
    calls += more.calls;
    timeouts += more.timeouts;
    false_timeouts += more.false_timeouts;
    restores += more.restores;
    failovers += more.failovers;
    for (const auto& [name, count] : more.errors) errors[name] += count;
  }
};

void count(const History& history, const Process& process, Counts& counts) {
  counts.calls += process.calls.size();
  for (const Call& call : process.calls) {
    if (call.issue->has(trace::Issue::offered) && call.due >= history.run.steady.from &&
        call.outcome != nullptr && !was_served(call)) {
      ++counts.errors[error_name(call.outcome->error)];
    }
  }
  for (const Report& timeout : process.timeouts) {
    if (timeout.call->issue->op == trace::Op::dequeue_wait) continue;
    ++counts.timeouts;
    if (history.is_false_timeout(process, timeout)) ++counts.false_timeouts;
  }
  for (std::size_t i = 1; i < process.lives.size(); ++i) {
    ++counts.restores;
    if (process.lives[i].traced->machine != process.lives[i - 1].traced->machine) {
      ++counts.failovers;
    }
  }
}

}  // namespace

Json figures_of(const History& history, const Measurements& measurements) {
  const Run& run = history.run;
  Counts counts;
  for (const Counts& part :
       in_parts<Counts>(history.processes, std::bind_front(count, std::cref(history)))) {
    counts.add(part);
  }
  std::vector<double> latencies = latencies_ms(due_in(measurements.timings, run.steady));
  const auto served = static_cast<double>(served_in(measurements.timings, run.steady));
  const std::optional<Recovery>& resume = measurements.same_step.resume;
  const Clocks& by_pause = measurements.by_pause;
  const Time calm_from = resume ? resume->probed : run.steady.from;
  const auto nodes_us = cpu_us_per_call(history, measurements.timings);
  const auto servers_us = per_call(run, measurements.timings, &UsageSample::servers_cpu_s, 1e6);
  return {
      {"resume_s", total_of(resume)},
      {"back_s", back_of(resume)},
      {"back_by_pause_s", back_of(by_pause.resume)},
      {"p99_after_ms", rounded(p99_after_ms(run, measurements.timings, measurements.same_step))},
      {"full_service_s", total_of(measurements.same_step.full_service)},
      {"rack_return_s", total_of(measurements.same_step.rack_return)},
      {"calls_per_s", rounded(served / to_seconds(run.steady.until - run.steady.from))},
      {"call_p50_ms", rounded(quantile(latencies, 0.5))},
      {"call_p99_ms", rounded(quantile(latencies, 0.99))},
      {"stages_ms", stages_ms(run)},
      {"survivor_p99_ms", rounded(survivor_p99_ms(history, measurements))},
      {"cpu_us_per_call", rounded(nodes_us)},
      {"servers_cpu_us_per_call", rounded(servers_us)},
      {"total_cpu_us_per_call", nodes_us && servers_us ? rounded(*nodes_us + *servers_us) : Json()},
      {"sleeps_per_call", rounded(per_call(run, measurements.timings, &UsageSample::sleeps))},
      {"packets_per_call", rounded(per_call(run, measurements.timings, &UsageSample::packets))},
      {"sent_mb_per_s", rounded(per_node_per_s(run, &UsageSample::sent_bytes, 1e6))},
      {"written_mb_per_s", rounded(per_node_per_s(run, &UsageSample::written_bytes, 1e6))},
      {"disk_writes_per_s", rounded(per_node_per_s(run, &UsageSample::disk_writes))},
      {"read_mb_per_s", rounded(per_node_per_s(run, &UsageSample::read_bytes, 1e6))},
      {"added_kib_per_process", rounded(added_kib_per_process(history))},
      {"checkpoint_age_p99_s", rounded(checkpoint_age_p99_s(run))},
      {"asleep_max", asleep_max(run)},
      {"false_timeouts", counts.false_timeouts},
      {"timeouts", counts.timeouts},
      {"lost_leases", holders_of(measurements.lost_leases)},
      {"failovers", counts.failovers},
      {"server_restarts", server_restarts(history)},
      {"restores", counts.restores},
      {"calls", counts.calls},
      {"errors", counts.errors},
      {"resume", details_of(resume)},
      {"full_service", details_of(measurements.same_step.full_service)},
      {"rack_return", details_of(measurements.same_step.rack_return)},
      {"moves", moves_of(history)},
      {"pauses", pauses_of(run, measurements.changes)},
      {"by_pause",
       {{"resume_s", total_of(by_pause.resume)},
        {"p99_after_ms", rounded(p99_after_ms(run, measurements.timings, by_pause))},
        {"full_service_s", total_of(by_pause.full_service)},
        {"rack_return_s", total_of(by_pause.rack_return)},
        {"resume", details_of(by_pause.resume)}}},
      {"noise", noise_of(run, latencies)},
      {"calls_in_flight", rounded(in_flight(measurements.timings, run.steady))},
      {"processes_per_machine", processes_per_machine(history)},
      {"cpu_cores", cpu_cores(run)},
      {"slow_windows", slow_windows_of(history, calm_from)},
      {"stalls", stalls_of(run)},
      {"arrivals", arrivals_of(run)}};
}

std::string describe_figures(const Json& figures) {
  std::string text = fmt::format("Calls before any fault: p50 {} ms, p99 {} ms.\n",
                                 figures["call_p50_ms"].dump(), figures["call_p99_ms"].dump());
  if (!figures["resume"].is_null()) {
    text +=
        fmt::format("Back after {} s by the rule of pauses, and {} s by that of the same step.\n",
                    figures["back_by_pause_s"].dump(), figures["back_s"].dump());
  }
  if (const Json& moves = figures["pauses"]["planned"]; !moves.is_null()) {
    text += fmt::format(
        "{} planned moves paused for {} ms (p50), {} (p99) and {} at most. {} took 1 s or more, "
        "and {} lost steps.\n",
        moves["count"].dump(), moves["p50_ms"].dump(), moves["p99_ms"].dump(),
        moves["max_ms"].dump(), moves["over_1_s"].dump(), moves["lost_steps"].dump());
  }
  const Json& leases = figures["lost_leases"];
  return text + fmt::format(
                    "False timeouts: {}. Leases lost: {} by timely holders, {} by those held up, "
                    "{} by late ones.\n",
                    figures["false_timeouts"].dump(), leases["timely"].dump(),
                    leases["held_up"].dump(), leases["late"].dump());
}

}  // namespace perdure::lab::check
