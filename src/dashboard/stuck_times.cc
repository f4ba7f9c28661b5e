#include "dashboard/stuck_times.h"

namespace perdure::dashboard {
namespace {

using remote::Stuck;

/// Two reports of one wait differ by the time that they took to come.
constexpr Duration same_wait = 3s;
/// A wait on the new node continues one that was last seen no longer before than this.
constexpr Duration move_max = 20s;
constexpr Duration memory = 1min;

}  // namespace

void StuckTimes::adjust(remote::ProcessInfo& process, Instant now) {
  const Stuck& stuck = process.stuck();
  // These two come with the move itself.
  if (!stuck.has_for_ns() || stuck.cause() == Stuck::quorum || stuck.cause() == Stuck::resume)
    return;
  const Instant since = now - Duration(stuck.for_ns());
  Wait& wait = waits_[process.name()];
  const bool goes_on = wait.origin == process.origin() && wait.cause == stuck.cause() &&
                       wait.server == stuck.server_name() &&
                       (wait.resumes == process.resumes() ? since < wait.since_on_node + same_wait
                                                          : since < wait.seen_at + move_max);
  wait = {.origin = process.origin(),
          .cause = stuck.cause(),
          .server = stuck.server_name(),
          .since = goes_on ? std::min(wait.since, since) : since,
          .resumes = process.resumes(),
          .since_on_node = since,
          .seen_at = now};
  process.mutable_stuck()->set_for_ns((now - wait.since).count());
}

void StuckTimes::forget_old(Instant now) {
  std::erase_if(waits_, [&](const auto& one) { return now - one.second.seen_at > memory; });
}

}  // namespace perdure::dashboard
