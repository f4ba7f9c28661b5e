#pragma once

#include <functional>
#include <memory>

#include "node/bedtime.h"
#include "node/memory_room.h"
#include "process/life/life.h"

namespace perdure::node {

/// One process's claim on its node's MemoryRoom. It keeps that in step with the life's weight, and
/// decides when the life sleeps.
class ProcessMemory {
 public:
  using Claim = MemoryRoom::Claim;

  struct Events {
    /// As Process::live.
    std::function<process::Life*()> live;
    std::function<bool()> can_stop;
    std::function<void(MemoryRoom::Eviction)> evict;
    /// It had no life and was refused, and may now have one.
    std::function<void()> on_admitted;
    std::function<void()> on_shortage;
  };

  ProcessMemory(io::Loop& loop, MemoryRoom& room, process::History& history, Events events)
      : loop_(loop), room_(room), history_(history), events_(std::move(events)) {}

  /// Of a life of that history, unless it was evicted.
  [[nodiscard]] static Claim::Purpose purpose_of(const process::History& history);

  [[nodiscard]] bool is_granted() const { return claim_ && claim_->is_granted(); }
  /// Null unless it waits for memory.
  [[nodiscard]] const Claim* refused() const {
    return claim_ && claim_->refused_since() ? claim_.get() : nullptr;
  }
  /// These two are as in Claim, and true of one that is granted already.
  [[nodiscard]] bool try_start() { return is_granted() || claim().try_start(); }
  [[nodiscard]] bool request();
  [[nodiscard]] bool try_wake();

  void release() { claim_.reset(); }
  /// The life has ended. What it could have run in is kept for the next.
  void keep_for_successor();
  /// Null unless that has kept something.
  [[nodiscard]] std::unique_ptr<Claim> bequeath();
  /// From a predecessor or a rehearsal. It may be null.
  void inherit(std::unique_ptr<Claim> claim);

  /// `is_weighed` says that a weight of zero is true.
  void follow_weight(bool is_weighed = false);
  /// Has the log say how much it holds, if its checkpoint is far off.
  void log_weight();
  /// True while it may yet fall asleep, and so needs ticks. `is_saved` if a committed checkpoint
  /// has all its pages.
  [[nodiscard]] bool follow_sleep(Instant now, bool is_saved);
  void on_asleep();

 private:
  [[nodiscard]] Claim::Holder holder();
  Claim& claim();
  /// So that a restart leaves it asleep.
  void log_sleep(const process::Life& life);

  io::Loop& loop_;
  MemoryRoom& room_;
  process::History& history_;
  Events events_;
  Bedtime bedtime_;
  std::unique_ptr<Claim> claim_;
  /// Its last life was.
  bool was_evicted_ = false;
};

}  // namespace perdure::node
