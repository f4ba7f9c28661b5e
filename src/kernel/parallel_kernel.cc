#include "kernel/hosted_kernel.h"
#include "kernel/parallel_runs.h"
#include "kernel/signals/delivery.h"

namespace perdure::kernel {
namespace {

/// While any thread executes, it starts others by itself. So it is `ready` or `blocked` only when
/// all stand still, which is what a save needs.
class ParallelKernel final : public HostedKernel {
 public:
  using HostedKernel::HostedKernel;

  void proceed() override {
    is_halting_ = false;
    start_threads();
    announce_any_loss();
    if (state() == State::trapped) announce();
  }

  void interrupt() override {
    is_halting_ = true;
    for (auto& [id, thread] : system().threads()) {
      if (thread.run) thread.run->processor->interrupt();
    }
  }

  [[nodiscard]] std::uint64_t trap_fingerprint() const override {
    Thread& thread = *next_trapped();
    return fingerprint(*thread.run->stop, thread);
  }

  void step() override {
    Thread& thread = *next_trapped();
    system().schedule.running_thread = thread.id;
    accept(*thread.run->stop, thread, *thread.run->processor);
    end_run(thread);
    serve();
  }

  [[nodiscard]] bool can_wake() const override {
    const State now = state();
    return now == State::blocked || now == State::ready || now == State::executing;
  }

  void wake() override {
    if (can_wake()) serve();
  }

  [[nodiscard]] bool wants_preemption() const override { return false; }
  void preempt() override {}

 private:
  [[nodiscard]] State activity() const override {
    State busiest = State::blocked;
    for (const auto& [id, thread] : system().threads()) {
      if (thread.run && thread.run->stop) return State::trapped;
      if (thread.run) busiest = State::executing;
      if (thread.can_run() && busiest == State::blocked) busiest = State::ready;
    }
    return busiest;
  }

  [[nodiscard]] Thread* next_trapped() const {
    for (auto& [id, thread] : system().threads()) {
      if (thread.run && thread.run->stop) return &thread;
    }
    return nullptr;
  }

  bool hear_from(Space& space) override {
    space.guest().listen();
    take_stops(system());
    return next_trapped() != nullptr;
  }

  void serve() {
    advance();
    bool any_runs = false;
    for (auto& [id, thread] : system().threads()) {
      if (!thread.run) continue;
      any_runs = true;
      if (thread.process.stopped || has_signal_to_act_on(system(), thread))
        thread.run->processor->interrupt();
    }
    if (any_runs && !is_halting_) start_threads();
    take_stops(system());
    announce_any_loss();
  }

  void start_threads() {
    for (auto& [id, thread] : system().threads()) {
      if (thread.run || !thread.can_run() || system().lost()) continue;
      watch(*thread.process.space);
      if (const Result<> begun = begin_run(system(), thread); !begun) system().lose(begun.error());
    }
    take_stops(system());
  }

  /// From `interrupt` to the next `proceed`.
  bool is_halting_ = false;
};

}  // namespace

std::unique_ptr<HostedKernel> make_parallel_kernel(guest::Launcher& launcher,
                                                   outside::Outside& outside,
                                                   const outside::Spec& spec) {
  return std::make_unique<ParallelKernel>(launcher, outside, spec);
}

}  // namespace perdure::kernel
