#pragma once

#include <optional>
#include <string>

#include "base/time.h"

namespace perdure::node {

/// Counts the lives that the host has taken from a process, and says when to try another.
class Restarts {
 public:
  void on_life_began(Instant now);
  /// Returns how long it had been due to run, once for each such wait.
  std::optional<Duration> on_caught_up(Instant now);
  /// Returns how long to wait before the next life, or nothing if the process is to be parked. One
  /// that `awaits_repair` never is: nobody should have to resume it afterwards.
  std::optional<Duration> on_lost(Instant now, std::string reason, bool awaits_repair);
  /// It has been paused, parked or resumed.
  void on_new_standing() { due_since_.reset(); }
  void forgive() { losses_ = 0; }

  [[nodiscard]] Instant life_began() const { return life_began_; }
  /// Since when it has been due to run, if no life has caught up since.
  [[nodiscard]] std::optional<Instant> due_since() const { return due_since_; }
  /// Why the last life was lost, if none has caught up since.
  [[nodiscard]] std::string trouble() const { return is_troubled_ ? last_loss_ : ""; }
  /// Its lives catch up, and are soon lost again.
  [[nodiscard]] bool is_looping(Instant now) const;
  /// Such as "lost 3 times in a row: ...".
  [[nodiscard]] std::string describe_losses() const;

 private:
  Instant life_began_;
  std::optional<Instant> due_since_;
  /// Short lives in a row, and the latest one's cause.
  int losses_ = 0;
  std::string last_loss_;
  bool is_troubled_ = false;
};

}  // namespace perdure::node
