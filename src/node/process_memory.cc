#include "node/process_memory.h"

#include <algorithm>

#include "remote/names.h"

namespace perdure::node {
namespace {

using process::Life;

/// While memory is short, a process naps once it has been idle for so long. If naps cannot help,
/// it sleeps so many times sooner.
constexpr Duration nap_after = 100ms;
constexpr int hurry_in_shortage = 10;
constexpr std::uint64_t weight_slack_divisor = 16;
constexpr std::uint64_t weight_slack_bytes = 2 << 20;

/// A process's next owner is told of any such change in its size.
bool differ_much(std::uint64_t bytes, std::uint64_t logged) {
  const auto [less, more] = std::minmax(bytes, logged);
  return more - less > less / weight_slack_divisor + weight_slack_bytes;
}

}  // namespace

ProcessMemory::Claim::Purpose ProcessMemory::purpose_of(const process::History& history) {
  using enum Claim::Purpose;
  if (history.checkpoint().count() == 0) return succession;
  if (history.is_asleep()) return sleep;
  return history.pages_on_demand() ? take_turn : resume;
}

bool ProcessMemory::request() {
  if (is_granted() || refused() != nullptr) return is_granted();
  const bool takes_turn = std::exchange(was_evicted_, false);
  return claim().request(history_.bytes_to_resume(),
                         takes_turn ? Claim::Purpose::take_turn : purpose_of(history_));
}

bool ProcessMemory::try_wake() {
  follow_weight();
  if (!claim_->try_wake()) return false;
  bedtime_.on_awake(loop_.now());
  return true;
}

void ProcessMemory::keep_for_successor() {
  if (claim_ && !claim_->can_be_passed_on()) release();
}

std::unique_ptr<ProcessMemory::Claim> ProcessMemory::bequeath() {
  keep_for_successor();
  return std::move(claim_);
}

void ProcessMemory::inherit(std::unique_ptr<Claim> claim) {
  if (!claim) return;
  claim->pass_to(holder());
  claim_ = std::move(claim);
}

ProcessMemory::Claim& ProcessMemory::claim() {
  if (!claim_) claim_ = std::make_unique<Claim>(room_, holder());
  return *claim_;
}

ProcessMemory::Claim::Holder ProcessMemory::holder() {
  const auto born = [this, claimed = loop_.wall_time()] {
    const process::Checkpoint& last = history_.checkpoint();
    return last.count() == 0 ? claimed : Duration(last.first_wall_ns());
  };
  const auto on_admitted = [this] {
    Life* life = events_.live();
    if (life == nullptr) return events_.on_admitted();
    bedtime_.on_awake(loop_.now());
    life->on_admitted();
  };
  const auto evict = [this](MemoryRoom::Eviction why) {
    was_evicted_ = true;
    events_.evict(why);
  };
  const auto idle_since = [this] {
    const Life* life = events_.live();
    return life != nullptr && life->could_sleep() ? std::optional(life->ran_at()) : std::nullopt;
  };
  return {.fleet = std::string(remote::fleet_of(history_.spec().name())),
          .limit_bytes = history_.memory_bytes_max(),
          .born = born,
          .can_stop = events_.can_stop,
          .evict = evict,
          .on_admitted = on_admitted,
          .on_shortage = events_.on_shortage,
          .idle_since = idle_since};
}

void ProcessMemory::follow_weight(bool is_weighed) {
  const Life* life = events_.live();
  if (life == nullptr) return;
  if (!life->may_be_loading()) claim_->on_loaded();
  if (life->weight().whole_bytes() == 0 && !is_weighed) return;
  claim_->on_weighed(life->weight().whole_bytes(), life->weight().absent_bytes());
  if (life->is_asleep()) claim_->on_asleep(!life->is_fast_asleep());
}

void ProcessMemory::log_weight() {
  const Life* life = events_.live();
  if (life == nullptr || life->is_asleep()) return;
  const std::uint64_t held = life->weight().whole_bytes();
  if (held > 0 && differ_much(held, history_.checkpoint().resident_bytes()))
    history_.note_weight(held);
}

bool ProcessMemory::follow_sleep(Instant now, bool is_saved) {
  Life& life = *events_.live();
  if (is_saved) log_sleep(life);
  if (!life.could_sleep()) return false;
  const bool is_short = room_.is_short();
  // Its memory is then the only other copy of its pages.
  if (!is_short && !history_.log().has_other_replicas()) return false;

  const Duration idle = now - life.ran_at();
  if (is_short && idle >= nap_after) life.nap();
  const Duration patience = bedtime_.patience(life.weight().absent_bytes());
  const bool hurries = room_.needs_pages();
  if (idle < patience / (hurries ? hurry_in_shortage : 1)) return true;
  if (is_saved) {
    life.sleep();
  } else if (hurries && life.has_unsaved_work()) {
    life.checkpoint_early();
  }
  return true;
}

void ProcessMemory::on_asleep() {
  const Life& life = *events_.live();
  if (life.is_fast_asleep())
    bedtime_.on_asleep(loop_.now(), claim_->absent_bytes(), life.weight().absent_bytes());
  follow_weight();
  log_sleep(life);
}

void ProcessMemory::log_sleep(const Life& life) {
  if (!life.is_fast_asleep() || life.weight().absent_bytes() == 0 || refused() != nullptr) return;
  // A checkpoint of a nap counts the pages that it had not yet given up.
  const process::Checkpoint& last = history_.checkpoint();
  if (!last.has_asleep_bytes() || differ_much(life.held_bytes(), last.asleep_bytes()))
    history_.mark_asleep(life.held_bytes());
}

}  // namespace perdure::node
