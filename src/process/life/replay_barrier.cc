#include "process/life/replay_barrier.h"

#include <algorithm>

namespace perdure::process {
namespace {

/// Fewer would leave a core idle.
constexpr int replays_worth_waiting_for = 2;
/// A replay that was kept off the cores for some time justifies a wait of this many times that. So
/// nobody waits on a machine with cores to spare, or for restores that only its disk holds up.
constexpr int wait_per_delay = 8;
/// About how long a crowd's first calls take, with those of the site's slower nodes.
constexpr Duration rush_time = 1s;
/// Two of a node's ticks, and a little more.
constexpr Duration slow_call_memory = 600ms;
constexpr Duration holders_looked_at_every = 100ms;

}  // namespace

ReplayBarrier::Place::Place(ReplayBarrier& barrier, Task on_release,
                            std::function<Duration()> lease_term)
    : barrier_(barrier), on_release_(std::move(on_release)), lease_term_(std::move(lease_term)) {
  ++barrier_.resuming_;
  if (is_holder_) ++barrier_.holders_behind_;
}

ReplayBarrier::Place::~Place() {
  leave();
  --barrier_.past_;
}

bool ReplayBarrier::Place::is_straggling() const {
  return stage_ == Stage::replaying && barrier_.past_ >= crowd;
}

void ReplayBarrier::Place::on_restored() {
  if (stage_ != Stage::restoring) return;
  stage_ = Stage::replaying;
  restored_at_ = barrier_.loop_.now();
}

bool ReplayBarrier::Place::must_wait(Duration cpu_time) {
  if (stage_ != Stage::replaying) return stage_ == Stage::waiting;
  const Instant now = barrier_.loop_.now();
  io::Timer& deadline = barrier_.deadline_;
  const Instant until =
      std::max(now + std::min(wait_per_delay * (now - restored_at_ - cpu_time), lull_max),
               deadline.is_set() ? deadline.due() : now);
  if (until == now || barrier_.behind() <= replays_worth_waiting_for) {
    leave();
    return false;
  }
  move_to(Stage::waiting);
  barrier_.waiting_.push_back(this);
  if (const Duration term = lease_term_(); term > Duration{}) {
    lease_deadline_.set(now + term / waits_in_a_term);
  }
  if (!deadline.is_set()) barrier_.first_waited_at_ = now;
  deadline.set(std::min(until, barrier_.first_waited_at_ + wait_max));
  return true;
}

void ReplayBarrier::Place::move_to(Stage stage) {
  if (is_holder_ && stage_ < Stage::waiting) --barrier_.holders_behind_;
  stage_ = stage;
}

void ReplayBarrier::Place::on_lease_deadline() {
  const Instant now = barrier_.loop_.now();
  const Instant latest = began_at_ + lease_term_() / resumes_in_a_term;
  if (barrier_.holders_behind_ < replays_worth_waiting_for || now >= latest) return release();
  lease_deadline_.set(std::min(now + holders_looked_at_every, latest));
}

void ReplayBarrier::Place::release() {
  leave();
  on_release_();
}

void ReplayBarrier::Place::leave() {
  lease_deadline_.cancel();
  const Stage stage = stage_;
  if (stage == Stage::past) return;
  move_to(Stage::past);
  ++barrier_.past_;
  if (barrier_.resuming_-- >= crowd) barrier_.crowded_until_ = barrier_.loop_.now() + rush_time;
  if (stage == Stage::waiting) std::erase(barrier_.waiting_, this);
  if (stage != Stage::waiting && barrier_.behind() < replays_worth_waiting_for) {
    barrier_.release_all();
  }
}

bool ReplayBarrier::is_crowded() const {
  return resuming_ >= crowd || loop_.now() < crowded_until_;
}

Instant ReplayBarrier::rush_lasts_until() const {
  return std::max(resuming_ >= crowd ? loop_.now() + rush_time : crowded_until_, calls_slow_until_);
}

void ReplayBarrier::on_slow_first_call() {
  if (!is_in_a_rush()) return;
  calls_slow_until_ = std::min(loop_.now() + slow_call_memory, crowded_until_ + rush_max);
}

void ReplayBarrier::release_all() {
  deadline_.cancel();
  for (Place* place : std::exchange(waiting_, {})) place->release();
}

}  // namespace perdure::process
