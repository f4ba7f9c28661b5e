#include "process/targets/log_targets.h"

namespace perdure::process {

void SyncTarget::start(Call& call) {
  context_.output_commit.after_commit([this, id = call.id] { context_.inbox.answer(id, {}); });
}

CallReport SyncTarget::report_on(const Call& /*call*/) const {
  return {.target = "journal", .operation = "sync", .is_held = true, .waits_for_log = true};
}

void YieldTarget::start(Call& call) {
  waiting_.push_back(call.id);
  check();
}

CallReport YieldTarget::report_on(const Call& /*call*/) const {
  return {.target = "log", .operation = "yield", .waits_for_log = true};
}

void YieldTarget::check() {
  if (waiting_.empty()) return;
  if (!context_.recorder.is_congested()) {
    for (const CallId id : std::exchange(waiting_, {})) context_.inbox.answer(id, {});
  } else if (!check_.is_set()) {
    check_.set_after(wait_check_every, wait_check_slack);
  }
}

}  // namespace perdure::process
