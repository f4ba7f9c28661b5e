#include "node/shard.h"

#include "node/restart_policy.h"
#include "node/watching/process_status.h"
#include "process/history/leftovers.h"
#include "process/history/output_frames.h"

namespace perdure::node {
namespace {

using process::History;
using process::LogIndex;

constexpr std::size_t gone_max = 4096;
constexpr Duration count_stuck_every = 3s;
/// An idle process has waited for over 10 s, and a crash may add so much to that. Each record costs
/// a block on every replica.
constexpr Duration idle_sleep_logged_every = 2s;
constexpr Duration reclaim_every = 500ms;
/// A process that has had no checkpoint for this many reclaims is copied to the end of the log.
constexpr std::size_t reclaims_before_carrying = 24;
/// Idle ones are copied only once the log has had this many times their size in garbage.
constexpr std::uint64_t garbage_for_idle = 2;
/// One from an earlier owner is copied at once, unless it has more log than this.
constexpr std::size_t inherited_batch_bytes_max = 256 << 10;
constexpr std::size_t idle_carried_max = 128;
constexpr Duration turn_wait_max = 40s;
/// On a disk that is all but full, it takes this part of the log's room at most.
constexpr std::uint64_t carrying_divisor = 64;
constexpr std::uint64_t erasing_divisor = 4;
constexpr std::size_t reclaims_before_weighing = 10;

}  // namespace

Shard::Shard(process::Facilities& facilities, Admission& admission, ShardId id)
    : facilities_(facilities),
      admission_(admission),
      log_(facilities.store, id, {}, {}),
      uploads_(facilities.loop, facilities.reader, log_),
      rehearsal_(std::in_place, facilities, uploads_, admission.memory()) {}

std::unique_ptr<Shard> Shard::rehearse(process::Facilities& facilities, Admission& admission,
                                       ShardId id, process::HistoryReader log) {
  std::unique_ptr<Shard> shard(new Shard(facilities, admission, id));
  auto histories = log.finish(shard->log_);
  if (!histories) return nullptr;
  for (auto& history : *histories) shard->rehearsal_->add(std::move(history));
  return shard;
}

Result<std::unique_ptr<Shard>> Shard::open(process::Facilities& facilities, Admission& admission,
                                           ShardId id, Ballot ballot, process::HistoryReader log,
                                           std::unique_ptr<Shard> rehearsed) {
  std::unique_ptr<Shard> shard = std::move(rehearsed);
  if (!shard) shard.reset(new Shard(facilities, admission, id));
  shard->inherited_ = log.last_index();
  shard->reclaimed_at_ = facilities.loop.now();
  shard->log_.begin(ballot, shard->inherited_);
  shard->log_.clock().start(facilities.loop.now(),
                            log.clock().value_or(facilities.loop.wall_time()));
  shard->notes_.load(log.take_notes());
  auto histories = TRY(log.finish(shard->log_));
  shard->gone_before_.fill(shard->log_.gone_through());
  for (auto& history : histories) shard->inherit(shard->rehearsal_->take(std::move(history)));
  shard->rehearsal_.reset();
  for (const auto& [name, process] : shard->named_) shard->upgrades_.review(name);
  return shard;
}

void Shard::review(const std::string& name) {
  const auto found = named_.find(name);
  if (found == named_.end()) return;
  upgrades_.review(name);
  const History& history = found->second->history();
  if (!is_restart_due(history)) return;
  io::Loop& loop = facilities_.loop;
  restart({loop.random(), loop.random()}, base_after_failure(history, loop.random()));
}

void Shard::restart(ProcessId id, process::Base base) {
  const std::string& reason = base.standing().reason();
  facilities_.note_event("restarted", base.spec().name(),
                         reason.empty() ? "by a command" : "it pauses " + reason);
  adopt(History::create(log_, id, std::move(base)));
}

Process* Shard::find(const std::string& name) {
  review(name);
  const auto found = named_.find(name);
  if (found == named_.end() || found->second->state() == process::Standing::PURGED) return nullptr;
  found->second->wake();
  return found->second;
}

Process* Shard::with_id(ProcessId id) const {
  const auto found = processes_.find(id);
  return found == processes_.end() ? nullptr : found->second.get();
}

bool Shard::has_had(ProcessId id) const {
  return processes_.contains(id) || gone_[0].contains(id) || gone_[1].contains(id);
}

bool Shard::may_have_forgotten(LogIndex asked_at) const {
  return asked_at > LogIndex{} && asked_at <= gone_before_[1];
}

void Shard::create(ProcessId id, process::Base base) {
  if (const auto earlier = named_.find(base.spec().name()); earlier != named_.end()) {
    const History& history = earlier->second->history();
    base.set_generation(history.generation() + 1);
    process::StreamList& streams = *base.mutable_checkpoint()->mutable_streams();
    streams.MergeFrom(streams_for_replacement(history));
    process::pass_on_leftovers(streams, outside::leftovers, base.spec().disk_bytes_max());
  }
  adopt(History::create(log_, id, std::move(base)));
}

void Shard::adopt(std::unique_ptr<History> history) {
  const std::string& name = history->spec().name();
  const int kept = process::count_leftovers(history->checkpoint().streams());
  const auto earlier = named_.find(name);
  if (earlier == named_.end()) return inherit({std::move(history)});
  if (kept > 0) {
    const int had = process::count_leftovers(streams_for_replacement(earlier->second->history()));
    if (kept < had) {
      facilities_.note_event("report", name,
                             fmt::format("the leftovers of {} of its earlier programs are dropped "
                                         "for lack of room",
                                         had - kept));
    }
  }
  inherit({.history = std::move(history), .memory = earlier->second->bequeath_memory()});
}

void Shard::inherit(Inheritance inheritance) {
  const ProcessId id = inheritance.history->id();
  processes_[id] = std::make_unique<Process>(facilities_, uploads_, admission_, upgrades_,
                                             std::move(inheritance), [this, id] { on_wake(id); });
  Process* process = awake_.emplace_back(processes_[id].get());
  // It would only hold up the move.
  if (is_leaving_) process->stop_for_next_owner();
  const auto [named, is_first] = named_.emplace(process->history().spec().name(), process);
  if (is_first) return;

  // A purged process is forgotten, so its name may have started again from the first generation.
  const auto rank = [](const Process* rival) {
    return std::pair(rival->state() != process::Standing::PURGED, rival->history().generation());
  };
  if (rank(process) > rank(named->second)) std::swap(process, named->second);
  if (process->state() != process::Standing::PURGED && !process->is_dormant())
    process->remove(true);
}

void Shard::on_wake(ProcessId id) {
  Process& process = *awake_.emplace_back(processes_.at(id).get());
  const auto sleeper = idle_.sleepers().find(id);
  if (sleeper != idle_.sleepers().end() && !idle_.is_new_sleeper(id)) {
    process.history().on_tick(sleepers_logged_at_.time_since_epoch() + sleeper->second);
    woken_sleepers_[id] = process.history().ticked();
  }
  idle_.remove(id);
}

bool Shard::quiesce() {
  is_stopping_ = true;
  bool is_quiet = true;
  for (const auto& [name, process] : named_) {
    upgrades_.review(name);
    process->wake();
    process->quiesce();
    is_quiet = is_quiet && process->is_at_rest();
  }
  if (!is_quiet) return false;
  erase_purged();
  if (sweep_before_ != LogIndex{}) reclaim();
  return log_.is_committed();
}

void Shard::carry_on() {
  is_stopping_ = false;
  if (is_leaving_) return;
  for (Process* process : all()) process->carry_on();
}

void Shard::set_leaving(bool is_leaving) {
  is_leaving_ = is_leaving;
  if (!is_quiesced()) carry_on();
}

std::optional<store::Resources> Shard::use() const {
  if (progress_.size() < reclaims_before_weighing) return std::nullopt;
  double cores = 0;
  store::Resources use;
  use.set_memory_bytes(idle_.totals().resident_bytes);
  for (const Process* process : awake_) {
    // So that the shard moves, if another node has room for it.
    if (const MemoryRoom::Claim* claim = process->refused_claim()) {
      use.set_memory_bytes(use.memory_bytes() + claim->bytes());
    }
    const process::Life* life = process->live();
    if (life == nullptr) continue;
    use.set_memory_bytes(use.memory_bytes() + life->held_bytes());
    cores += life->weight().cores(facilities_.loop.now());
  }
  use.set_millicores(static_cast<std::uint32_t>(1000 * cores));
  return use;
}

Hold Shard::keep_from(LogIndex index) {
  return Hold([this, place = wanted_.insert(index)] { wanted_.erase(place); });
}

remote::Tally Shard::tally() {
  using remote::ProcessInfo;
  const Instant now = facilities_.loop.now();
  const bool recounts = now - stuck_counted_at_ >= count_stuck_every;
  if (recounts) {
    for (const ProcessId id : idle_.troubled(facilities_.client)) processes_.at(id)->wake();
    stuck_counted_at_ = now;
    stuck_ = idle_.totals().stuck;
    crash_looping_ = idle_.totals().crash_looping;
  }
  auto counts = idle_.totals().in_state;
  for (const Process* process : awake_) {
    // Its successor has its name.
    if (process->is_dormant()) continue;
    const ProcessInfo::State state = shown_state(*process);
    ++counts[state];
    if (!recounts || state == ProcessInfo::parked) continue;
    const std::optional<remote::Stuck> stuck = find_stuck(*process);
    if (stuck) ++stuck_;
    if (stuck && stuck->cause() == remote::Stuck::crash_loop) ++crash_looping_;
  }
  remote::Tally tally;
  tally.set_running(counts[ProcessInfo::running]);
  tally.set_resuming(counts[ProcessInfo::resuming]);
  tally.set_paused(counts[ProcessInfo::paused]);
  tally.set_parked(counts[ProcessInfo::parked]);
  tally.set_exited(counts[ProcessInfo::exited]);
  tally.set_stuck(stuck_ + tally.parked());
  tally.set_crash_looping(crash_looping_);
  return tally;
}

void Shard::tick() {
  const Instant now = facilities_.loop.now();
  log_.room().refresh();
  uploads_.tick();
  if (!processes_.empty()) log_.keep_clock(now);
  if (take_general_change(now)) {
    for (const auto& [id, process] : processes_) process->wake();
  }
  // One may wake or start another.
  for (std::size_t i = 0; i < awake_.size(); ++i) {  // NOLINT(modernize-loop-convert)
    Process& process = *awake_[i];
    process.tick(now);
    if (!process.is_dormant() && is_near_disk_limit(process.history())) {
      near_disk_limit_.try_emplace(process.history().id(), process.history().spec().name());
    } else {
      near_disk_limit_.erase(process.history().id());
    }
    if (process.state() != process::Standing::RUNNING ||
        process.history().checkpoint().count() == 0) {
      on_unsettled_(process.history().spec().name());
    }
    if (process.history().is_at(process::Upgrade::WATCHED) || is_restart_due(process.history())) {
      review(process.history().spec().name());
    }
  }
  log_sleepers(now);
  if (now - reclaimed_at_ >= reclaim_every) reclaim();
}

bool Shard::take_general_change(Instant now) {
  const Duration wall_offset = facilities_.loop.wall_time() - now.time_since_epoch();
  const bool is_tight = log_.room().reported().is_tight;
  if (abs(wall_offset - wall_offset_) < outside::clock_jump_min / 2 && is_tight == is_room_tight_) {
    return false;
  }
  wall_offset_ = wall_offset;
  is_room_tight_ = is_tight;
  return true;
}

void Shard::log_sleepers(Instant now) {
  process::Record record;
  const auto add = [&](ProcessId id, Duration running) {
    auto& sleeper = *record.mutable_tick()->add_sleepers();
    sleeper.set_process(id.bytes());
    sleeper.set_running_ns(running.count());
    return &sleeper;
  };
  for (const auto& [id, running] : std::exchange(woken_sleepers_, {})) add(id, running);
  for (const Process* process : awake_) {
    const process::Life* life = process->live();
    const std::optional<Duration> running = life == nullptr ? std::nullopt : life->unlogged_sleep();
    if (!running) continue;
    process->history().on_tick(*running);
    add(process->history().id(), *running);
  }
  // A node's shards do this at the same tick, and so share one write.
  const auto period_of = [](Instant at) { return at.time_since_epoch() / idle_sleep_logged_every; };
  if (period_of(now) != period_of(sleepers_logged_at_) && !idle_.sleepers().empty()) {
    sleepers_logged_at_ = now;
    record.mutable_tick()->set_owner(inherited_.value());
    record.mutable_tick()->set_clock_ns(now.time_since_epoch().count());
    for (const ProcessId id : idle_.take_new_sleepers())
      add(id, now.time_since_epoch() + idle_.sleepers().at(id))->set_follows_clock(true);
  }
  if (record.has_tick()) log_.append(record, {});
}

/// Copying its log would only take more of the disk that its checkpoint is waiting for.
bool Shard::awaits_turn(const Process& process) const {
  const Duration unsaved = process.checkpoint_age().unsaved_for(facilities_.loop.now());
  return facilities_.checkpoints.is_congested() && unsaved > Duration{} && unsaved < turn_wait_max;
}

/// One that is still resuming may name a blob that is lost, which no replica would accept.
bool Shard::is_cheap_to_inherit(const Process& process) const {
  const History& history = process.history();
  return history.oldest() <= inherited_ && history.batch_bytes() <= inherited_batch_bytes_max &&
         (process.state() != process::Standing::RUNNING || process.live() != nullptr);
}

void Shard::erase_purged() {
  for (const Process* process : awake_) {
    const ProcessId id = process->history().id();
    if (process->state() != process::Standing::PURGED || !erasing_.insert(id).second) continue;
    // A trim cannot end among an earlier owner's records, so it is written again.
    sweep_before_ = process->history().append(process->history().standing());
    log_.store().erase(log_.shard(), sweep_before_);
    is_erasure_due_ = true;
    uploads_.drop_recent();
  }
}

void Shard::forget_gone() {
  std::erase_if(awake_, [&](const Process* process) {
    if (!process->is_gone()) return false;
    const auto named = named_.find(process->history().spec().name());
    if (named != named_.end() && named->second == process) named_.erase(named);
    const ProcessId id = process->history().id();
    if (gone_[0].size() >= gone_max) {
      gone_[1] = std::exchange(gone_[0], {});
      gone_before_[1] = std::exchange(gone_before_[0], log_.gone_through());
    }
    log_.note_gone(process->history().asked_at());
    gone_[0].insert({id, process::stored_id<ProcessId>(process->history().origin())});
    erasing_.erase(id);
    near_disk_limit_.erase(id);
    processes_.erase(id);
    return true;
  });
}

bool Shard::wake_old(LogIndex too_old, LogIndex sweep_before) {
  const std::uint64_t garbage = log_.room().all_garbage_bytes();
  const bool is_worth_it = !garbage_at_carry_ || garbage - *garbage_at_carry_ >=
                                                     garbage_for_idle * idle_.totals().logged_bytes;
  const LogIndex before = is_worth_it ? std::max(too_old, sweep_before) : sweep_before;
  std::size_t count = 0;
  for (; !idle_.by_age().empty() && idle_.by_age().begin()->first < before; ++count) {
    if (count == idle_carried_max) return false;
    processes_.at(idle_.by_age().begin()->second)->wake();
  }
  if (count > 0) garbage_at_carry_ = garbage;
  return true;
}

bool Shard::carry_forward(LogIndex too_old, LogIndex sweep_before) {
  std::vector<History*> old;
  std::uint64_t bytes = 0;
  const bool has_all = wake_old(too_old, sweep_before);
  for (const Process* process : awake_) {
    const LogIndex oldest = process->history().oldest();
    const bool is_due = oldest < too_old || is_cheap_to_inherit(*process);
    // Its own interval may be longer than any owner lasts.
    if (!is_due && oldest <= inherited_ && process->live()) process->live()->checkpoint_early();
    if (oldest >= sweep_before && (!is_due || awaits_turn(*process))) continue;
    bytes += old.emplace_back(&process->history())->logged_bytes();
  }
  // Other shards may be doing the same, and commands need what is left.
  const store::Room& room = log_.room().reported();
  const std::uint64_t divisor = is_erasure_due_ ? erasing_divisor : carrying_divisor;
  if (bytes > std::max(room.share_bytes / 2, room.log_bytes / divisor)) return false;
  for (History* history : old) history->carry_forward();
  return has_all;
}

void Shard::reclaim() {
  reclaimed_at_ = facilities_.loop.now();
  // An idle shard must come to rest, so carrying forward does not count as progress.
  const bool is_idle = log_.appended() == carried_through_ && !progress_.empty();
  progress_.push_back(is_idle ? progress_.back() : log_.appended());
  LogIndex too_old;
  if (progress_.size() > reclaims_before_carrying) {
    too_old = progress_.front();
    progress_.pop_front();
  }

  const LogIndex sweep_before = std::exchange(sweep_before_, {});
  if (log_.room().take_much_garbage()) sweep_before_ = log_.appended();
  erase_purged();

  forget_gone();
  if (!carry_forward(too_old, sweep_before)) sweep_before_ = std::max(sweep_before_, sweep_before);
  is_erasure_due_ = is_erasure_due_ && sweep_before_ != LogIndex{};
  LogIndex keep_from = wanted_.empty() ? log_.appended().next() : *wanted_.begin();
  std::erase_if(awake_, [&](Process* process) {
    if (!process->is_idle(reclaimed_at_) || !idle_.try_add(*process)) return false;
    process->rest();
    return true;
  });
  for (const Process* process : awake_)
    keep_from = std::min(keep_from, process->history().oldest());
  if (!idle_.by_age().empty()) keep_from = std::min(keep_from, idle_.by_age().begin()->first);
  keep_from = notes_.make_way(keep_from, std::max(sweep_before, inherited_.next()));
  if (keep_from > kept_from_) log_.trim(kept_from_ = keep_from);
  carried_through_ = log_.appended();
}

}  // namespace perdure::node
