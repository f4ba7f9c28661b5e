#pragma once

#include <atomic>
#include <csignal>
#include <cstdint>

#include "lab/workload/heap.h"
#include "lab/workload/planner/context.h"
#include "lab/workload/planner/handle_set.h"
#include "lab/workload/planner/lease.h"
#include "lab/workload/planner/traffic.h"
#include "lab/workload/settings.h"

namespace perdure::lab::planner {

/// One of the workload's processes. It has no recovery code: all that it does about a resume is
/// what the time to resume is defined by.
class Planner {
 public:
  /// It drains once `stop` is not 0.
  Planner(const Settings& settings, std::uint32_t process, const volatile std::sig_atomic_t& stop);

  /// Takes steps until it has drained.
  void run() {
    for (wait(); act(); wait()) compute();
  }

  // A step is these three in turn. `compute` may run on another thread, beside the next `wait`.

  void wait() { context_.line.wait(deadline_ns()); }
  /// Takes the answers and makes the calls. False once it has drained.
  bool act();
  /// Spends the step's CPU and dirties its pages, once its calls are on their way.
  void compute();

  [[nodiscard]] std::uint64_t state() const { return state_; }

  // These three are for any thread.

  /// Makes a result of other work an input of the next step.
  void note_progress(std::uint64_t result) { progress_ += result; }
  /// Reports that memory outside the heap does not hold what was put there.
  void report_damage() { damaged_ = true; }
  /// Blocks for as long as it rests.
  void await_work() const { is_resting_.wait(true); }

 private:
  enum class Phase : std::uint8_t {
    opening,
    offering,
    /// An idle planner waits for the calls that it has offered, before its rest.
    tiring,
    /// It has no call, lease or timer but the end of this, so its process may sleep.
    resting,
    /// An upgrade waits. So does this, for the calls that it has offered.
    parting,
    /// Waits until it has given up its leases.
    releasing,
    /// Hands over, once this step is traced.
    parted,
    /// Waits for the calls that it has offered.
    settling,
    /// Waits for a last probe of each handle.
    probing,
    /// Waits for a last journal write, which shows that all its steps are durable.
    closing,
    drained,
  };

  [[nodiscard]] std::int64_t deadline_ns() const;
  /// Moves the state hash on.
  void take_inputs();
  void on_answer(const Call& call, const trace::Outcome& outcome);
  void follow_resumes();
  [[nodiscard]] bool is_quiet() const;
  void advance_phase();
  /// Returns only if the upgrade has been withdrawn.
  void hand_over();
  [[nodiscard]] bool is_idle() const;
  void set_resting(bool is_resting);
  void start_timers();
  void run_timers();
  void write_journal(std::uint8_t flags);
  void note(Heap::Reading reading);

  const Settings& settings_;
  const volatile std::sig_atomic_t& stop_;
  const Handover from_;
  Context context_;
  Heap heap_;
  HandleSet handles_;
  Lease lease_;
  Traffic traffic_;

  Phase phase_ = Phase::opening;
  /// The step in progress, and the state hash after its inputs.
  trace::Step step_;
  std::uint32_t next_step_ = from_.next_step;
  std::uint64_t state_ = from_.state;

  std::uint32_t resumes_ = 0;
  std::atomic<std::uint64_t> progress_ = 0;
  std::atomic<bool> damaged_ = false;
  std::atomic<bool> is_resting_ = false;
  bool owes_resume_write_ = false;
  int resume_writes_outstanding_ = 0;

  std::int64_t entropy_due_ns_ = 0;
  std::int64_t upgrade_check_due_ns_ = 0;
  /// The end of an idle planner's work, or of its rest.
  std::int64_t change_due_ns_ = no_deadline;
  std::int64_t journal_due_ns_ = no_deadline;
  std::int64_t burst_due_ns_ = no_deadline;
  std::int64_t reading_due_ns_ = no_deadline;
  /// Pages have been dirtied for the running time up to this.
  std::int64_t dirtied_ns_ = no_deadline;

  std::uint32_t journal_writes_ = 0;
  std::int64_t journal_end_ = 0;
  /// The journal's end at the last trim, where the next one cuts.
  std::int64_t journal_mark_ = 0;
};

}  // namespace perdure::lab::planner
