#pragma once

#include <optional>

#include "io/loop.h"
#include "process/history/record.pb.h"

namespace perdure::node {

/// How old a process's latest committed checkpoint is, and how much work that leaves unsaved. It
/// keeps to this machine's steady clock, so a later step of the wall clock changes no age.
class CheckpointAge {
 public:
  CheckpointAge(const process::Checkpoint& latest, const io::Loop& loop)
      : count_(latest.count()),
        taken_at_(loop.now() - std::max(loop.wall_time() - Duration(latest.wall_ns()), Duration{})),
        is_dated_(Duration(latest.wall_ns()) <= loop.wall_time() + clock_skew_max) {}

  [[nodiscard]] std::uint64_t count() const { return count_; }
  [[nodiscard]] Instant taken_at() const { return taken_at_; }
  /// There is one, and it is not from before the wall clock was set back.
  [[nodiscard]] bool is_known() const { return count_ > 0 && is_dated_; }
  /// An idle process has none.
  [[nodiscard]] Duration unsaved_for(Instant now) const {
    return unsaved_since_ ? now - std::max(*unsaved_since_, taken_at_) : Duration{};
  }

  void on_committed(std::uint64_t count, Instant taken_at) {
    is_dated_ = is_dated_ || count != count_;
    count_ = count;
    taken_at_ = taken_at;
  }
  void on_tick(Instant now, bool has_unsaved_work) {
    unsaved_since_ = has_unsaved_work ? unsaved_since_.value_or(now) : std::optional<Instant>();
  }

 private:
  /// Between the clocks of two nodes.
  static constexpr Duration clock_skew_max = 1s;

  std::uint64_t count_;
  Instant taken_at_;
  bool is_dated_;
  std::optional<Instant> unsaved_since_;
};

}  // namespace perdure::node
