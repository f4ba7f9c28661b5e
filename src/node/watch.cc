#include "node/watch.h"

#include <set>

#include "node/wait_meter.h"
#include "perdure/ops.h"

namespace perdure::node {
namespace {

/// For a program to act on an answer that came after the end of its watch.
constexpr Duration extension_min = 500ms;
/// A program that waits for the host without a break must pass too.
constexpr Duration delay_max = 1min;

/// When the oldest call began that the program's server or log has yet to deal with.
std::optional<Instant> held_up_since(const process::Life& life) {
  std::optional<Instant> since;
  std::set<HandleId> with_waiter;
  for (const process::Call& call : life.dispatcher().table().unanswered()) {
    if (call.may_wait()) with_waiter.insert(call.handle);
    const bool is_behind_waiter = call.is_to_server() && with_waiter.contains(call.handle);
    const bool waits_for_log =
        !call.is_read() && !is_behind_waiter && life.dispatcher().report_on(call).is_held;
    if (!waits_for_log && !life.dispatcher().servers().waits_for_server(call)) continue;
    if (call.may_wait() || call.timed_out) continue;
    since = std::min(since.value_or(call.started_at), call.started_at);
  }
  return since;
}

/// For a page, a message or a lock. Such a wait has no end by which to make up for it.
bool waits_for_absent_server(const process::Life& life, const calls::Client& client) {
  return life.page_wait() || life.dispatcher().table().has_unanswered([&](const auto& call) {
    if (!call.is_to_server() || !call.may_wait() || call.timed_out || call.forgotten ||
        call.code == PERDURE_OP_AWAIT_CHANGE) {
      return false;
    }
    const calls::Client::ServerState server = client.state_of(call.server->name);
    return !server.trouble.empty() && !server.is_retired;
  });
}

/// Of a sum that starts again if the program's first process is replaced.
Duration growth_of(Duration& last, Duration now) {
  return std::max(now - std::exchange(last, now), 0ns);
}

}  // namespace

Duration Watch::estimate_delay(const process::Life& life, Duration passed) {
  const bool is_starting = !life.upgrade_point().has_arrived();
  // Work counts only for the CPU time that it is given, which a busy host stretches. A program
  // that is past its start must be found at work twice, or it may just be busy with calls.
  const Duration used =
      growth_of(cpu_time_, life.kernel() ? life.kernel()->host_cpu_time() : cpu_time_);
  const bool was_computing = std::exchange(was_computing_, life.may_be_loading());
  if (is_starting && held_up_since(life).value_or(Instant::max()) <= looked_at_) return passed;
  if (was_computing_ && (was_computing || is_starting)) return passed - used;
  return life.awaits_host() ? passed : 0ns;
}

/// A program that has exited, or that waits for a server or its log, has not shown that it can run.
bool Watch::has_passed(const Process& process, Duration length) {
  const process::Life* life = process.live();
  if (life == nullptr || !life->has_kernel()) return false;
  io::RunningClock& clock = process.facilities().running_clock;
  clock.watch_for(1s);
  const Instant now = process.facilities().loop.now();
  const Time ran_until = clock.now();
  if (const Instant began = process.restarts().life_began(); life_began_ != began) {
    *this = {};
    life_began_ = began;
    looked_at_ = now;
    ran_until_ = ran_until;
  }
  const bool is_cut_off = waits_for_absent_server(*life, process.facilities().client);
  if (!is_cut_off && (served_ < length || end_ == Instant::max())) {
    const Duration passed = ran_until - ran_until_;
    const Duration estimated =
        growth_of(delay_, std::clamp(delay_ + estimate_delay(*life, passed), delay_, delay_max));
    const Duration queued = growth_of(waited_for_core_, time_waited_for_core(life->host_pid()));
    if (!life->is_kept_waiting()) served_ += passed - std::min(std::max(estimated, queued), passed);
    if (served_ >= length) end_ = now - (served_ - length);
  }
  looked_at_ = now;
  ran_until_ = ran_until;
  if (is_cut_off) {
    extended_to_ = std::max(extended_to_, ran_until + extension_min);
    return false;
  }
  const bool has_served = served_ >= length;
  const Instant end = has_served ? end_ : now + (length - served_);
  if (const std::optional<Instant> since = held_up_since(*life); since && *since < end) {
    const Duration left = std::max<Duration>(end - *since, has_served ? extension_min : 0ns);
    extended_to_ = std::max(extended_to_, ran_until + left);
  }
  return has_served && ran_until >= extended_to_;
}

}  // namespace perdure::node
