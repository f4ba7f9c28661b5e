#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "io/loop.h"
#include "kernel/preemption/time_slices.h"
#include "kernel/system.h"

namespace perdure::kernel {

/// Takes the core from a thread that keeps others waiting, at a point that a replay can find.
///
/// Once its time is up, the thread is asked to yield. Its turn then ends at its next trap, or at
/// the next probe that it passes, and that step's first log entry says so. One that is slow to
/// yield is interrupted a few times to see where it is, and gets probes there when its turn does
/// end.
class TurnEnds {
 public:
  /// `interrupt` is Kernel::interrupt.
  TurnEnds(System& system, Task interrupt);
  ~TurnEnds();

  void before_run(io::Loop& loop, Thread& thread, const outside::LoanTerms& terms,
                  bool keeps_others_waiting);
  /// During a run: something waits for the thread, and has perhaps only now begun to.
  void on_others_waiting();
  /// The thread has the registers that it stopped with.
  void after_run(Thread& thread, guest::Stop& stop);

  /// At a probe, it adds the registers, so that a replay that stops at another pass is noticed.
  [[nodiscard]] std::uint64_t refine_fingerprint(std::uint64_t hash, const Thread& thread) const;
  /// The first thing in a step. True if the program must not hear of the trap.
  [[nodiscard]] bool begin_step(Thread& thread, const guest::Stop& trap);
  /// The last thing in a step, a wake or a pre-emption.
  void on_served();

  /// These two are for an interrupted thread.
  [[nodiscard]] bool may_yield_soon() const;
  /// Ends its turn where it is, which no replay can repeat.
  void force(Thread& thread);

 private:
  /// That the running thread should yield.
  struct Request {
    Instant made_at;
    /// The CPU time of its address space when the thread was first interrupted after that.
    std::optional<Duration> first_cpu_time;
    /// How long it has computed since then.
    Duration overrun{};
    /// Where it was each time.
    std::vector<Address> places;
  };

  void on_timer();
  void withdraw_request();
  void stop_at_next_probe();
  void note_place(const Thread& thread);
  void arm_review();
  void review();
  /// Fills in which probes are to go and to come.
  void choose_probes(Space& space, TurnEnd& end) const;
  void end_turn(Space& space, const TurnEnd& end);

  System& system_;
  Task interrupt_;
  io::Loop* loop_ = nullptr;
  TimeSlices slices_;
  /// That of the thread that is executing, or null.
  Space* space_ = nullptr;
  /// These two are as in the latest outside::LoanTerms.
  bool is_live_ = false;
  bool is_awaited_ = false;
  /// The thread has logged readings to repeat, which must go to no other.
  bool owes_readings_ = false;
  bool is_at_probe_ = false;
  bool has_ended_turn_ = false;
  /// The last turn to end was forced, in code that can take no probe.
  bool is_hopeless_ = false;
  /// In a replay: how the coming step ends the turn, if it does.
  std::unique_ptr<TurnEnd> logged_;
  /// When the thread will be asked to yield.
  std::optional<Instant> due_at_;
  std::optional<Request> request_;
  /// For that, and then for each look at where it is.
  Hold timer_;
  Hold review_timer_;
};

}  // namespace perdure::kernel
