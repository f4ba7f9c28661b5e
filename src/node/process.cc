#include "node/process.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>

#include "node/upgrades.h"
#include "outside/leftovers.h"
#include "process/history/leftovers.h"
#include "process/history/retention.h"
#include "remote/words.h"

namespace perdure::node {
namespace {

using process::Life;
using process::Standing;

/// How long a killed process may wait for its last writes.
constexpr Duration kill_grace = 2s;
/// For a member that might run the process, but is away or behind.
constexpr Duration heir_wait_max = 30s;
constexpr Duration heir_check_every = 100ms;
constexpr std::size_t reports_max = 32;
/// By then, every wait that it is in has lasted long enough to show whether it is stuck.
constexpr Duration idle_after = 2 * Watchers::wait_max + 1s;

}  // namespace

Process::Process(process::Facilities& facilities, process::Uploads& uploads, Admission& admission,
                 Upgrades& upgrades, Inheritance inheritance, Task on_wake)
    : facilities_(facilities),
      uploads_(uploads),
      admission_(admission),
      upgrades_(upgrades),
      history_(std::move(inheritance.history)),
      on_wake_(std::move(on_wake)) {
  history_->on_append([this] {
    if (is_dormant() || history_->is_at(process::Upgrade::WATCHED)) {
      facilities_.loop.post(lifetime_.guard([this] { upgrades_.review(history_->spec().name()); }));
    }
    follow_state();
    follow_publication();
    wake();
    watchers_.notify();
  });
  follow_publication();
  if (has_ended()) cleanup_.follow_end();
  if (const Duration pause(history_->standing().resume_after_ns()); pause > Duration{}) {
    back_off_ = facilities_.loop.after(pause, [this] {
      if (state() != Standing::PAUSED || cleanup_.is_ending()) return;
      history_->append(Standing());
      start_if_idle();
    });
  }
  if (state() != Standing::RUNNING || is_dormant()) return;
  memory_.inherit(std::move(inheritance.memory));
  for (std::string& text : inheritance.reports) report(std::move(text));
  if (inheritance.life) {
    begin_life(std::move(inheritance.life));
    return;
  }
  !has_run() && history_->is_at(process::Upgrade::WATCHED) ? start_once_confirmed() : start();
}

void Process::follow_state() {
  if (std::exchange(appended_state_, state()) == state()) return;
  process::ShardLog& log = history_->log();
  log.when_committed(log.appended(),
                     lifetime_.guard([this, state = state()] { saved_state_ = state; }));
}

void Process::follow_publication() {
  if (!history_->spec().has_publication() || state() != Standing::RUNNING || is_dormant()) {
    published_.reset();
  } else if (!published_) {
    published_ = std::make_unique<process::PublishedPort>(
        facilities_, history_->id(), history_->spec(), std::bind_front(&Process::report, this));
  }
}

bool Process::has_run() const {
  return checkpoint_age_.count() > 0 || !history_->batches().empty();
}

void Process::start() {
  if (has_run()) return begin_life();
  stopping_since_.reset();
  // One that replaces another knows its size, and is no new load on the site.
  if (history_->bytes_to_resume() == 0 || has_memory()) apply_to_start();
}

void Process::start_if_idle() {
  if (is_quiesced_ || state() != Standing::RUNNING || is_dormant()) return;
  if (is_at_rest() && !retry_ && !place_) start_once_confirmed();
}

/// Until then, another owner might still run it or its predecessor.
void Process::start_once_confirmed() {
  const auto wanted = std::make_shared<Lifetime>();
  retry_ = Hold([wanted] {});
  history_->log().when_confirmed(wanted->guard([this] {
    retry_ = {};
    start();
  }));
}

void Process::restart(Process& successor) {
  memory_.inherit(successor.bequeath_memory());
  restarts_.on_life_began(facilities_.loop.now());
  retry_ = Hold([] {});
  begin_life_if_still_owner();
}

void Process::apply_to_start() {
  const auto hurry = [this](bool is_overdue) {
    if (!live() || (life_->may_be_loading() && !is_overdue)) return false;
    memory_.follow_weight();
    life_->checkpoint_early();
    return true;
  };
  place_ = admission_.apply({.start = [this] { begin_life(); },
                             .hurry = hurry,
                             .has_memory = [this] { return memory_.try_start(); }});
}

ProcessMemory::Events Process::memory_events() {
  return {.live = [this] { return live(); },
          .can_stop = [this] { return live() && !life_->is_held() && !is_killed_; },
          .evict = std::bind_front(&Process::evict, this),
          .on_admitted =
              [this] {
                if (!life_) start_once_confirmed();
              },
          .on_shortage = [this] { wake(); }};
}

bool Process::has_memory() {
  if (memory_.request()) return true;
  retry_ = Hold([] {});
  return false;
}

bool Process::keeps_memory() const {
  using process::Upgrade;
  if (state() == Standing::PAUSED || is_quiesced_ || cleanup_.is_packing()) return false;
  const bool is_leaving = history_->is_at(Upgrade::ASKED) || is_dormant();
  return is_being_replaced_ || history_->is_at(Upgrade::WATCHED) ||
         (is_leaving && !history_->upgrade().is_stop());
}

void Process::evict(MemoryRoom::Eviction why) {
  note_event("evicted",
             fmt::format("{} its node's memory, so it stops at a checkpoint",
                         why == MemoryRoom::Eviction::outgrown ? "older processes need"
                                                               : "others have waited long for"));
  facilities_.loop.post(lifetime_.guard([this] {
    if (live()) stop_at_checkpoint([this] { on_stopped(); });
  }));
}

void Process::drop_life() {
  wake();
  life_.reset();
  retry_ = {};
  place_ = {};
  keeps_memory() ? memory_.keep_for_successor() : memory_.release();
}

bool Process::is_gone() const {
  return state() == Standing::PURGED && history_->checkpoint().servers().empty();
}

Life* Process::live() const { return life_ && life_->is_live() ? life_.get() : nullptr; }

void Process::begin_life(std::unique_ptr<Life> rehearsed) {
  wake();
  retry_ = {};
  late_holding_check_ = {};
  stopping_since_.reset();
  if (!has_memory()) return;
  restarts_.on_life_began(facilities_.loop.now());
  if (checkpoint_age_.count() > 0) ++facilities_.meters.resumes;
  was_rehearsed_ = rehearsed != nullptr;
  if (rehearsed) {
    life_ = std::move(rehearsed);
    return life_->begin(life_events());
  }
  life_ = std::make_unique<Life>(facilities_, uploads_, *history_, life_events());
}

Life::Events Process::life_events() {
  return {.on_end = std::bind_front(&Process::on_life_ended, this),
          .on_checkpoint_appended = std::bind_front(&Process::on_checkpoint_appended, this),
          .on_change = [this] { on_life_changed(); },
          .on_wake = [this] { wake(); },
          .on_report = std::bind_front(&Process::report, this),
          .on_first_change = [this] { upgrades_.on_input(*this, UpgradeInput::change); },
          .on_upgrade_obstacle =
              [this](std::string_view obstacle) {
                process::Upgrade detail;
                detail.set_failure(fmt::format("{}, so the old program carries on", obstacle));
                upgrades_.on_input(*this, UpgradeInput::withdrawal, std::move(detail));
              },
          .on_asleep = [this] { memory_.on_asleep(); },
          .may_wake = [this] { return memory_.try_wake(); },
          .node_bytes = admission_.memory().share()};
}

void Process::on_life_changed() {
  watchers_.notify();
  const Instant now = facilities_.loop.now();
  const auto took = life_->has_caught_up() ? restarts_.on_caught_up(now) : std::nullopt;
  if (!took) return;
  if (life_->resumes() == 0) return note_event("started", history_->spec().executable_path());
  const std::uint64_t count = checkpoint_age_.count();
  note_event("restored",
             count == 0 ? fmt::format("from its start, in {} ms", *took / 1ms)
                        : fmt::format("from checkpoint {}, {} old, in {} ms{}", count,
                                      remote::in_words(now - checkpoint_age_.taken_at()),
                                      *took / 1ms, was_rehearsed_ ? " after a rehearsal" : ""));
}

/// A waiting take may be given a message until its server learns that the life is over. So the
/// question follows the withdrawal of that take, on the same connection.
void Process::on_life_parted(const std::string& leftovers) {
  std::set<std::string> servers;
  for (const process::Call& call : life_->dispatcher().table().unanswered()) {
    if (call.is_take()) servers.insert(call.server->name);
  }
  drop_life();
  if (servers.empty()) return reach_point(leftovers, false);
  ask_what_it_holds(servers, leftovers);
}

/// A silent server does not hold the upgrade up, but is asked for as long as that can be undone.
void Process::ask_what_it_holds(const std::set<std::string>& servers,
                                const std::string& leftovers) {
  using Verdict = process::HoldingCheck::Verdict;
  auto done = [=, this, is_late = is_dormant()](Verdict verdict) {
    if (!is_late) {
      reach_point(leftovers, verdict != Verdict::none_held);
    } else if (verdict == Verdict::none_held) {
      upgrades_.on_none_held(*this);
    }
    if (verdict == Verdict::unknown && is_dormant()) ask_what_it_holds(servers, leftovers);
  };
  const auto check = std::make_shared<process::HoldingCheck>(facilities_.loop, facilities_.client,
                                                             *history_, servers, std::move(done));
  (is_dormant() ? late_holding_check_ : retry_) = Hold([check] {});
  if (!is_dormant()) holding_check_ = check;
}

void Process::turn_back_from_point() {
  if (!holding_check_.expired()) begin_life();
}

void Process::reach_point(const std::string& leftovers, bool may_hold_more) {
  retry_ = {};
  watchers_.notify();
  process::Upgrade detail;
  detail.set_leftovers(leftovers);
  detail.set_holds_messages(may_hold_more || history_->checkpoint().messages_held() > 0);
  upgrades_.on_input(*this, UpgradeInput::point, std::move(detail));
  if (!is_dormant()) begin_life();
}

void Process::on_life_ended(Life::End end, std::string reason) {
  if (end == Life::End::parted) return on_life_parted(reason);
  const bool is_unfit = life_->is_unfit_here(end);
  drop_life();
  watchers_.notify();
  if (end == Life::End::exited) {
    const Standing& ending = history_->standing();
    Task note = [&facilities = facilities_, name = history_->spec().name(),
                 text = fmt::format("with status {}{}{}", ending.exit_status(),
                                    ending.reason().empty() ? "" : ": ", ending.reason())] {
      facilities.note_event("exited", name, text);
    };
    process::ShardLog& log = history_->log();
    log.is_committed() ? note() : log.when_committed(log.appended(), std::move(note));
    return cleanup_.follow_end();
  }
  spdlog::warn("{}: {}", history_->spec().name(), reason);
  if (is_unfit) return pass_on(std::move(reason), facilities_.loop.now() + heir_wait_max);
  if (end == Life::End::stuck) return stand(Standing::PARKED, std::move(reason));
  note_event("lost", reason);

  const bool awaits_repair = end == Life::End::starved ||
                             (end == Life::End::unread && history_->log().has_other_replicas());
  const auto delay = restarts_.on_lost(facilities_.loop.now(), std::move(reason), awaits_repair);
  if (!delay) return stand(Standing::PARKED, restarts_.describe_losses());
  retry_ = facilities_.loop.after(*delay, [this] { begin_life_if_still_owner(); });
}

void Process::pass_on(std::string reason, Instant until) {
  const process::ShardLog& log = history_->log();
  if (facilities_.loop.now() >= until || !log.store().pass_on(log.shard())) {
    retry_ = {};
    return stand(Standing::PARKED, std::move(reason));
  }
  retry_ = facilities_.loop.after(
      heir_check_every, [this, reason = std::move(reason), until] { pass_on(reason, until); });
}

/// A node that wakes from a pause may have been replaced. Its checkpoint is then stale.
void Process::begin_life_if_still_owner() {
  history_->log().when_confirmed(lifetime_.guard([this, lost = restarts_.life_began()] {
    if (retry_ && restarts_.life_began() == lost) begin_life();
  }));
}

void Process::on_checkpoint_appended(process::LogIndex index, std::size_t bytes, Instant at) {
  if (place_ && !has_ended()) {
    admission_.on_first_checkpoint(bytes);
    memory_.follow_weight(true);
  }
  place_ = {};
  const process::Checkpoint& checkpoint = history_->checkpoint();
  facilities_.meters.checkpoint_bytes += bytes;
  facilities_.meters.checkpoint_pauses.observe(Duration(checkpoint.pause_ns()));
  const auto note_age = [this, count = checkpoint.count(), at] {
    checkpoint_age_.on_committed(count, at);
  };
  history_->log().when_committed(index, lifetime_.guard(note_age), Duration::max());
}

void Process::kill(std::string_view why) {
  if (has_ended() || cleanup_.is_ending() || kill_deadline_) return;
  upgrades_.on_input(*this, UpgradeInput::change);
  is_killed_ = true;
  history_->mark_killed();
  note_event("killed", why);
  if (live()) {
    life_->signal(SIGKILL, 0, [] {});
    return await_end(0);
  }
  end_with_leftovers();
}

void Process::await_end(std::uint64_t archived_bytes) {
  kill_deadline_ = facilities_.loop.after(kill_grace, [this, archived_bytes] {
    const process::Stream* archive = history_->streams().find(outside::leftovers);
    const std::uint64_t bytes = archive != nullptr ? process::end_of(*archive) : 0;
    bytes > archived_bytes ? await_end(bytes) : end_with_leftovers();
  });
}

std::optional<Leftovers> Process::leftovers_at_hand() {
  if (!live()) {
    const process::Checkpoint& last = history_->checkpoint();
    const bool is_known =
        history_->batches().empty() && (last.count() == 0 || last.has_has_private_files());
    const bool has_none = is_known && !last.has_private_files();
    return has_none ? std::optional(Leftovers{}) : std::nullopt;
  }
  Leftovers leftovers;
  if (!life_->has_kernel()) {
    if (!life_->has_leftovers()) return leftovers;
    // A parallel program's archive is in no log, if its end has yet to be saved.
    leftovers.archive = life_->unsaved_leftovers();
    if (leftovers.archive.empty()) return std::nullopt;
    leftovers.description = outside::describe_leftovers("see the archive", true);
    return leftovers;
  }
  const kernel::Kernel* kernel = life_->kernel();
  if (kernel == nullptr) return std::nullopt;
  const std::uint64_t size = kernel->weigh_leftovers();
  if (size > 0) {
    leftovers.archive.reserve(size);
    kernel->pack_leftovers(leftovers.archive, UINT64_MAX);
  }
  if (const std::string names = kernel->name_leftovers(); !names.empty())
    leftovers.description = outside::describe_leftovers(names, size > 0);
  return leftovers;
}

void Process::end_with_leftovers(std::string reason) {
  if (has_ended() || cleanup_.is_ending()) return;
  std::optional<Leftovers> known = leftovers_at_hand();
  if (known && known->archive.empty() && known->description.empty())
    return end_without_life(std::move(reason));
  std::optional<calls::Parting> parting = live() ? std::optional(life_->parting()) : std::nullopt;
  drop_life();
  cleanup_.end_unpacked(std::move(reason), std::move(parting), std::move(known));
}

void Process::end_without_life(std::string reason) {
  std::optional<calls::Parting> parting = live() ? std::optional(life_->parting()) : std::nullopt;
  drop_life();
  cleanup_.end(std::move(reason), std::move(parting));
}

void Process::end_unchanged(std::string reason) {
  calls::Parting parting = live() ? life_->parting() : history_->remains().parting();
  parting.set_manner(calls::Parting::UPGRADED);
  drop_life();
  cleanup_.end(std::move(reason), std::move(parting));
}

void Process::pause() {
  if (history_->standing().resume_after_ns() > 0) return stand(Standing::PAUSED, {});
  if (state() != Standing::RUNNING) return;
  // It is paused at a checkpoint once it has replayed its log, unless that could take for ever.
  const bool waits_for_memory = !life_ && refused_claim() != nullptr;
  if (!live() && !history_->batches().empty() && !waits_for_memory) return;
  is_pause_wanted_ = true;
  stop_at_checkpoint([this] { on_stopped(); });
}

void Process::on_stopped() {
  if (is_pause_wanted_) return stand(Standing::PAUSED, {});
  watchers_.notify();
  start_if_idle();
}

void Process::quiesce() {
  // It will catch up from its log.
  if (life_ && history_->allowance().is_blocked()) drop_life();
  stop_for_next_owner();
}

void Process::stop_for_next_owner() {
  is_quiesced_ = true;
  stop_at_checkpoint([this] {
    watchers_.notify();
    start_if_idle();
  });
}

void Process::carry_on() {
  if (std::exchange(is_quiesced_, false)) start_if_idle();
}

void Process::stop_at_checkpoint(Task done) {
  auto stop = [this, done = std::move(done)]() mutable {
    if (has_ended() || cleanup_.is_ending()) return;
    drop_life();
    done();
  };
  if (!stopping_since_) stopping_since_ = facilities_.loop.now();
  if (!live()) return stop();
  if (life_->is_held()) return;
  life_->hold();
  life_->checkpoint(lifetime_.guard(std::move(stop)));
}

void Process::resume() {
  is_pause_wanted_ = false;
  if (cleanup_.is_ending() || (state() != Standing::PAUSED && state() != Standing::PARKED)) return;
  restarts_.forgive();
  stand(Standing::RUNNING, {});
  start();
}

void Process::limit_memory(std::uint64_t bytes) {
  if (!has_ended() && history_->limit_memory(bytes) && live()) life_->follow_memory_limit();
}

void Process::retain(const outside::Retention& change) {
  if (history_->retain(change)) follow_retention();
}

void Process::follow_retention() {
  if (live()) return life_->follow_retention();
  if (is_at_rest() && !is_dormant()) cleanup_.expire();
}

void Process::stand(Standing::State state, std::string reason) {
  back_off_ = {};
  restarts_.on_new_standing();
  note_event(state == Standing::PARKED   ? "parked"
             : state == Standing::PAUSED ? "paused"
                                         : "resumed",
             reason.empty() ? "by a command" : reason);
  Standing standing;
  standing.set_state(state);
  standing.set_reason(std::move(reason));
  history_->append(std::move(standing));
}

void Process::report(std::string text) {
  if (text.starts_with(outside::refusal_prefix)) return note_event("enosys", text);
  if (reports_.size() == reports_max || std::ranges::count(reports_, text) > 0) return;
  spdlog::info("{}: {}", history_->spec().name(), text);
  note_event(text.starts_with("unsupported ") ? "enosys" : "report", text);
  reports_.push_back(std::move(text));
  watchers_.notify();
}

void Process::note_event(std::string_view kind, std::string_view text) const {
  facilities_.note_event(kind, history_->spec().name(), text);
}

bool Process::is_long_without_room() const {
  return state() == Standing::RUNNING &&
         (history_->log().room().is_long_full() ||
          (history_->allowance().is_blocked() && room_wait_.is_long(facilities_.loop.now())));
}

void Process::follow_room(Instant now) {
  cleanup_.tick(is_killed_);
  const bool waits = state() == Standing::RUNNING &&
                     (history_->allowance().is_blocked() ||
                      (live() && (life_->waits_for_room() ||
                                  (uploads_.waits_for_room() && life_->awaits_host()))));
  if ((waits || cleanup_.is_unsealed()) && history_->names_cut_chunks()) {
    history_->append(history_->standing());
  }
  room_wait_.on_tick(now, waits);
  if (room_wait_.is_long(now)) report(RoomWait::report());
}

void Process::tick(Instant now) {
  history_->allowance().tick();
  if (history_->has_retention()) follow_retention();
  memory_.follow_weight();
  if (!life_ && (state() != Standing::RUNNING || is_dormant()) && !keeps_memory())
    memory_.release();
  const bool may_sleep =
      live() &&
      memory_.follow_sleep(now, !life_->has_unsaved_work() &&
                                    checkpoint_age_.count() == history_->checkpoint().count());
  const bool is_life_active = live() ? life_->tick() : life_ != nullptr;
  follow_room(now);
  checkpoint_age_.on_tick(now, live() && life_->has_unsaved_work());
  const bool awaits_life = state() == Standing::RUNNING && !life_;
  if (is_life_active || may_sleep || awaits_life || room_wait_.is_waiting() ||
      cleanup_.is_ending() || cleanup_.is_unsealed() || history_->is_unpacked() ||
      state() == Standing::PURGED || history_->is_at(process::Upgrade::WATCHED)) {
    active_at_ = now;
  }
}

bool Process::is_idle(Instant now) const {
  return active_at_ == Instant{} || now - active_at_ >= idle_after;
}

void Process::rest() {
  is_awake_ = false;
  // No successor has come for it.
  if (!life_) memory_.release();
  if (!history_->has_retention()) return;
  if (const auto due = process::next_expiry(history_->streams(), history_->retention_in_force())) {
    const Duration now = history_->log().clock().at(facilities_.loop.now());
    const Duration delay = std::clamp<Duration>(*due - now, 1s, 24h);
    expiry_ = facilities_.loop.after(delay, [this] { wake(); });
  }
}

void Process::wake() {
  if (std::exchange(is_awake_, true)) return;
  expiry_ = {};
  on_wake_();
}

}  // namespace perdure::node
