#include <algorithm>

#include "node/command_handler.h"
#include "node/fleets/fleets.h"
#include "node/restart_policy.h"
#include "node/spec_check.h"
#include "node/watching/process_status.h"
#include "outside/lock_term.h"
#include "outside/variables.h"

namespace perdure::node {
namespace {

using process::Upgrade;

constexpr Duration watch_max = 1h;
/// How long a request waits for the end of the same program's watch.
constexpr Duration watch_wait_max = 9s;
/// After this, code that could not be checked counts as edited.
constexpr Duration code_wait_max = 4s;

/// All that a process has, but with another program.
outside::Spec with_program(outside::Spec spec, const outside::Spec& program) {
  spec.set_executable(program.executable());
  spec.set_executable_size(program.executable_size());
  spec.set_executable_path(program.executable_path());
  *spec.mutable_circumstances() = program.circumstances();
  *spec.mutable_arguments() = program.arguments();
  if (program.has_bundles()) *spec.mutable_bundles() = program.bundles();
  for (const std::string& variable : program.environment()) outside::set_variable(spec, variable);
  for (const std::string& grant : program.grants()) {
    if (std::ranges::count(spec.grants(), grant) == 0) spec.add_grants(grant);
  }
  return spec;
}

bool are_same(outside::Spec one, outside::Spec other) {
  for (outside::Spec* spec : {&one, &other}) {
    spec->clear_circumstances();
    // Earlier releases stored the same term in another way.
    spec->set_lock_term_ns(outside::lock_term(*spec).count());
    spec->clear_is_lock_term_chosen();
  }
  return one.SerializeAsString() == other.SerializeAsString();
}

/// In doubt they count as edited, since a needless upgrade does no harm.
bool has_other_scripts(const outside::Spec& running, const outside::Spec& asked) {
  return !asked.circumstances().has_scripts_digest() ||
         asked.circumstances().scripts_digest() != running.circumstances().scripts_digest();
}

Result<> check(const remote::Request& request, const outside::Spec& spec,
               const process::Facilities& facilities) {
  const Duration watch(request.upgrade().watch_ns());
  if (watch < Duration{} || watch > watch_max) {
    return fail(EINVAL, "--watch must be between 0 and {} seconds", watch_max / 1s);
  }
  remote::Request as_spawn;
  as_spawn.set_name(request.name());
  as_spawn.mutable_spawn()->set_process(request.upgrade().process());
  *as_spawn.mutable_spawn()->mutable_spec() = spec;
  return check_spawn(as_spawn, facilities);
}

}  // namespace

void CommandHandler::upgrade(JobPtr job, Process& process) {
  const remote::Request::Upgrade& asked = job->request.upgrade();
  const process::History& history = process.history();
  if (const Result<> free = fleets_->check_is_free(history.spec().name()); !free)
    return confirm(std::move(job), std::unexpected(free.error()));
  const outside::Spec spec = with_program(history.spec(), asked.program());
  if (auto checked = check(job->request, spec, facilities_); !checked) {
    // ENOENT would say that the process has gone.
    return job->responder.refuse({EINVAL, checked.error().message});
  }
  if (asked.only_announces()) {
    if (!process.has_ended() && !history.is_outdated() && are_same(spec, history.spec())) {
      process.history().mark_outdated();
    }
    return confirm(std::move(job), {});
  }
  remote::Reply reply;
  const bool is_repeat = history.upgrade().successor() == asked.process() ||
                         shard_.has_had(process::stored_id<ProcessId>(asked.process())) ||
                         are_same(spec, history.upgrade().spec());
  const bool is_running = process.state() == process::Standing::RUNNING;
  // A successor that has failed must stop a repeat of its command too.
  const bool has_failed = !is_running && history.is_at(Upgrade::FAILED) &&
                          history.upgrade().successor() == history.id().bytes();
  // The command waits out a watch, and then asks again.
  const bool is_due = (history.is_outdated() || has_other_scripts(history.spec(), spec)) &&
                      !history.is_at(Upgrade::WATCHED);
  const bool is_redone = (asked.even_if_same() || is_due) && !process.has_ended() && !has_failed;
  bool is_skipped = !is_repeat && !is_redone && are_same(spec, history.spec());
  if (is_skipped && is_running && !history.is_at(Upgrade::WATCHED)) {
    if (awaits_code_check(job, process, code_wait_max, &CommandHandler::act)) return;
    is_skipped = job->code_check && job->code_check->is_same();
  }
  // The command reports the outcome of an earlier one's upgrade to the same program as its own.
  const bool joins =
      history.is_at(Upgrade::ASKED) ? are_same(spec, history.upgrade().spec()) : is_skipped;
  if (joins) Upgrades::lengthen_watch(process.history(), Duration(asked.watch_ns()));
  if (is_skipped) {
    shard_.upgrades().on_input(process, UpgradeInput::withdrawal);
    reply.set_has_program(true);
  } else if (!is_repeat && (is_running || awaits_restart(history))) {
    if (history.is_at(Upgrade::WATCHED) && are_same(spec, history.spec())) {
      if (facilities_.loop.now() - job->arrived_at < watch_wait_max) {
        return retry_on_change(std::move(job), process, &CommandHandler::act);
      }
      return confirm(std::move(job),
                     fail(EBUSY,
                          "{} is still watched after an upgrade to the same program; --skip-same "
                          "waits for that, and another --env takes its place",
                          history.spec().name()));
    }
    if (!job->request.may_drop_leftovers()) {
      if (const Result<> room = check_room_for_leftovers(history); !room)
        return confirm(std::move(job), std::unexpected(room.error()));
    }
    if (job->stored.empty()) return gather_files(std::move(job), asked.program());
    if (history.is_at(Upgrade::WATCHED) && !process.remains().is_ending()) {
      shard_.upgrades().on_input(process, UpgradeInput::superseded);
    }
    if (process.remains().is_ending()) {
      return retry_on_change(std::move(job), process, &CommandHandler::act);
    }
    Upgrade upgrade;
    upgrade.set_successor(asked.process());
    upgrade.set_watch_ns(asked.watch_ns());
    *upgrade.mutable_spec() = spec;
    shard_.upgrades().on_input(process, UpgradeInput::request, std::move(upgrade));
  }
  *reply.mutable_process() = describe(process);
  confirm(std::move(job), std::move(reply));
}

}  // namespace perdure::node
