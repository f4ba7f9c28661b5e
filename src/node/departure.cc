#include "node/departure.h"

#include <spdlog/spdlog.h>

#include <ranges>

namespace perdure::node {
namespace {

using process::Life;
using Trouble = HeirsAnswer::Trouble;

constexpr Duration check_every = 20ms;
constexpr Duration check_stops_every = 1ms;

/// The last round takes about as long as the one before it, and is part of the pause. A heir is
/// allowed a tenth of the time that it has had, within these bounds.
constexpr Duration lag_min = 50ms;
constexpr Duration lag_max = 300ms;
constexpr int lag_divisor = 10;
/// A move is given up after so long.
constexpr Duration time_max = 20s;
/// Or after this, if the shard cannot stay or has come to its checkpoints.
constexpr Duration longer_time_max = 60s;
/// If the shard cannot stay, all its processes move by checkpoint after so long.
constexpr Duration following_max = 10s;

/// Each new checkpoint makes the heir restore its process again. So none begins for this long, and
/// then for as long they do.
constexpr Duration postponement = 1s;
/// A replay of one that keeps so many cores busy would hardly gain on it.
constexpr double followed_cores_max = 0.5;
/// A process halts at its next system call, unless that takes so much CPU time.
constexpr Duration halting_cpu_max = 10ms;
/// Or so long: the first if it is kept from running. The second is long, since a node that is slow
/// to halt a process is far slower to save it.
constexpr Duration blocked_halting_max = 200ms;
constexpr Duration halting_max = 5s;
/// A system call that has waited so long for a page will wait until the server is back.
constexpr Duration stuck_max = 1s;
/// Halted processes wait so long for the heir, and for twice its last round.
constexpr Duration halted_max = 1s;
/// A new record of a halted process calls for another round, but only so often.
constexpr int halted_rounds_max = 4;

/// Its program has ended, and its last checkpoint is on its way.
bool is_exiting(const Process& process) {
  const Life* life = process.life();
  return life != nullptr && life->has_caught_up() && life->has_stopped();
}

std::vector<Instant> unanswered_requests(const Shard& shard) {
  std::vector<Instant> times;
  for (const Process* process : shard.all()) {
    const Life* life = process->live();
    // A halted one would not take its answer.
    if (life == nullptr || life->is_halting()) continue;
    std::ranges::copy(life->dispatcher().network().unanswered_requests(),
                      std::back_inserter(times));
  }
  return times;
}

}  // namespace

Departure::Departure(process::Facilities& facilities, Shard& shard, Task done)
    : facilities_(facilities), shard_(shard), done_(std::move(done)) {
  enter(Stage::resting);
}

void Departure::enter(Stage stage) {
  stage_ = stage;
  entered_at_ = facilities_.loop.now();
  look_.schedule();
}

void Departure::look() {
  if (stage_ == Stage::over || is_overdue()) return;
  const bool is_stopping = stage_ == Stage::saving || stage_ == Stage::halting;
  timer_.set_after(is_stopping ? check_stops_every : check_every);
  switch (stage_) {
    case Stage::resting:
      if (rounds_ == 0 || in_stage() >= check_every) begin_round();
      return;
    case Stage::preparing:
      if (early_checkpoints_.expired() && !awaits_outside()) enter(Stage::saving);
      return;
    case Stage::saving:
      save_chosen();
      if (stage_ != Stage::over) halt_clients();
      if (stage_ == Stage::over || has_unsaved()) return;
      has_saved_ = true;
      postpone_checkpoints();
      // The rest run on while the heir restores these.
      return std::ranges::any_of(shard_.all(), &Process::live) ? begin_round()
                                                               : enter(Stage::halting);
    case Stage::halting:
      if (halt_all()) return ask(Stage::halted);
      if (stage_ == Stage::halting && has_unsaved() && (!has_saved_ || in_stage() >= halted_max))
        begin_saving();
      return;
    case Stage::halted:
      if (in_stage() < halted_max + 2 * last_round_ ||
          std::ranges::none_of(shard_.all(), &Process::live)) {
        return;
      }
      return call_off_halt();
    case Stage::following:
    case Stage::over:
      return;
  }
}

bool Departure::is_overdue() {
  const Duration taken = facilities_.loop.now() - began_at_;
  const bool is_saving = stage_ == Stage::preparing || stage_ == Stage::saving;
  if (shard_.is_stopping()) {
    give_up("this node is being stopped");
  } else if (const Process* stuck = find_stuck()) {
    give_up(fmt::format("{} waits for {}", stuck->history().spec().name(),
                        stuck->live()->waiting_for()));
  } else if (is_offer_ && !shard_.is_quiesced() &&
             facilities_.replays.behind() < process::ReplayBarrier::crowd &&
             std::ranges::none_of(shard_.awake(), &Process::stages_left)) {
    give_up("its processes have resumed here first");
  } else if (taken >= (may_keep_ && !is_saving && !has_saved_ ? time_max : longer_time_max)) {
    give_up(is_saving ? "a checkpoint has taken too long" : "the heir has not caught up");
  } else if (!may_keep_ && stage_ == Stage::following && taken >= following_max) {
    for (const Process* process : shard_.all()) {
      if (process->live() != nullptr) chosen_.insert(process->history().id());
    }
    if (has_unsaved()) begin_saving();
  }
  return stage_ == Stage::over;
}

const Process* Departure::find_stuck() {
  const Instant now = facilities_.loop.now();
  for (const Process* process : shard_.awake()) {
    if (process->live() == nullptr || !process->live()->may_be_stuck_on_page()) continue;
    stuck_since_ = stuck_since_.value_or(now);
    return now - *stuck_since_ >= stuck_max ? process : nullptr;
  }
  stuck_since_.reset();
  return nullptr;
}

// ---- Rounds

void Departure::begin_round() {
  for (const Process* process : shard_.awake()) {
    if (Life* life = process->live()) life->flush();
  }
  ask(Stage::following);
}

void Departure::ask(Stage stage) {
  for (Process* process : shard_.all()) process->log_weight();
  asked_ = shard_.log().appended();
  enter(stage);
  facilities_.store.ask_heir(id_, lifetime_.guard([this, stage](std::string_view bytes) {
    if (stage_ == stage) on_answer(bytes);
  }));
}

void Departure::on_answer(std::string_view bytes) {
  ++rounds_;
  last_round_ = in_stage();
  HeirsAnswer answer;
  if (!answer.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())))
    return give_up("the heir's answer cannot be read");
  if (!answer.error().empty()) return give_up(answer.error());
  for (const Trouble& trouble : answer.troubles()) {
    if (const Result<> taken = take_up(trouble); !taken) return give_up(taken.error().message);
  }
  stage_ == Stage::halted ? after_last_round() : after_round(Duration(answer.lag_ns()));
}

Result<> Departure::take_up(const Trouble& trouble) {
  const Process* process = shard_.with_id(process::stored_id<ProcessId>(trouble.process()));
  if (process == nullptr) return {};
  const process::History& history = process->history();
  if (process->live() == nullptr && !chosen_.contains(history.id())) {
    // One that does not run here either has nothing to lose, but an offer must gain something.
    if (!is_offer_ || process->life() == nullptr || history.checkpoint().count() == 0) return {};
    return fail(EAGAIN, "the heir is no quicker with {}", history.spec().name());
  }
  if (trouble.kind() == Trouble::NO_MEMORY && may_keep_)
    return fail(ENOMEM, "the heir lacks the memory for {}", history.spec().name());
  if (trouble.kind() == Trouble::FAILED && process->life() == nullptr && history.newest() <= asked_)
    return fail(EIO, "{} fails on the heir: {}", history.spec().name(), trouble.reason());
  chosen_.insert(history.id());
  return {};
}

void Departure::after_round(Duration lag) {
  if (std::ranges::none_of(shard_.all(), &Process::live)) return after_last_round();
  const bool has_waited = outside_.has_value();
  if (has_waited && awaits_outside()) return enter(Stage::resting);
  const Instant now = facilities_.loop.now();
  if (!postponed_at_ || now - *postponed_at_ >= 2 * postponement) postpone_checkpoints();
  for (const Process* process : shard_.awake()) {
    const Life* life = process->live();
    if (life == nullptr) continue;
    if (!life->can_halt() || life->page_wait() || life->weight().cores(now) > followed_cores_max)
      chosen_.insert(process->history().id());
  }
  const bool keeps_up = lag <= std::clamp((now - began_at_) / lag_divisor, lag_min, lag_max);
  // Those that are to be saved may be what holds the heir back, and an offer's heir is ahead
  // anyway.
  const bool is_ready = keeps_up || has_saved_ || (rounds_ > 1 && (is_offer_ || has_unsaved()));
  if (!is_ready) {
    if (!is_offer_) hold_starts();
    return begin_round();
  }
  if (has_unsaved()) return begin_saving();
  enter(!has_waited && awaits_outside() ? Stage::resting : Stage::halting);
}

void Departure::after_last_round() {
  const auto is_replayed = [&](const Process* process) {
    return process->live() == nullptr || process->history().newest() <= asked_;
  };
  if (!halt_all() || !std::ranges::all_of(shard_.all(), is_replayed)) {
    if (stage_ == Stage::over) return;
    return ++halted_rounds_ < halted_rounds_max ? enter(Stage::halting) : call_off_halt();
  }
  const Instant now = facilities_.loop.now();
  const Duration halted = now - halted_at_.value_or(now);
  spdlog::info(
      "shard {}: its heir is ready after {} rounds in {} ms, {} ms since the halt; {} of {} "
      "processes move by checkpoint",
      id_.value(), rounds_, (now - began_at_) / 1ms, halted / 1ms, chosen_.size(),
      shard_.all().size());
  stage_ = Stage::over;
  std::exchange(done_, nullptr)();
}

bool Departure::awaits_outside() {
  const Instant now = facilities_.loop.now();
  if (!outside_) outside_.emplace(outside_seen_at_ = now);
  const Duration waited = now - std::exchange(outside_seen_at_, now);
  began_at_ += waited;
  outside_waited_ += waited;
  outside_->look(now, unanswered_requests(shard_));
  if (outside_->is_over() || outside_waited_ >= AnswerWait::wait_max) outside_.reset();
  return outside_.has_value();
}

void Departure::hold_starts() {
  shard_.set_leaving(true);
  for (Process* process : shard_.awake()) {
    if (process->state() == process::Standing::RUNNING && process->life() == nullptr &&
        !process->has_run())
      process->stop_for_next_owner();
  }
}

void Departure::postpone_checkpoints() {
  postponed_at_ = facilities_.loop.now();
  for (const Process* process : shard_.awake()) {
    if (Life* life = process->live()) life->postpone_checkpoints(postponement);
  }
}

// ---- Stopping

bool Departure::is_chosen(const Process& process) const {
  return chosen_.contains(process.history().id());
}

bool Departure::has_unsaved() const {
  return std::ranges::any_of(shard_.all(), [&](const Process* process) {
    return is_chosen(*process) && process->life() != nullptr;
  });
}

void Departure::begin_saving() {
  release_halted();
  if (has_saved_) return enter(Stage::saving);
  const auto token = std::make_shared<bool>();
  early_checkpoints_ = token;
  for (const Process* process : shard_.all()) {
    Life* life = process->live();
    if (life == nullptr || !is_chosen(*process) || life->is_held()) continue;
    // One that waits for a page may be unable to, and the others must not stop for that.
    if (!life->has_unsaved_work() && !life->page_wait()) continue;
    life->checkpoint([token] {});
  }
  enter(Stage::preparing);
}

void Departure::save_chosen() {
  shard_.set_leaving(true);
  for (Process* process : shard_.all()) {
    if (!is_chosen(*process) || is_exiting(*process)) continue;
    if (process->live() != nullptr && process->history().allowance().is_blocked()) {
      return give_up(
          fmt::format("{} has no room for a checkpoint", process->history().spec().name()));
    }
    process->stop_for_next_owner();
    if (Life* life = process->live()) life->go_on();
  }
}

// A request that they sent now would be cut, or would keep those that are saved waiting.
void Departure::halt_clients() {
  for (const Process* process : shard_.all()) {
    Life* life = process->live();
    if (life == nullptr || is_chosen(*process) || !life->can_halt() ||
        !life->dispatcher().network().has_connected()) {
      continue;
    }
    life->halt(lifetime_.guard([this] { look_.schedule(); }));
  }
}

bool Departure::halt_all() {
  shard_.set_leaving(true);
  bool is_still = true;
  for (Process* process : shard_.all()) {
    if (is_chosen(*process)) continue;
    if (Life* life = process->live()) {
      if (!life->is_halting()) {
        halted_at_ = halted_at_.value_or(facilities_.loop.now());
        life->postpone_checkpoints(postponement);
      }
      if (can_halt(*process)) {
        life->halt(lifetime_.guard([this] { look_.schedule(); }));
        is_still = is_still && life->has_halted();
      } else {
        chosen_.insert(process->history().id());
      }
    } else if (is_exiting(*process)) {
      chosen_.insert(process->history().id());
    } else if (process->state() == process::Standing::RUNNING && !process->is_dormant()) {
      process->stop_for_next_owner();
      is_still = is_still && (process->is_at_rest() || in_stage() >= blocked_halting_max);
    }
  }
  if (has_saved_) save_chosen();
  return is_still && !has_unsaved() && stage_ != Stage::over;
}

bool Departure::can_halt(const Process& process) {
  const Life& life = *process.live();
  if (!life.can_halt()) return false;
  if (life.has_halted() || !life.is_halting()) return true;
  if (in_stage() >= (life.is_kept_waiting() ? blocked_halting_max : halting_max)) return false;
  if (life.kernel() == nullptr) return true;
  const Duration cpu_time = life.kernel()->host_cpu_time();
  const Duration first = cpu_at_halt_.try_emplace(process.history().id(), cpu_time).first->second;
  return cpu_time - first <= halting_cpu_max;
}

void Departure::call_off_halt() {
  if (may_keep_) return give_up("the heir was too slow with the last records");
  release_halted();
  begin_round();
}

void Departure::release_halted() {
  halted_rounds_ = 0;
  cpu_at_halt_.clear();
  halted_at_.reset();
  for (const Process* process : shard_.all()) {
    if (Life* life = process->live()) life->go_on();
  }
}

void Departure::give_up(std::string reason) {
  stage_ = Stage::over;
  facilities_.store.give_up_hand_over(id_, std::move(reason));
}

void Departure::let_all_run() {
  stage_ = Stage::over;
  release_halted();
  shard_.set_leaving(false);
}

}  // namespace perdure::node
