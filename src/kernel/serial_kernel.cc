#include <algorithm>

#include "files/mounts/early_writes.h"
#include "files/mounts/read_ahead.h"
#include "kernel/dispatch.h"
#include "kernel/fast_path/kept_starts.h"
#include "kernel/hosted_kernel.h"
#include "kernel/preemption/turn_ends.h"
#include "kernel/scheduler.h"
#include "kernel/waiting.h"
#include "kernel/write_behind/conversion.h"
#include "outside/quirks.h"
#include "perdure/abi.h"

namespace perdure::kernel {
namespace {

constexpr Duration output_delay_max = 20ms;

class SerialKernel final : public HostedKernel {
 public:
  using HostedKernel::HostedKernel;

  void proceed() override {
    Thread& thread = running_thread();
    INVARIANT(!executing_ && !trap_ && !kept_starts_.next() && !thread.progress);
    Space& space = *thread.process.space;
    if (const Result<> loaded = space.load(thread); !loaded) system().lose(loaded.error());
    watch(space);
    if (!system().lost()) {
      lend(space.guest(), thread);
      space.guest().registers() = thread.registers;
      space.lend_heap();
      executing_ = true;
      space.guest().resume();
    }
    announce_any_loss();
  }

  void interrupt() override {
    if (rouse()) return announce();
    if (executing_) running_guest().interrupt();
  }

  bool rouse() override {
    if (!executing_ || running_guest().has_rung()) return false;
    running_guest().rouse();
    if (running_guest().has_rung()) return take_stop(running_guest().take_stop());
    if (!wants_preemption()) return false;
    running_guest().stop_at_next_reading();
    turn_ends_.on_others_waiting();
    return false;
  }

  [[nodiscard]] bool is_dozing() const override {
    return executing_ && running_guest().dozes_in().has_value();
  }

  [[nodiscard]] std::uint64_t trap_fingerprint() const override {
    Thread& thread = running_thread();
    if (!kept_starts_.next())
      return turn_ends_.refine_fingerprint(fingerprint(trap_.value(), thread), thread);
    const guest::Registers latest = std::exchange(thread.registers, kept_starts_.registers());
    const std::uint64_t hash = fingerprint({guest::Stop::Kind::system_call}, thread);
    thread.registers = latest;
    return hash;
  }

  void step() override {
    Thread& thread = running_thread();
    if (kept_starts_.next()) {
      kept_starts_.serve_next(system(), thread);
      if (!system().lost()) kept_starts_.set_next(system().lender.report());
      has_just_returned_ = false;
      return announce_any_loss();
    }
    INVARIANT(trap_.has_value());
    const guest::Stop trap = *std::exchange(trap_, std::nullopt);
    const bool is_hidden = turn_ends_.begin_step(thread, trap);
    if (system().lost()) return announce_any_loss();
    if (!is_hidden) accept(trap, thread, running_guest());
    if (!serve_plain_start(thread)) return serve();
    turn_ends_.on_served();
  }

  [[nodiscard]] bool can_wake() const override { return state() == State::blocked; }

  void wake() override {
    if (can_wake()) serve();
  }

  [[nodiscard]] bool wants_preemption() const override { return others_are_waiting(system()); }

  [[nodiscard]] bool may_yield_soon() const override { return turn_ends_.may_yield_soon(); }

  void preempt() override {
    if (state() != State::ready) return;
    turn_ends_.force(running_thread());
    serve();
  }

 private:
  [[nodiscard]] State activity() const override {
    if (executing_) return State::executing;
    if (trap_ || kept_starts_.next()) return State::trapped;
    return chosen_thread(system()) != nullptr ? State::ready : State::blocked;
  }

  [[nodiscard]] Thread& running_thread() const {
    return system().threads().at(system().schedule.running_thread);
  }

  [[nodiscard]] guest::AddressSpace& running_guest() const {
    return running_thread().process.space->guest();
  }

  /// A perdure_start whose calls all start ends no turn and lets in no signal. So it makes no
  /// difference whether the stub has kept it.
  bool serve_plain_start(Thread& thread) {
    if (!thread.progress || thread.registers.rax != PERDURE_SYS_START ||
        emulation().has(quirk::starts_as_steps)) {
      return false;
    }
    kept_starts_.on_trapped_start();
    const std::size_t before = system().requests().size();
    const std::uint64_t count = thread.registers.rsi;
    attempt_system_call(system(), thread);
    has_just_returned_ = false;
    return !system().lost() && count > 0 && system().requests().size() - before == count;
  }

  void serve() {
    const Thread* const caller = system().find_thread(system().schedule.running_thread);
    const int waiting = caller != nullptr && caller->progress ? caller->id : 0;
    const std::size_t threads = system().threads().size();
    advance();
    turn_ends_.on_served();
    has_just_returned_ =
        waiting == system().schedule.running_thread && threads == system().threads().size();
  }

  void lend(guest::AddressSpace& guest, Thread& thread) {
    Lender& lender = system().lender;
    const outside::LoanTerms terms = system().outside().loans.lend();
    const bool may_doze = terms.doze_until && !system().requests().outside_has_news();
    const bool keeps_others_waiting = (terms.offsets || terms.is_live) && wants_preemption();
    const bool is_alone = terms.offsets && !keeps_others_waiting;
    turn_ends_.before_run(loop(), thread, terms, keeps_others_waiting);
    // With fewer traps, another thread's turn would have to come by pre-emption.
    if (!is_alone || system().vfs().early_writes().has_burst() ||
        write_behind::is_in_doubt(system())) {
      lender.withdraw_output();
    }
    // A holder's output is checked against its locks.
    if (lender.offers_output() && !system().has(quirk::survived_lock_losses) &&
        !system().vfs().servers_with_locks().empty()) {
      lender.withdraw_output();
    }
    // The kernel must see a reading of the clock, to drop those bytes.
    const bool lends_time = !system().vfs().read_ahead().has_bytes();
    lender.lend(guest, thread, terms,
                may_doze && is_alone ? doze_terms(*terms.doze_until) : stub::DozeTerms{},
                terms.next_call ? kept_starts_.terms(system(), thread.process, *terms.next_call)
                                : stub::StartTerms{},
                !is_alone, lends_time);
    has_just_returned_ = false;
    if (lender.offers_output()) watch_output();
  }

  /// For a thread that keeps no other thread, signal or answer waiting.
  [[nodiscard]] stub::DozeTerms doze_terms(Duration until) const {
    // Such a thread cannot have made a descriptor ready since the running one polled it.
    const auto is_parked_or_running = [](const auto& entry) {
      return !entry.second.progress || entry.second.progress->parked;
    };
    const outside::Resumes resumes = system().outside().time.resumes();
    return {.until = std::min(until, system().schedule.wake_at.value_or(until)).count(),
            // The stub takes the monotonic clock for running time.
            .may_collect = system().requests().ready().empty() && counted_outages(system()) == 0ns,
            .may_repeat_poll =
                has_just_returned_ && std::ranges::all_of(system().threads(), is_parked_or_running),
            .resumes = resumes.count,
            .away_ns = resumes.away.count()};
  }

  /// Fetches output that the stub holds while the program computes.
  void watch_output() {
    if (output_timer_) return;
    output_timer_ = loop().after(output_delay_max, [this] {
      output_timer_ = {};
      if (state() != State::executing) return system().lender.withdraw_output();
      if (running_guest().holds_output()) interrupt();
      watch_output();
    });
  }

  bool hear_from(Space& space) override { return take_stop(space.guest().poll()); }

  /// Only the running thread's space can have one, unless it is lost.
  bool take_stop(std::optional<guest::Stop> stop) {
    if (!stop || system().lost()) return false;
    Space& space = *running_thread().process.space;
    executing_ = false;
    system().lender.take_back(space.guest());
    kept_starts_.set_next(system().lender.report());
    space.follow_heap_end();
    running_thread().registers = space.guest().registers();
    turn_ends_.after_run(running_thread(), *stop);
    if (stop->kind != guest::Stop::Kind::interrupted) trap_ = stop;
    return true;
  }

  bool executing_ = false;
  /// It is served after the kept starts, which came before it.
  std::optional<guest::Stop> trap_;
  KeptStarts kept_starts_;
  TurnEnds turn_ends_{system(), [this] { interrupt(); }};
  /// The running thread's system call has ended, and nothing else has happened since.
  bool has_just_returned_ = false;
  Hold output_timer_;
};

}  // namespace

std::unique_ptr<HostedKernel> make_serial_kernel(guest::Launcher& launcher,
                                                 outside::Outside& outside,
                                                 const outside::Spec& spec) {
  return std::make_unique<SerialKernel>(launcher, outside, spec);
}

}  // namespace perdure::kernel
