#include "kit/core/engine.h"

#include <algorithm>
#include <utility>

#include "base/invariant.h"
#include "kit/replication.h"

namespace perdure::kit {
namespace {

using Fate = Executor::Fate;

/// A batch ends at either of these, which bounds how long its first reply waits.
constexpr std::size_t batch_calls_max = 512;
constexpr std::size_t batch_bytes_max = 1 << 20;
/// What a slice of a long read counts for.
constexpr std::size_t slice_bytes = batch_bytes_max / 4;
/// So much may wait behind parked calls with no credit.
constexpr std::size_t bytes_behind_parked_max = 256 << 20;
/// That of a batch which answers nobody.
constexpr Duration patience_max = 20ms;

/// While any lease is held, a crash takes back at most this much running time.
constexpr Duration lease_tick = 250ms;
/// A renewal may wait for a few commits, so no one commit uses up more of a standing lease than
/// this share, or this long. Slow commits then cost no live holder its lease, and keep no dead
/// one's.
constexpr int commits_in_a_term_min = 4;
constexpr Duration slow_commit_min = 2s;
/// Progress::logged waits this long for another commit to take it along.
constexpr Duration logged_patience = 250ms;
constexpr Duration chores_period = 1s;
constexpr Duration overflow_pause = 250ms;
/// After a batch has found the disk full, the calls that add nothing have it to themselves so long.
constexpr Duration full_time_min = 1s;
constexpr Duration background_period = 2s;
/// Servers that start together would all stop for their upkeep together.
constexpr Duration upkeep_spread = 2s;

void bring_forward(std::optional<Instant>& due, Instant to) {
  due = std::min(to, due.value_or(to));
}

}  // namespace

Engine::Engine(Backend& backend, Service& service, Identity identity, const Start& start)
    : service_(service),
      volume_(backend, std::move(identity), start.audit, start.clocks.now),
      executor_(volume_, service, start.waker),
      clocks_(start.clocks),
      earlier_incarnations_(backend.lineage()) {
  volume_.timeline.set_time(clocks_.now, clocks_.wall_time);
  if (start.tells_departures) volume_.leases.await_departures();
}

Result<std::unique_ptr<Engine>> Engine::start(Backend& backend, Service& service,
                                              const Start& start) {
  backend.begin();
  auto next = TRY(next_incarnation(backend, start.name, start.kind, start.nonce));
  // A replicated volume has its ID before its first start.
  if (const Replication* copy = backend.replication(); copy != nullptr && next.first_of_volume) {
    next.identity.set_volume(copy->volume().bytes());
    backend.save(next.identity);
  }
  std::unique_ptr<Engine> engine(new Engine(backend, service, std::move(next.identity), start));
  Volume& volume = engine->volume_;
  volume.timeline.note(
      audit_kind::start, {}, 0,
      success({static_cast<std::int64_t>(start.nonce)}, {volume.identity.volume(), start.address}));
  if (next.first_of_volume) service.on_new_volume();
  TRY(service.start(engine->executor_));
  if (next.first_of_volume) {
    volume.timeline.skip_lost_tokens();
    volume.timeline.set_logged(0);
    volume.leases.drop_all();
    backend.free_all_handles();
    service.end_all_processes(engine->executor_);
  }
  volume.timeline.flush_notes();
  // This sync also covers a last commit that a killed incarnation wrote and never synced.
  TRY(engine->prepare_commit());
  TRY(backend.commit());
  engine->note_commit();
  if (const Replication* copy = backend.replication()) {
    volume.in_flight.add_everything(copy->last_made());
  }
  engine->first_position_ = volume.timeline.saved_position();
  TRY(service.after_commit());
  engine->executor_.set_full(!backend.has_room());
  const Duration spread(start.nonce % upkeep_spread.count());
  engine->background_at_ = start.clocks.now + background_period + spread;
  engine->flush_advance_ = spread;
  return engine;
}

Lineage Engine::lineage() const {
  names::Position current;
  current.set_incarnation(identity().incarnation());
  current.set_nonce(identity().nonce());
  current.set_commit(volume_.timeline.saved_position());
  return {earlier_incarnations_, std::move(current)};
}

void Engine::remove_refused(Arrivals& arrivals) const {
  if (refused_.empty()) return;
  arrivals.remove_if([&](const Arrival& one) { return refused_.contains(one.header.connection); });
}

void Engine::accept(Arrivals arrivals) {
  remove_refused(arrivals);
  while (!arrivals.empty()) inbox_.add(arrivals);
}

void Engine::accept(const std::vector<Renewal>& renewals) {
  renewals_.insert(renewals_.end(), renewals.begin(), renewals.end());
}

void Engine::accept_beside_sync(Arrivals arrivals) {
  remove_refused(arrivals);
  while (!arrivals.empty()) {
    Arrival& first = arrivals.front();
    // These reads are bounded as a batch is, and the rest wait for one.
    if (early_replies_.size_bytes() >= batch_bytes_max ||
        inbox_.has_any_of(first.header.holder.process) || !executor_.try_beside_sync(first)) {
      inbox_.add(arrivals);
      continue;
    }
    early_replies_.answer(first, calls::Answer::OUTCOME, executor_.outcome());
    spent_.splice(spent_.end(), arrivals, arrivals.begin());
  }
}

void Engine::drop(ConnectionId connection) {
  volume_.waiters.drop_connection(connection);
  inbox_.drop(connection);
  refused_.erase(connection);
}

void Engine::execute(Clocks clocks) {
  INVARIANT(step_ == Step::between_batches);
  begin(clocks);
  const bool was_awaiting = awaits_admission();
  result_ = was_awaiting ? finish_start() : do_chores();
  if (result_ && !was_awaiting) work();
  // A back end that has failed finds no marks, which proves nothing.
  if (executor_.disproof() && volume_.backend.status()) {
    volume_.backend.roll_back();
    result_ = std::unexpected(condemn_volume(volume_.backend, *executor_.disproof()));
  }
  const bool may_recover = result_ && !executor_.halted();
  if (result_) result_ = prepare_commit();
  if (result_) result_ = volume_.backend.status();
  if (!result_) early_replies_.clear();
  is_staged_ = result_ && volume_.backend.stage();
  must_sync_ = result_ && (has_changes_ || volume_.backend.reads_need_commit());
  step_ = may_recover ? Step::executed : Step::failed;
}

void Engine::sync() {
  if (step_ == Step::failed) return;
  if (is_staged_) {
    volume_.backend.write_staged();
  } else if (result_) {
    result_ = volume_.backend.commit();
  }
  step_ = Step::synced;
}

Result<Engine::Report> Engine::conclude() {
  if (std::exchange(step_, Step::failed) == Step::failed) return std::unexpected(result_.error());
  if (std::exchange(is_staged_, false)) result_ = volume_.backend.commit();
  const bool was_starting = std::exchange(is_starting_, false);
  if (!result_)
    return was_starting ? std::unexpected(result_.error()) : recover_from(result_.error());
  note_commit();
  note_in_flight();
  TRY(service_.after_commit());
  step_ = Step::between_batches;
  if (volume_.backend.has_filled()) executor_.set_full(true);
  for (const Replies::Item& item : replies_.items()) {
    if (!item.lacks_room) continue;
    drop(item.connection);
    refused_.insert(item.connection);
  }
  return report();
}

Engine::Report Engine::report() {
  const Instant now = clocks_.now;
  Report report{.position = volume_.timeline.saved_position(),
                .due = next_due(),
                .has_parked = inbox_.has_put_off() && !has_sequel_,
                .wants_upkeep = volume_.backend.wants_upkeep(),
                .is_full = executor_.is_full(),
                .patience = batch_patience_,
                .has_leases = volume_.leases.has_ordinary()};
  const std::optional<Duration> expiry = volume_.leases.next_expiry();
  report.leases_last_until =
      expiry ? now + (*expiry - volume_.timeline.running_time()) : Instant::max();
  if (report.has_leases && clocks_.admitted_at <= now) {
    const Duration running = volume_.timeline.running_time();
    report.lease_clock = {now, running, frozen_left_out_,
                          running - volume_.timeline.unsaved_time()};
  }
  if (report.is_full) bring_forward(report.due, look_at_);
  const std::optional<Duration> within = volume_.backend.flush_within();
  if (!within) {
    behind_since_.reset();
    return report;
  }
  if (!behind_since_) behind_since_ = now - std::exchange(flush_advance_, {});
  if (*behind_since_ + *within <= now) {
    report.wants_upkeep = true;
    // A copy's digest takes a later flush as well.
    if (volume_.backend.replication() != nullptr) bring_forward(report.due, now + chores_period);
  } else {
    bring_forward(report.due, *behind_since_ + *within);
  }
  return report;
}

void Engine::look_for_room() {
  if (clocks_.now < look_at_) return;
  look_at_ = clocks_.now + overflow_pause;
  executor_.set_full(!volume_.backend.has_room());
}

Duration Engine::take_time_not_running(const Clocks& clocks) {
  if (clocks.admitted_at > clocks_.now) {
    frozen_left_out_ = clocks.frozen;
    return std::min(clocks.admitted_at, clocks.now) - clocks_.now;
  }
  // A freeze that came after `clocks.now` was read is in the next gap.
  const Duration frozen = std::min(clocks.frozen - frozen_left_out_, clocks.now - clocks_.now);
  frozen_left_out_ += frozen;
  return frozen;
}

void Engine::begin(Clocks clocks) {
  const Duration last_running = volume_.timeline.running_time();
  volume_.timeline.leave_out(take_time_not_running(clocks));
  const Duration stalled = clocks.stalled - clocks_.stalled;
  const Instant counted_until = clocks_.slow_commit.second;
  clocks_ = clocks;
  if (executor_.is_full()) look_for_room();
  batch_calls_ = batch_bytes_ = bytes_behind_parked_ = 0;
  parked_.clear();
  batch_patience_ = patience_max;
  has_sequel_ = false;
  inbox_.bring_back();
  if (const Replication* copy = volume_.backend.replication()) {
    volume_.in_flight.on_committed(copy->last_committed());
  }
  volume_.backend.begin();
  // The handles are read while the start is being committed, and not at the first call.
  if (volume_.backend.replication() != nullptr && clocks.now < clocks.admitted_at) {
    std::ignore = volume_.backend.mark({});
  }
  executor_.begin_batch();
  volume_.timeline.set_time(clocks.now, clocks.wall_time);
  if (clocks.logged) volume_.timeline.set_logged(*clocks.logged);
  service_.confirm(executor_);
  if (stalled > Duration{}) volume_.leases.extend_standing([&](Duration) { return stalled; });
  if (clocks.slow_commit.second > counted_until) {
    volume_.leases.extend_standing([&](Duration term) {
      const auto [began, until] = clocks.slow_commit;
      return until - std::max(counted_until,
                              began + std::max(term / commits_in_a_term_min, slow_commit_min));
    });
  }
  volume_.leases.on_departures(departures_);
  departures_.clear();
  if (const std::optional<Testament> testament = std::exchange(testament_, {})) {
    volume_.leases.charge(*testament, std::bind_front(&Records::may_run, &volume_.records));
  }
  await_renewals(last_running);
  if (volume_.leases.expire()) volume_.waiters.wake_everyone();
  volume_.timeline.flush_notes();
}

void Engine::await_renewals(Duration last_running) {
  const Instant now = clocks_.now;
  const Duration running = volume_.timeline.running_time();
  if (volume_.leases.next_expiry().value_or(Duration::max()) <= running) {
    inbox_.visit([&](const Arrival& queued) {
      if (const auto renewal = Renewal::of(queued, now)) renewals_.push_back(*renewal);
    });
  }
  std::ranges::stable_sort(renewals_, {}, &Renewal::made_at);
  for (const Renewal& renewal : renewals_) {
    if (!volume_.records.may_run(renewal)) continue;
    // Some of the time since may have been a freeze.
    const Duration heard = std::clamp(running - (now - renewal.heard_at), last_running, running);
    volume_.leases.await(renewal, running - (now - renewal.made_at), heard);
  }
  // The next batch's clock takes in the rest of their wait.
  std::erase_if(renewals_, [&](const Renewal& renewal) { return renewal.heard_at <= now; });
}

bool Engine::has_room_for_work() const {
  return !executor_.batch_ended() && batch_calls_ < batch_calls_max &&
         batch_bytes_ < batch_bytes_max && volume_.backend.status();
}

Result<> Engine::finish_start() {
  if (clocks_.now < clocks_.admitted_at) return {};
  is_starting_ = true;
  TRY(service_.on_admitted(executor_));
  volume_.timeline.flush_notes();
  return {};
}

Result<> Engine::do_chores() {
  if (!chores_due_ || clocks_.now < *chores_due_) return {};
  chores_due_.reset();
  TRY(service_.do_chores(executor_));
  volume_.timeline.flush_notes();
  return {};
}

// Waiters go first, so that a newcomer never takes what an older call was woken for.
void Engine::work() {
  while (has_room_for_work()) {
    if (const auto place = volume_.waiters.next_due()) {
      work_on_waiter(*place);
    } else if (!inbox_.is_empty()) {
      work_on(inbox_.take_next());
    } else {
      return;
    }
  }
  if (volume_.waiters.next_due()) pass_waiters();
}

// Woken waiters may fill many batches. Each of those then has half as much room again for others.
void Engine::pass_waiters() {
  const Waiters& waiters = volume_.waiters;
  const auto may_pass = [&](const Arrival& one) {
    return one.header.kind != Arrival::Kind::call ||
           !waiters.is_woken(one.header.capability.object.id) ||
           !service_.rivals_waiters(one.operation);
  };
  batch_calls_ = batch_calls_max / 2;
  batch_bytes_ = batch_bytes_max / 2;
  // A cancelled call must be answered before its process's ending is settled.
  while (has_room_for_work() && !waiters.has_woken_calls()) {
    Arrivals one = inbox_.take_next_if(may_pass);
    if (one.empty()) return;
    work_on(std::move(one));
  }
}

void Engine::work_on_waiter(Waiters::Place place) {
  switch (const Fate fate = executor_.execute(volume_.waiters.at(place))) {
    case Fate::waits:
      return volume_.waiters.waits_on(place);
    case Fate::put_off:
    case Fate::sliced:
      // So it keeps its place among the waiters.
      return executor_.end_batch();
    case Fate::parked:
    case Fate::behind:
      return inbox_.put_off_first(volume_.waiters.remove(place));
    default:
      return answer(volume_.waiters.remove(place), fate);
  }
}

void Engine::work_on(Arrivals one) {
  Arrival& arrival = one.front();
  const Fate fate = executor_.execute(arrival);
  switch (fate) {
    case Fate::waits:
      replies_.acknowledge(arrival);
      return volume_.waiters.add(std::move(one));
    case Fate::sliced:
      arrival.header.is_sliced = true;
      batch_bytes_ += slice_bytes;
      [[fallthrough]];
    case Fate::put_off:
      has_sequel_ = true;
      ++batch_calls_;
      batch_bytes_ += calls::string_bytes(arrival.operation);
      [[fallthrough]];
    case Fate::parked:
      // It may take long, and must not use up its node's credit. There is one such on each handle.
      if (fate != Fate::put_off) replies_.acknowledge(arrival);
      if (fate == Fate::parked) parked_.insert(arrival.header.holder);
      return inbox_.put_off(std::move(one));
    case Fate::behind:
      return put_behind(std::move(one));
    default:
      return answer(std::move(one), fate);
  }
}

// Credit comes back only in order, so a call that kept it would stop all the calls of its node.
void Engine::put_behind(Arrivals one) {
  Arrival& arrival = one.front();
  if (arrival.header.kind == Arrival::Kind::call && parked_.contains(arrival.header.holder)) {
    bytes_behind_parked_ += sizeof arrival + calls::string_bytes(arrival.operation);
    if (bytes_behind_parked_ <= bytes_behind_parked_max) replies_.acknowledge(arrival);
  }
  inbox_.put_off(std::move(one));
}

void Engine::answer(Arrivals one, Fate fate) {
  using calls::Answer;
  Arrival& arrival = one.front();
  if (fate == Fate::lacks_room) {
    replies_.refuse_for_room(arrival);
  } else if (fate == Fate::done) {
    replies_.acknowledge(arrival);
  } else {
    ++batch_calls_;
    if (fate != Fate::answered_early) {
      batch_patience_ = std::min(batch_patience_, arrival.header.patience);
    }
    batch_bytes_ += calls::string_bytes(arrival.operation) + executor_.outcome().size();
    const Answer::Kind kind = fate == Fate::fenced     ? Answer::FENCED
                              : fate == Fate::mismatch ? Answer::MISMATCH
                              : fate == Fate::late     ? Answer::LATE
                                                       : Answer::OUTCOME;
    (fate == Fate::answered_early ? early_replies_ : replies_)
        .answer(arrival, kind, executor_.outcome());
  }
  spent_.splice(spent_.end(), one);
}

Result<> Engine::prepare_commit() {
  if (executor_.halted()) return std::unexpected(*executor_.halted());
  has_changes_ =
      volume_.backend.has_changes() || volume_.records.is_worth_a_sync() ||
      service_.needs_commit() ||
      (volume_.timeline.is_logged_unsaved() && clocks_.now >= logged_due_ &&
       !executor_.is_full()) ||
      (volume_.timeline.unsaved_time() >= lease_tick && volume_.leases.next_expiry().has_value());
  if (!has_changes_) return {};
  TRY(service_.before_commit());
  volume_.records.save_deferred();
  volume_.timeline.save();
  return {};
}

void Engine::note_commit() {
  if (!has_changes_) return;
  volume_.records.on_saved();
  volume_.timeline.on_saved();
  logged_due_ = clocks_.now + logged_patience;
}

void Engine::note_in_flight() {
  const Replication* copy = volume_.backend.replication();
  if (copy == nullptr) return;
  subjects_.clear();
  service_.list_changed_subjects(subjects_);
  volume_.in_flight.add(copy->last_made(), subjects_);
  for (const Holder& holder : executor_.awaiting_sync()) volume_.in_flight.add(holder.process);
}

void Engine::forget_arrivals() {
  volume_.waiters = {};
  inbox_ = {};
  early_replies_.clear();
  replies_.clear();
  has_sequel_ = false;
}

Result<Engine::Report> Engine::recover_from(Error error) {
  if (error.code != ENOSPC) return std::unexpected(std::move(error));
  volume_.backend.roll_back();
  volume_.timeline.on_rolled_back();
  forget_arrivals();
  if (executor_.is_full()) volume_.backend.draw_on_reserve();
  // Upkeep may make room, as when it lets a log be reused.
  executor_.set_full(true);
  TRY(do_all_upkeep());
  volume_.leases.load();
  TRY(volume_.backend.status());
  service_.after_rollback();
  look_at_ = clocks_.now + full_time_min;
  step_ = Step::between_batches;
  return Report{.position = volume_.timeline.saved_position(),
                .due = clocks_.now + overflow_pause,
                .overflow = std::move(error),
                .is_full = true};
}

Result<> Engine::do_all_upkeep() {
  behind_since_.reset();
  Result<> done = volume_.backend.flush();
  if (done && (executor_.is_full() || volume_.backend.wants_upkeep())) {
    done = volume_.backend.upkeep();
  }
  if (done || done.error().code != ENOSPC) return done;
  volume_.backend.roll_back();
  return volume_.backend.status();
}

Result<> Engine::upkeep() {
  background_flush_ = executor_.is_full() ? nullptr : volume_.backend.flush_in_background();
  behind_since_.reset();
  return background_flush_ ? Result<>() : do_all_upkeep();
}

Backend::Job Engine::background_upkeep() {
  if (background_flush_) return std::exchange(background_flush_, nullptr);
  if (clocks_.now < background_at_) return nullptr;
  Backend::Job job = volume_.backend.background_upkeep();
  if (job) background_at_ = clocks_.now + background_period;
  return job;
}

Result<> Engine::finish(Clocks clocks) {
  if (step_ == Step::executed) sync();
  if (step_ == Step::synced) TRY(conclude());
  if (step_ == Step::failed) return {};
  forget_arrivals();
  logged_due_ = clocks.now;
  if (!awaits_admission() && (TRY(service_.before_stop()) || clocks.logged > logged())) {
    execute(clocks);
    sync();
    TRY(conclude());
  }
  return do_all_upkeep();
}

std::optional<Instant> Engine::next_due() {
  const Instant now = clocks_.now;
  if (awaits_admission()) return std::nullopt;
  if (!chores_due_ && (service_.has_chores() || service_.keeps_watch())) {
    chores_due_ = now + chores_period;
  }
  if (!inbox_.is_empty() || has_sequel_ || volume_.waiters.next_due()) return now;
  std::optional<Instant> due = chores_due_;
  if (clocks_.logged && std::max(logged(), first_position_) < volume_.timeline.saved_position()) {
    bring_forward(due, logged_due_ > now ? logged_due_ : now + logged_patience);
  }
  if (const auto expiry = volume_.leases.next_expiry()) {
    const Timeline& timeline = volume_.timeline;
    const Duration left =
        std::min(*expiry - timeline.running_time(), lease_tick - timeline.unsaved_time());
    bring_forward(due, now + (clocks_.admitted_at <= now ? left : lease_tick));
  }
  return due;
}

}  // namespace perdure::kit
