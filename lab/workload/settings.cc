#include "lab/workload/settings.h"

#include <algorithm>
#include <charconv>
#include <chrono>
#include <map>

namespace perdure::lab {
namespace {

/// Calls `visit(key, number)` for every setting.
void each_setting(Settings& settings, auto visit) {
  const auto kinds = [&](const std::string& key, PerKind& counts) {
    visit(key + ".storage", counts.storage);
    visit(key + ".queue", counts.queue);
    visit(key + ".ledger", counts.ledger);
  };
  const auto spread = [&](const std::string& key, Distribution& distribution) {
    visit(key + ".median", distribution.median);
    visit(key + ".sigma", distribution.sigma);
    visit(key + ".cap", distribution.cap);
  };
  Plan& plan = settings.plan;
  visit("spins_per_ms", settings.spins_per_ms);
  visit("upgrades", settings.upgrades);
  visit("release", settings.release);
  visit("seed", plan.seed);
  visit("processes", plan.scale.processes);
  kinds("servers", plan.scale.servers);

  kinds("handles", plan.process.handles);
  visit("reopen_share", plan.process.reopen_share);
  spread("heap_kib", plan.process.heap_kib);
  visit("heap_compressibility", plan.process.heap_compressibility);
  visit("working_set_share", plan.process.working_set_share);
  visit("dirty_kib_per_s", plan.process.dirty_kib_per_s);
  visit("cpu_share", plan.process.cpu_share);
  visit("cpu_burst_ms", plan.process.cpu_burst_ms);
  visit("threaded_share", plan.process.threaded_share);
  visit("python_share", plan.process.python_share);
  visit("solver_stops", plan.process.solver_stops);
  visit("idle_share", plan.process.idle_share);
  visit("work_s", plan.process.work_s);
  visit("rest_s", plan.process.rest_s);
  visit("journal_writes_per_s", plan.process.journal_writes_per_s);
  spread("journal_write_bytes", plan.process.journal_write_bytes);

  visit("per_process_per_s", plan.calls.per_process_per_s);
  visit("max_outstanding", plan.calls.max_outstanding);
  visit("mix.read", plan.calls.mix.read);
  visit("mix.append", plan.calls.mix.append);
  visit("mix.overwrite", plan.calls.mix.overwrite);
  visit("mix.create", plan.calls.mix.create);
  visit("mix.enqueue", plan.calls.mix.enqueue);
  visit("mix.dequeue", plan.calls.mix.dequeue);
  visit("mix.transfer", plan.calls.mix.transfer);
  visit("mix.lease", plan.calls.mix.lease);
  spread("payload_bytes", plan.calls.payload_bytes);
  visit("blocking_dequeue_share", plan.calls.blocking_dequeue_share);
  visit("blocking_dequeue_wait_s", plan.calls.blocking_dequeue_wait_s);
  visit("timeout_s", plan.calls.timeout_s);
  visit("server_zipf", plan.calls.server_zipf);
  visit("object_zipf", plan.calls.object_zipf);
  visit("objects_per_server", plan.calls.objects_per_server);
  visit("max_server_calls_per_s", plan.calls.max_server_calls_per_s);

  visit("term_s", plan.leases.term_s);
  visit("renew_every_s", plan.leases.renew_every_s);
}

}  // namespace

void spin(std::uint64_t turns) {
  // Each product waits for the last, so the pace hardly depends on what shares the core.
  std::uint64_t value = 3;
  for (std::uint64_t i = 0; i < turns; ++i) {
    value = value * value + 1;
    asm volatile("" : "+r"(value));
  }
}

/// The fastest of several tries, since a slower one was interrupted.
double time_spins() {
  constexpr std::uint64_t turns = 1'000'000;
  constexpr int tries = 15;
  auto best = std::chrono::duration<double, std::milli>::max();
  for (int i = 0; i < tries; ++i) {
    const auto start = std::chrono::steady_clock::now();
    spin(turns);
    best = std::min<decltype(best)>(best, std::chrono::steady_clock::now() - start);
  }
  return turns / best.count();
}

std::vector<std::string> planner_arguments(const Plan& plan, double spins_per_ms, int release) {
  const auto upgrades = std::ranges::count(plan.scenario.steps, Action::upgrade, &Step::action);
  Settings settings{plan, spins_per_ms, static_cast<int>(upgrades), release};
  std::vector<std::string> arguments;
  each_setting(settings, [&](const std::string& key, auto value) {
    arguments.push_back(fmt::format("{}={}", key, value));
  });
  return arguments;
}

Result<Settings> parse_settings(std::span<const std::string> arguments) {
  std::map<std::string_view, std::string_view> given;
  for (const std::string_view argument : arguments) {
    const std::size_t equals = argument.find('=');
    if (equals == std::string_view::npos) return fail(EINVAL, "'{}' is not KEY=VALUE", argument);
    given[argument.substr(0, equals)] = argument.substr(equals + 1);
  }
  Settings settings;
  Result<> parsed;
  each_setting(settings, [&](const std::string& key, auto& value) {
    const auto entry = given.extract(key);
    const std::string_view text = entry ? entry.mapped() : "";
    const auto [end, problem] = std::from_chars(text.begin(), text.end(), value);
    if (parsed && (problem != std::errc{} || end != text.end())) {
      parsed = fail(EINVAL, "{} needs a number", key);
    }
  });
  TRY(parsed);
  if (!given.empty()) return fail(EINVAL, "there is no setting {}", given.begin()->first);
  return settings;
}

}  // namespace perdure::lab
