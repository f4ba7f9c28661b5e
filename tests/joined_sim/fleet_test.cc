// A fleet under load is rolled out, undone, scaled and removed while its nodes and servers fail.

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "fleet/names.h"
#include "fleet/rollout.h"
#include "fleet/state.h"
#include "tests/call_sim/seeds.h"
#include "tests/joined_sim/site.h"

namespace perdure::joined_sim {
namespace {

using remote::ProcessInfo;

constexpr int episodes_per_seed = 8;
constexpr std::uint32_t count_max = 6;
/// Far longer than a job, and shorter than some faults.
constexpr Duration kill_after = 4s;

/// One seed. Each episode gives commands amid faults, and then the fleet must come to what those
/// mean. In the end every job must have been paid once, at its only delivery.
class FleetOrdeal {
 public:
  explicit FleetOrdeal(std::uint64_t seed)
      : site_(seed, {.nodes = 4 + seed % 2,
                     .shards = 3,
                     .servers = {"ledger-0", "queue-0"},
                     .log_file_bytes = 256 << 10}) {}

  enum class Episodes : std::uint8_t { of_any_kind, without_ledger };

  const Record& run(Episodes episodes) {
    if (!site_.found()) record_.violation("the site was never founded");
    remote::Request spawn;
    spawn.mutable_spawn()->set_process(ProcessId{2, 1}.bytes());
    *spawn.mutable_spawn()->mutable_spec() = spec_of("client", "client");
    spawn.mutable_spawn()->mutable_spec()->set_name("client");
    site_.ask_with_program("client", spawn);
    good_ = {apply("works")};
    await_convergence();
    for (int count = 0; count < episodes_per_seed && record_.violations.empty(); ++count)
      episode(episodes);
    if (record_.violations.empty()) finish();
    return record_;
  }

 private:
  static outside::Spec spec_of(const std::string& release, const std::string& manner) {
    outside::Spec spec;
    Site::add_executable(spec);
    spec.set_executable_path(release);
    spec.add_arguments(manner);
    spec.add_environment("RELEASE=" + release);
    spec.add_grants("*");
    spec.set_checkpoint_interval_ns(Duration(1500ms).count());
    spec.set_restarts_max(UINT32_MAX);
    return spec;
  }

  fleet::Reply ask(fleet::Request request, const outside::Spec* program = nullptr) {
    request.set_name("w");
    remote::Request outer;
    outer.mutable_fleet()->set_request(request.SerializeAsString());
    if (program != nullptr) *outer.mutable_fleet()->mutable_program() = *program;
    fleet::Reply reply;
    const std::optional<remote::Reply> answer = site_.ask_with_program(fleet::home_name, outer);
    if (!answer || !reply.ParseFromString(answer->bytes())) record_.violation("no home answers");
    return reply;
  }

  fleet::Reply show(bool with_report) {
    fleet::Request request;
    request.set_show(with_report);
    return ask(request);
  }

  void change(fleet::Request request, const outside::Spec* program = nullptr) {
    mend();
    request.set_id(chance_.next() | 1U);
    spdlog::info("command {}", static_cast<int>(request.kind_case()));
    comes_to("a change is always refused", [&] {
      const fleet::Fleet now = show(false).fleet();
      request.set_follows(now.commands().empty() ? 0 : now.commands().rbegin()->id());
      return ask(request, program).revision() > 0 ||
             (request.has_remove() && !show(false).has_fleet());
    });
  }

  std::string apply(const std::string& manner, Duration watch = 500ms) {
    std::string release = fmt::format("v{}", ++releases_);
    fleet::Request request;
    fleet::Request::Apply& asked = *request.mutable_apply();
    asked.set_restarts_always(true);
    asked.set_count(count_);
    asked.mutable_policy()->set_first(1);
    asked.mutable_policy()->mutable_batch()->set_number(2);
    asked.mutable_policy()->set_watch_ns(watch.count());
    asked.mutable_policy()->set_kill_after_ns(kill_after.count());
    const outside::Spec program = spec_of(release, manner);
    change(request, &program);
    is_undo_ = false;
    return release;
  }

  /// As by an operator whose first command was interrupted.
  void undo_twice() {
    fleet::Request request;
    request.set_undo(0);
    change(request);
    strike();
    change(request);
    is_undo_ = true;
  }

  void scale(std::uint32_t count) {
    fleet::Request request;
    request.set_scale(count_ = count);
    change(request);
  }

  void remove() {
    fleet::Request request;
    request.set_remove(true);
    change(request);
  }

  void episode(Episodes episodes) {
    const bool is_any = episodes == Episodes::of_any_kind;
    const std::uint64_t kind = is_any ? chance_.below(6) : 0;
    ++record_.counts[fmt::format("episode {}", kind)];
    const bool lacks_ledger = !is_any || ((kind == 0 || kind == 5) && chance_.percent(60));
    if (lacks_ledger) keep_ledger_down(1s);
    if (kind == 0) {
      good_.push_back(apply("works"));
    } else if (kind == 1) {
      try_bad_release();
    } else if (kind == 2) {
      cut_a_watch_short();
    } else if (kind == 3 && good_.size() > 1 && !is_undo_ &&
               show(false).fleet().revisions_size() < 9) {
      good_.pop_back();
      undo_twice();
    } else if (kind == 4) {
      remove();
      if (chance_.percent(50)) strike();
      good_ = {apply("works")};
    } else {
      scale(2 + chance_.below(count_max - 1));
    }
    if (lacks_ledger) keep_ledger_down(2 * kill_after);
    strike();
    strike();
    await_convergence();
  }

  /// So that workers come to their points with payments unanswered, and stay there.
  void keep_ledger_down(Duration span) {
    for (const Instant end = site_.world.clock.now() + span; site_.world.clock.now() < end;
         site_.run_for(1ms)) {
      for (Host& host : site_.hosts) {
        if (host.servers().runs("ledger-0")) host.servers().crash();
      }
    }
  }

  void try_bad_release() {
    const std::string bad = apply(chance_.percent(50) ? "0" : "4");
    strike();
    comes_to("a bad release does not fail",
             [&] { return show(false).fleet().phase() == fleet::Fleet::FAILED; });
    undo_twice();
    if (site_.fleet_kernels.started[bad] != std::set<std::string>{"w-0"})
      record_.violation("{} has not been kept to its canary", bad);
  }

  void cut_a_watch_short() {
    const std::string watched = apply("works", 1h);
    comes_to("no canary takes a job", [&] { return site_.fleet_kernels.busy.contains(watched); });
    if (chance_.percent(30)) site_.run_for(400ms);
    if (const std::uint32_t count = count_; chance_.percent(50)) {
      scale(0);
      strike();
      scale(count);
    }
    undo_twice();
    scale(count_);
  }

  void strike() {
    site_.run_for(chance_.between({}, 600ms));
    Host& host = site_.hosts[chance_.below(site_.hosts.size())];
    const Duration span = chance_.between({}, chance_.percent(30) ? 2 * kill_after : 1s);
    const std::uint64_t kind = chance_.below(6);
    spdlog::info("fault {} of {} for {} ms", kind, host.machine.host(), span / 1ms);
    for (Host& any : site_.hosts) {
      if (!any.machine.running()) continue;
      if (kind == 0) any.crash(true);
      if (kind == 1) any.machine.loop().pause(span);
      if (kind == 2 && any.servers().runs("ledger-0")) any.servers().loop().pause(span);
      if (kind == 3 && &any == &host) any.crash(chance_.percent(50));
      if (kind == 4 && &any != &host) {
        site_.world.fabric.cut(any.machine.host(), host.machine.host());
        site_.world.fabric.cut(host.machine.host(), any.machine.host());
      }
    }
    site_.run_for(span);
    mend();
  }

  void mend() {
    site_.world.fabric.heal();
    site_.start_stopped(100);
  }

  void comes_to(std::string_view failure, const std::function<bool()>& goal) {
    for (const Instant end = site_.world.clock.now() + 2 * Site::deadline;
         record_.violations.empty() && !goal(); site_.run_for(100ms)) {
      if (site_.world.clock.now() >= end) record_.violation("{}", failure);
    }
  }

  /// Exactly the members below `count` run, and all with the latest good release.
  void check_members(std::uint32_t count) {
    for (std::uint32_t index = 0; index < count_max; ++index) {
      const std::string name = fleet::member_name("w", index);
      const auto has_run = [&](const auto& entry) { return entry.second.contains(name); };
      if (index >= count && std::ranges::none_of(site_.fleet_kernels.started, has_run)) continue;
      remote::Request request;
      request.set_command(remote::Request::DESCRIBE);
      const ProcessInfo process = site_.ask(name, request).value_or(remote::Reply()).process();
      const bool is_right = index < count ? process.state() <= ProcessInfo::resuming &&
                                                process.program() == good_.back()
                                          : process.state() == ProcessInfo::exited;
      if (is_right) continue;
      record_.violation("{} is {} with {}, in a fleet of {} with {}", name,
                        ProcessInfo::State_Name(process.state()), process.program(), count,
                        good_.back());
    }
  }

  void await_convergence() {
    comes_to("the fleet does not converge", [&] {
      const fleet::Reply shown = show(true);
      const std::string state = fleet::state_of(shown.fleet(), shown.report());
      if (state == "failed") record_.violation("a good release fails: {}", shown.fleet().failure());
      return state == "converged";
    });
    if (record_.violations.empty()) check_members(count_);
  }

  void finish() {
    remote::Request terminate;
    terminate.set_signal(SIGTERM);
    site_.ask("client", terminate);
    scale(count_max);
    comes_to("a job is never paid", [&] { return site_.fleet_kernels.audited.has_value(); });
    record_.counts["jobs"] = site_.fleet_kernels.audited.value_or(0);
    remove();
    strike();
    comes_to("the fleet is never removed", [&] { return !show(false).has_fleet(); });
    if (record_.violations.empty()) check_members(0);
  }

  Site site_;
  Record& record_ = site_.record;
  sim::Chance& chance_ = site_.world.chance;
  std::uint32_t count_ = 4;
  int releases_ = 0;
  /// Those that have been rolled out and not undone, oldest first.
  std::vector<std::string> good_;
  /// The present revision is an undo's.
  bool is_undo_ = false;
};

TEST(Fleets, ChosenSeedsPass) {
  call_sim::Counts totals = call_sim::run_each_seed(6, [](std::uint64_t seed) {
    return FleetOrdeal(seed).run(FleetOrdeal::Episodes::of_any_kind);
  });
  if (call_sim::are_seeds_chosen()) return;
  for (int kind = 0; kind < 6; ++kind)
    EXPECT_GT(totals[fmt::format("episode {}", kind)], 0) << kind;
  EXPECT_GT(totals["jobs"], 100);
}

TEST(Fleets, RolloutsOutwaitTheLedger) {
  call_sim::run_each_seed(3, [](std::uint64_t seed) {
    return FleetOrdeal(seed).run(FleetOrdeal::Episodes::without_ledger);
  });
}

}  // namespace
}  // namespace perdure::joined_sim
