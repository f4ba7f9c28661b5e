#include "tests/call_sim/fake_kernel.h"

#include <csignal>

#include "base/invariant.h"

namespace perdure::call_sim {

outside::Spec ProcessModel::make_spec() const {
  outside::Spec spec;
  spec.set_name(process_name());
  spec.set_checkpoint_interval_ns(Duration(routine ? 5s : 1500ms).count());
  spec.add_grants("*");
  if (number == 1 && !routine) spec.set_parallel_cores(2);
  return spec;
}

class FakeKernels::FakeKernel final : public kernel::Kernel {
 public:
  FakeKernel(FakeKernels& factory, outside::Outside& outside, const outside::Spec& spec,
             Snapshot from)
      : factory_(factory),
        model_(factory.model_),
        outside_(outside),
        is_parallel_(spec.has_parallel_cores()),
        image_(std::make_shared<Snapshot>(std::move(from))),
        state_(image_->is_blocked ? State::blocked : State::ready) {}

  void attach(io::Loop& loop, Task on_stop) override {
    loop_ = &loop;
    on_stop_ = std::move(on_stop);
    factory_.latest_ = image_;
    factory_.lose_ = lifetime_.guard([this] { stop_after({}, State::lost); });
    if (!program().is_idle()) count("a restored checkpoint held calls in flight");
  }

  [[nodiscard]] State state() const override { return state_; }

  void proceed() override {
    INVARIANT(state_ == State::ready);
    state_ = State::executing;
    plan_turn_end(outside_.loans.lend());
    if (model_.routine) return stop_after(factory_.run_time, State::trapped);
    const bool computes = loop_->random() % 40 == 0;
    stop_after(loop_->random() % (computes ? 100'000 : 300) * 1us, State::trapped);
  }

  void interrupt() override {
    // It may reach its next system call first.
    if (model_.routine) return;
    if (state_ == State::executing && loop_->random() % 4 != 0) stop_after(20us, State::ready);
  }

  [[nodiscard]] std::uint64_t trap_fingerprint() const override { return program().state(); }

  void step() override {
    INVARIANT(state_ == State::trapped);
    if (turn_end_) {
      outside_.loans.note_turn_end(*turn_end_);
      program().perturb(std::stoull(*turn_end_));
    }
    if (!take_signals()) return;
    if (is_parallel_ || model_.diverges) program().perturb(loop_->random());
    program().step(outside_, model_.record, !std::exchange(has_stepped_, true));
    model_.issued_max = std::max(model_.issued_max, program().history().size());
    state_ = !model_.routine && program().state() % 4 == 0 ? State::ready : State::blocked;
  }

  void wake() override {
    INVARIANT(state_ == State::blocked);
    if (take_signals()) state_ = State::ready;
  }

  [[nodiscard]] bool can_wake() const override { return state_ == State::blocked; }
  void signal(int number) override { image_->signals.push_back(number); }

  [[nodiscard]] bool wants_preemption() const override {
    return !image_->signals.empty() || (!model_.routine && program().state() % 3 == 0);
  }

  void preempt() override {
    INVARIANT(state_ == State::ready);
    count("a program was pre-empted");
    program().perturb(loop_->random());
    take_signals();
  }

  [[nodiscard]] Result<std::string> save(image::Snapshot&) override {
    INVARIANT(state_ == State::ready || state_ == State::blocked);
    image_->is_blocked = state_ == State::blocked;
    return keep_snapshot();
  }

  [[nodiscard]] kernel::Ending ending() const override { return ending_; }

  [[nodiscard]] outside::Emulation emulation() const override { return {}; }
  void convert() override { INVARIANT(!emulation().is_current()); }
  [[nodiscard]] std::vector<guest::PageKeeper*> page_keepers() override { return {}; }
  [[nodiscard]] std::vector<std::string> servers_with_locks() const override { return {}; }
  [[nodiscard]] bool has_untold_failure() const override { return false; }
  [[nodiscard]] Duration host_cpu_time() const override { return {}; }
  [[nodiscard]] int host_pid() const override { return 0; }
  [[nodiscard]] std::uint64_t resident_bytes() const override { return model_.resident_bytes; }
  [[nodiscard]] std::vector<kernel::ThreadInfo> threads() const override { return {}; }
  [[nodiscard]] kernel::HandlePaths handle_paths() const override { return {}; }

 private:
  [[nodiscard]] Program& program() const { return image_->program; }
  void count(const std::string& what) { ++model_.record.counts[what]; }

  void plan_turn_end(const outside::LoanTerms& terms) {
    turn_end_.reset();
    if (terms.turn_end != nullptr) {
      count("the end of a turn was replayed");
      turn_end_ = *terms.turn_end;
    } else if (terms.is_live && !is_parallel_ && !model_.routine && loop_->random() % 16 == 0) {
      turn_end_ = std::to_string(loop_->random());
    }
  }

  std::string keep_snapshot() {
    model_.snapshots.push_back(*image_);
    return std::to_string(model_.snapshots.size() - 1);
  }

  void stop_after(Duration delay, State next) {
    if (is_doomed_) return;
    is_doomed_ = next == State::lost;
    run_ = loop_->after(delay, [this, next] {
      state_ = next;
      on_stop_();
    });
  }

  /// False if one ends the program.
  bool take_signals() {
    for (const int number : std::exchange(image_->signals, {})) {
      if (number == SIGTERM) program().drain();
      if (number != SIGKILL) continue;
      program().exit();
      ending_ = {.status = 128 + SIGKILL, .reason = keep_snapshot()};
      state_ = State::ended;
    }
    return state_ != State::ended;
  }

  FakeKernels& factory_;
  ProcessModel& model_;
  outside::Outside& outside_;
  bool is_parallel_;
  std::shared_ptr<Snapshot> image_;
  State state_;
  kernel::Ending ending_{.reason = "the host killed it"};
  /// If the coming step ends a turn: where, which changes the program.
  std::optional<std::string> turn_end_;
  bool has_stepped_ = false;
  bool is_doomed_ = false;
  io::Loop* loop_ = nullptr;
  Task on_stop_;
  Hold run_;
  Lifetime lifetime_;
};

Result<std::unique_ptr<kernel::Kernel>> FakeKernels::create(outside::Outside& outside,
                                                            const outside::Spec& spec, Fd,
                                                            const kernel::Origin&) {
  return std::make_unique<FakeKernel>(*this, outside, spec,
                                      Snapshot{Program(model_.number, model_.routine)});
}

Result<std::unique_ptr<kernel::Kernel>> FakeKernels::restore(outside::Outside& outside,
                                                             const outside::Spec& spec, Fd,
                                                             std::string_view saved,
                                                             image::Source&) {
  return std::make_unique<FakeKernel>(*this, outside, spec,
                                      model_.snapshots.at(std::stoul(std::string(saved))));
}

}  // namespace perdure::call_sim
