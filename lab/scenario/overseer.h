#pragma once

#include <future>
#include <thread>

#include "lab/record/recorder.h"
#include "lab/scenario/console.h"
#include "lab/scenario/stage.h"

namespace perdure::lab {

/// Looks after the load as a whole: starts it, decides how long it goes on, and drains it.
class Overseer : protected Narrator {
 public:
  virtual ~Overseer() = default;

 protected:
  Overseer(const Plan& plan, const Layout& layout, Console console)
      : Narrator(blank_record(plan, layout), real_time()),
        plan_(plan),
        console_(std::move(console)) {}

  /// Of the whole site. For any thread.
  [[nodiscard]] virtual Progress progress() const = 0;

  /// Returns once they have all started, which is when the load begins.
  Result<> start_planners(double spins_per_ms);
  /// The thread alone touches Run::checkpoints until it ends.
  [[nodiscard]] std::jthread start_listing_checkpoints();
  /// Likewise for Run::placements.
  [[nodiscard]] std::jthread start_listing_placements();
  /// Upgrades the planners in the background, `share` of them at a time, after any earlier upgrade.
  void start_upgrade(double share);
  void finish_upgrade();
  /// Call after the last step. Keeps the load on until it has run well for long enough, or has
  /// missed the deadline to start doing so. This only decides when to stop: the figure is the
  /// checker's. `just_after` is called a second after every process runs again, if they all do.
  void watch_resume(const std::function<void()>& just_after);
  void drain();
  /// Whether that count reached the number of processes in time.
  bool await(std::uint32_t Progress::* count, std::string_view word, double limit_s);

  const Plan& plan_;
  const Console console_;

 private:
  void note_placements();

  double spins_per_ms_ = 0;
  std::future<std::pair<Result<>, Time>> upgrade_;
};

}  // namespace perdure::lab
