#include "kernel/preemption/turn_ends.h"

#include <algorithm>

#include "base/hash.h"
#include "kernel/preemption/preemption.pb.h"
#include "kernel/preemption/probe_sites.h"

namespace perdure::kernel {
namespace {

/// Each later look comes after twice as long.
constexpr Duration first_look = 2ms;
/// A shorter loop is better waited for than slowed by a probe.
constexpr Duration probed_overrun_min = 1500us;
/// A forced end costs the next output a checkpoint, which may take seconds.
constexpr Duration overrun_max = 100ms;
/// For a thread that gets little CPU time.
constexpr Duration patience_max = 1s;
constexpr std::size_t places_probed_max = 2;

constexpr Duration first_review = 5ms;
constexpr Duration review_every = 100ms;
constexpr Duration review_every_while_dozing = 1s;

}  // namespace

TurnEnds::TurnEnds(System& system, Task interrupt)
    : system_(system), interrupt_(std::move(interrupt)) {}

TurnEnds::~TurnEnds() = default;

void TurnEnds::before_run(io::Loop& loop, Thread& thread, const outside::LoanTerms& terms,
                          bool keeps_others_waiting) {
  loop_ = &loop;
  space_ = thread.process.space.get();
  is_live_ = terms.is_live;
  is_awaited_ = terms.is_awaited;
  owes_readings_ = !terms.replay.empty();
  slices_.on_run(thread.id);
  logged_ = terms.turn_end ? std::make_unique<TurnEnd>() : nullptr;
  if (logged_ && !logged_->ParseFromString(*terms.turn_end))
    system_.lose({EBADMSG, "the end of a turn in its log is damaged"});

  if (Probes& probes = space_->notes.probes; !probes.empty()) {
    probes.enter_trampoline(*space_, thread.registers);
    probes.start_counting(space_->guest().probe_counters(), logged_.get());
    if (is_live_ && !review_timer_) arm_review();
  }
  if (keeps_others_waiting) {
    on_others_waiting();
  } else {
    withdraw_request();
  }
  if (request_ || space_->probe_budget.has_unwanted()) stop_at_next_probe();
}

void TurnEnds::on_others_waiting() {
  if (!is_live_ || request_) return;
  const Duration left = slices_.time_left(system_);
  const Instant due_at = loop_->now() + left;
  // A slice that has not changed comes out a little different each time.
  if (due_at_ && *due_at_ <= due_at + left / 8) return;
  due_at_ = due_at;
  timer_ = loop_->after(left, [this] { on_timer(); });
}

void TurnEnds::on_timer() {
  const bool is_new = !request_;
  if (is_new) request_ = {.made_at = loop_->now()};
  timer_ =
      loop_->after(std::max(first_look, loop_->now() - request_->made_at), [this] { on_timer(); });
  if (space_ == nullptr) return;
  if (!is_new) return interrupt_();
  stop_at_next_probe();
  space_->guest().stop_at_next_reading();
}

void TurnEnds::stop_at_next_probe() {
  if (!owes_readings_ && !space_->notes.probes.empty())
    __atomic_store_n(&space_->guest().probe_counters().may_pass, 0, __ATOMIC_RELAXED);
}

void TurnEnds::after_run(Thread& thread, guest::Stop& stop) {
  Space& space = *std::exchange(space_, nullptr);
  Probes& probes = space.notes.probes;
  is_at_probe_ = !probes.empty() && probes.take_stop(space, stop, thread.registers);
  if (request_ && stop.kind == guest::Stop::Kind::interrupted) note_place(thread);
}

void TurnEnds::note_place(const Thread& thread) {
  const Space& space = *thread.process.space;
  const Duration cpu_time = space.guest().host_cpu_time();
  if (!request_->first_cpu_time) request_->first_cpu_time = cpu_time;
  request_->overrun = cpu_time - *request_->first_cpu_time;
  guest::Registers registers = thread.registers;
  space.notes.probes.leave_trampoline(registers);
  request_->places.push_back(registers.rip);
}

std::uint64_t TurnEnds::refine_fingerprint(std::uint64_t hash, const Thread& thread) const {
  // CPUs differ in the flags that an instruction leaves undefined.
  const std::string_view registers(reinterpret_cast<const char*>(&thread.registers),
                                   offsetof(guest::Registers, rflags));
  return is_at_probe_ ? hash64(registers, hash) : hash;
}

bool TurnEnds::begin_step(Thread& thread, const guest::Stop& trap) {
  Space& space = *thread.process.space;
  Probes& probes = space.notes.probes;
  const Address rip = thread.registers.rip;
  const bool is_hidden = is_at_probe_ || probes.undo_for(space, trap, rip);
  if (logged_) {
    end_turn(space, *std::exchange(logged_, nullptr));
    system_.outside().loans.note_turn_end({});
  } else if (is_at_probe_ || request_) {
    TurnEnd end;
    if (is_at_probe_) {
      end.set_probe(rip);
      end.set_passes(probes.all().at(rip).passes);
      end.set_all_passes(probes.all_passes());
    }
    if (request_ && request_->overrun < probed_overrun_min) request_->places.clear();
    choose_probes(space, end);
    end_turn(space, end);
    is_hopeless_ = false;
    if (!system_.lost()) system_.outside().loans.note_turn_end(end.SerializeAsString());
  }
  return is_hidden;
}

void TurnEnds::on_served() {
  slices_.on_served(system_, std::exchange(has_ended_turn_, false));
  if (!slices_.has_turn()) withdraw_request();
}

void TurnEnds::withdraw_request() {
  due_at_.reset();
  request_.reset();
  timer_ = {};
}

bool TurnEnds::may_yield_soon() const {
  if (!is_live_ || is_hopeless_) return false;
  return !request_ ||
         (request_->overrun < overrun_max && loop_->now() - request_->made_at < patience_max);
}

void TurnEnds::force(Thread& thread) {
  Space& space = *thread.process.space;
  space.notes.probes.leave_trampoline(thread.registers);
  if (!request_) request_ = Request{};
  if (request_->places.empty()) request_->places.push_back(thread.registers.rip);
  TurnEnd end;
  choose_probes(space, end);
  end_turn(space, end);
  is_hopeless_ = std::ranges::none_of(
      end.planted(), [&](Address site) { return space.notes.probes.all().contains(site); });
}

void TurnEnds::choose_probes(Space& space, TurnEnd& end) const {
  ProbeBudget& budget = space.probe_budget;
  if (request_ && !request_->places.empty() &&
      budget.allows_planting(space.guest().host_cpu_time(), is_awaited_)) {
    const std::span<const Address> places = request_->places;
    for (const Address place : places.last(std::min(places.size(), places_probed_max))) {
      for (const Address site : find_probe_sites(space, place)) {
        if (std::ranges::count(end.planted(), site) == 0) end.add_planted(site);
      }
    }
  }
  if (end.planted().empty() && !budget.has_unwanted()) return;
  for (const Address site : budget.take_removals(space.notes.probes, end.planted_size()))
    end.add_removed(site);
}

void TurnEnds::end_turn(Space& space, const TurnEnd& end) {
  system_.schedule.turn_left = 0;
  has_ended_turn_ = true;
  Probes& probes = space.notes.probes;
  for (const Address site : end.removed()) probes.remove(space, {site, site + 1});
  if (end.planted().empty()) return;
  probes.plant(space, {end.planted().data(), static_cast<std::size_t>(end.planted_size())});
  space.probe_budget.on_planted(probes, space.guest().host_cpu_time());
  review_timer_ = {};
}

void TurnEnds::arm_review() {
  const Duration delay = space_->guest().dozes_in()              ? review_every_while_dozing
                         : space_->probe_budget.has_new_probes() ? first_review
                                                                 : review_every;
  review_timer_ = loop_->after(delay, [this] { review(); });
}

void TurnEnds::review() {
  review_timer_ = {};
  if (space_ == nullptr || space_->notes.probes.empty()) return;
  Probes& probes = space_->notes.probes;
  probes.read_counts(space_->guest().probe_counters());
  space_->probe_budget.review(probes, space_->guest().host_cpu_time(), is_awaited_);
  if (space_->probe_budget.has_unwanted()) stop_at_next_probe();
  arm_review();
}

}  // namespace perdure::kernel
