#include "hosting/standby.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/back_off.h"
#include "kit/copies/gathering.h"
#include "kit/copies/lost_blocks.h"
#include "kit/copies/seeding.h"

namespace perdure::hosting {
namespace {

using volumes::CopyState;
using Remedy = Applier::Remedy;

/// The server of the node's last run may take this long to let go of the folder.
constexpr Duration busy_patience = 2s;
/// An appeal may read the whole copy, but read errors may soon pass. So the pauses double.
constexpr Duration appeal_pause_min = 1s;
constexpr Duration appeal_pause_max = 1min;
constexpr Duration look_pause_min = 100ms;
/// A failover applies so much in a few milliseconds.
constexpr std::size_t waiting_bytes_max = 2 << 20;

std::vector<LoggedVolume::Record> records_after(const LoggedVolume& logged, std::uint64_t index) {
  const auto index_of = [](const LoggedVolume::Record& record) { return record.stamp.index; };
  std::vector<LoggedVolume::Record> found;
  for (const auto* part : {&logged.arrears, &logged.records}) {
    found.insert(found.end(), std::ranges::upper_bound(*part, index, {}, index_of), part->end());
  }
  return found;
}

bool has_much_after(const LoggedVolume& logged, std::uint64_t index) {
  if (logged.size_bytes < waiting_bytes_max) return false;
  std::size_t bytes = 0;
  for (const LoggedVolume::Record& record : std::views::reverse(logged.records)) {
    if (record.stamp.index <= index) return false;
    bytes += record.size_bytes;
    if (bytes >= waiting_bytes_max) break;
  }
  return true;
}

}  // namespace

Standby::Standby(Facilities& facilities, const CommittedLog& log, VolumeId volume, Events events)
    : facilities_(facilities),
      log_(log),
      volume_(volume),
      name_(log.find(volume)->volume.replication().settings().name()),
      events_(std::move(events)),
      applier_(std::make_shared<Applier>(facilities.store, facilities.folder_of(volume), volume)) {}

CopyState Standby::state() const {
  CopyState state;
  state.set_volume(volume_.bytes());
  if (failure_) {
    state.set_phase(is_unfit() ? CopyState::FAILED : CopyState::UNKNOWN);
    state.set_trouble(failure_->message);
  } else if (is_in(Copy::Phase::whole)) {
    state.set_phase(CopyState::WHOLE);
    state.set_flushed(state_->flushed.index);
    state.set_flushed_hash(state_->flushed.hash);
    if (state_->has_put_off_records()) state.set_spooled(state_->spooled);
    state.set_trouble(state_->trouble);
    state.set_digest_at(state_->digest.index);
    if (state_->digest.index > 0) state.set_digest(fmt::format("{:016x}", state_->digest.hash));
  } else if (state_) {
    state.set_phase(CopyState::SEEDING);
    state.set_flushed(state_->spooled);
    state.set_trouble(state_->trouble + (fetch_trouble_.empty() ? "" : "; " + fetch_trouble_));
    state.set_awaited_mark(awaited_mark_);
  }
  return state;
}

bool Standby::is_unfit() const {
  if (!failure_) return state_ && !is_in(Copy::Phase::whole);
  return failure_->code != EBUSY || facilities_.loop.now() >= failing_since_ + busy_patience;
}

bool Standby::is_ahead_of(Stamp last) const {
  return is_in(Copy::Phase::whole) && state_->applied.index > last.index;
}

void Standby::on_summary(const volumes::Record& summary) {
  const LoggedVolume* logged = log_.find(volume_);
  if (logged == nullptr) return;
  is_flush_due_ |= state_ && !is_in(Copy::Phase::whole);
  if (awaited_mark_ == 0 || std::ranges::count(summary.marks(), awaited_mark_) == 0) return;
  awaited_mark_ = 0;
  mark_ = logged->last().index;
}

bool Standby::is_behind_summary() const {
  return is_in(Copy::Phase::whole) && state_->spooled < log_.summarized(volume_);
}

bool Standby::must_apply_spool() const {
  return state_ && state_->has_put_off_records() &&
         (spool_bytes_max_ == 0 || facilities_.loop.now() >= quiet_at_);
}

bool Standby::has_work(const LoggedVolume& logged) const {
  if (!state_) return true;
  // A trickle of records waits for the next flush, and shares its trip to the worker.
  const bool may_wait = is_in(Copy::Phase::whole) && !has_much_after(logged, state_->applied.index);
  return (state_->applied.index < logged.last().index && !may_wait) ||
         (required_ != logged.trimmed && state_->applied.index <= logged.trimmed.index &&
          state_->applied != logged.trimmed) ||
         is_condemned() || remedy_ != Remedy::none || is_flush_due_ || is_behind_summary() ||
         must_apply_spool() || is_wanted_;
}

void Standby::appeal_if_alone() {
  if (!fetch_ || is_mending_ || !state_ || !state_->may_appeal ||
      facilities_.loop.now() < next_appeal_ || !events_.sources().empty()) {
    return;
  }
  state_->gap_after ? gather_and_appeal(*state_->gap_after) : appeal();
}

void Standby::gather_and_appeal(std::uint64_t after) {
  is_mending_ = true;
  fetch_ = kit::copies::gather(facilities_.loop, facilities_.network,
                               {.volume = volume_,
                                .after = after,
                                .peers = events_.peers().addresses,
                                .on_done = [this](kit::copies::SpooledRecords records) {
                                  others_records_ =
                                      std::make_shared<decltype(records)>(std::move(records));
                                  appeal();
                                  events_.on_change();
                                }});
}

void Standby::search_for_losses() {
  const auto on_shortened = [this](std::string summary) {
    const bool is_over = summary.empty();
    if (is_in(Copy::Phase::whole)) state_->trouble = std::move(summary);
    events_.on_change();
    if (is_over) loss_search_ = {};
  };
  const auto on_found = [this] {
    reopens_losses_ = true;
    events_.on_change();
    loss_search_ = {};
  };
  loss_search_ = kit::copies::search_for_losses(facilities_.loop, facilities_.network,
                                                {.folder = facilities_.folder_of(volume_),
                                                 .volume = volume_,
                                                 .peers = events_.peers,
                                                 .on_shortened = on_shortened,
                                                 .on_found = on_found});
}

void Standby::appeal() {
  fetch_ = {};
  fetch_trouble_.clear();
  remedy_ = Remedy::appeal;
  appeal_pause_ = std::clamp(2 * appeal_pause_, appeal_pause_min, appeal_pause_max);
  next_appeal_ = facilities_.loop.now() + appeal_pause_;
}

void Standby::advance() {
  appeal_if_alone();
  const LoggedVolume* logged = log_.find(volume_);
  if (is_busy_ || is_lent_ || retry_.is_set() || logged == nullptr || !has_work(*logged)) return;
  is_busy_ = true;
  is_closed_ = false;
  // A server may soon wait for the copy, and an errand that has begun cannot be promoted.
  const bool is_long = !state_ || state_->has_put_off_records();
  if (is_expected_ || is_wanted_ || (is_long && spool_bytes_max_ == 0)) {
    return promote(take_errand(*logged));
  }
  auto queued = std::make_shared<Queued>();
  queued->errand = take_errand(*logged);
  queued_ = queued;
  using Answer = std::optional<Result<Applier::Outcome>>;
  facilities_.applier->compute(
      [applier = applier_, queued = std::move(queued)]() -> Answer {
        if (queued->is_taken.exchange(true)) return std::nullopt;
        return applier->run(queued->errand);
      },
      // Without an outcome, this Standby may have gone.
      [this](Answer outcome) {
        if (outcome) on_done(std::move(*outcome));
      });
}

void Standby::promote(Applier::Errand errand) {
  facilities_.promoter->compute(
      [applier = applier_, errand = std::move(errand),
       expedite = facilities_.launcher->expediter()] {
        expedite();
        return applier->run(errand);
      },
      [this](Result<Applier::Outcome> outcome) { on_done(std::move(outcome)); });
}

void Standby::on_done(Result<Applier::Outcome> outcome) {
  is_busy_ = false;
  outcome ? on_outcome(std::move(*outcome)) : on_failure(outcome.error());
  events_.on_change();
}

Applier::Errand Standby::take_errand(const LoggedVolume& logged) {
  auto records = records_after(logged, state_ ? state_->applied.index : 0);
  required_ = logged.trimmed;
  // It must not count as whole meanwhile.
  if (is_condemned()) state_.reset();
  const bool must_flush = std::exchange(is_flush_due_, false) || must_apply_spool() ||
                          (failure_ && failure_->code == ENOSPC);
  const bool may_spool = !must_flush && !is_wanted_ && !is_failing();
  // A copy that opens after a restart finds the records of several summaries, if it is busy.
  const auto& summaries = log_.summaries();
  const bool is_steady = state_
                             ? is_behind_summary() && facilities_.loop.now() < quiet_at_
                             : summaries.size() > 1 && summaries.front().last.contains(volume_) &&
                                   summaries.front().last.at(volume_) < log_.summarized(volume_);
  if (is_behind_summary()) expect_summary();
  return {.condemnation = std::exchange(condemnation_, {}),
          .reopens_losses = std::exchange(reopens_losses_, false),
          .trimmed = logged.forgotten(),
          .records = std::move(records),
          .spool_bytes_max = may_spool ? spool_bytes_max_ : 0,
          .may_begin_spool = is_steady,
          .remedy = std::exchange(remedy_, Remedy::none),
          .others_records = std::exchange(others_records_, nullptr),
          .mark = std::exchange(mark_, std::nullopt),
          .flushes = must_flush || is_behind_summary(),
          .prepares = std::exchange(is_expected_, false),
          .closes = std::exchange(is_wanted_, false)};
}

void Standby::expect_summary() {
  quiet_at_ = facilities_.loop.now() + 2 * facilities_.limits.summary_period;
}

void Standby::on_outcome(Applier::Outcome outcome) {
  const Copy::Phase phase = outcome.state.phase;
  if (!state_ && outcome.state.has_put_off_records()) expect_summary();
  outcome.state.has_put_off_records() ? quiet_.set(quiet_at_) : quiet_.cancel();
  if (!is_in(phase)) {
    awaited_mark_ = phase == Copy::Phase::replaying ? facilities_.loop.random() | 1 : 0;
    mark_.reset();
    is_flush_due_ |= phase != Copy::Phase::whole;
    if (phase == Copy::Phase::needs_fetch) {
      spdlog::info("seeding the copy of {}: {}", name_, outcome.state.trouble);
    } else if (phase == Copy::Phase::whole && (state_ || failure_)) {
      spdlog::info("the copy of {} is whole", name_);
    }
  }
  if (phase == Copy::Phase::whole) {
    fetches_ = 0;
    next_appeal_.reset();
    appeal_pause_ = {};
    unmended_.clear();
  }
  if (phase == Copy::Phase::whole && outcome.state.flushed.index >= failed_before_) {
    failed_before_.reset();
  }
  failure_.reset();
  is_flush_due_ |= outcome.state.wants_flush;
  state_ = std::move(outcome.state);
  is_closed_ = outcome.is_closed;
  if (phase != Copy::Phase::whole || state_->trouble.empty()) {
    loss_search_ = {};
  } else if (!loss_search_) {
    search_for_losses();
  }
  if (phase == Copy::Phase::needs_fetch && !fetch_ && remedy_ == Remedy::none) {
    seek_remedy(outcome);
  }
  if (!outcome.job) return;
  facilities_.inspector->run(std::move(outcome.job), lifetime_.guard([this] {
    is_flush_due_ = true;
    events_.on_change();
  }));
}

void Standby::on_failure(const Error& error) {
  const Instant now = facilities_.loop.now();
  if (!failure_) failing_since_ = now;
  if (!failure_ || failure_->code != error.code) {
    spdlog::warn("the copy of {} falls behind: {}", name_, error.message);
  }
  failure_ = error;
  if (is_unfit() && error.code != ENOSPC) failed_before_ = log_.summarized(volume_);
  state_.reset();
  fetch_ = {};
  retry_.set_after(back_off(now - failing_since_, 20ms, 2s));
}

void Standby::fetch(std::uint64_t index_min) {
  const auto on_trouble = [this](const Error& trouble) {
    fetch_trouble_ = trouble.message;
    events_.on_change();
  };
  // Only the newcomer finds out that a source is rotten, so each fetch begins with another.
  const auto sources = [this, turn = fetches_++] {
    std::vector<io::Address> all = events_.sources();
    if (!all.empty()) std::ranges::rotate(all, all.begin() + (turn % std::ssize(all)));
    return all;
  };
  fetch_ = kit::copies::fetch(facilities_.loop, facilities_.network,
                              {.folder = facilities_.folder_of(volume_),
                               .volume = volume_,
                               .index_min = index_min,
                               .checks_source_first = state_.value().may_appeal,
                               .sources = sources,
                               .on_trouble = on_trouble,
                               .on_done = [this] {
                                 remedy_ = Remedy::fetched;
                                 fetch_trouble_.clear();
                                 events_.on_change();
                                 fetch_ = {};
                               }});
}

void Standby::seek_remedy(Applier::Outcome& outcome) {
  is_mending_ = !outcome.flaws.empty();
  if (is_mending_) return mend(std::move(outcome.flaws));
  state_.value().may_mend && !next_appeal_ ? appeal() : fetch(outcome.fetch_index_min);
}

void Standby::mend(std::vector<kit::copies::Flaw> flaws) {
  const auto on_done = [this](Result<std::vector<kit::copies::Flaw>> left) {
    // A flaw that stays is in the whole copies too. If none does, those blocks change too fast for
    // a mending, and the next errand's outcome begins a fetch.
    const auto stays = [&](const auto& flaw) {
      return std::ranges::binary_search(unmended_, flaw);
    };
    if (left && (left->empty() || unmended_.empty() || std::ranges::any_of(*left, stays))) {
      remedy_ = Remedy::mended;
    }
    unmended_.clear();
    if (remedy_ == Remedy::mended) unmended_ = *std::move(left);
    is_flush_due_ = true;
    events_.on_change();
    fetch_ = {};
  };
  fetch_ = kit::copies::mend(facilities_.loop, facilities_.network,
                             {.folder = facilities_.folder_of(volume_),
                              .volume = volume_,
                              .flaws = std::move(flaws),
                              .peers = events_.peers,
                              .on_done = on_done});
}

Hold Standby::lend(Stamp last) {
  // After a restart, its first errand is in line with those of all the node's copies.
  if (const auto queued = queued_.lock(); queued && !queued->is_taken.exchange(true)) {
    promote(std::move(queued->errand));
  }
  const LoggedVolume* logged = log_.find(volume_);
  if (is_lent_ || is_busy_ || logged == nullptr || logged->last() != last) return {};
  if (!is_closed_ || !state_ || state_->applied != last || is_condemned()) {
    is_wanted_ = !state_ || (is_in(Copy::Phase::whole) && !is_ahead_of(last));
    advance();
    return {};
  }
  is_lent_ = true;
  return Hold(lifetime_.guard([this] {
    is_lent_ = false;
    // The server may have gone further, or have found damage.
    state_->applied = {};
    events_.on_change();
  }));
}

void Standby::on_flushed(std::uint64_t index) {
  state_.value().flushed = {.index = index};
  state_->spooled = index;
  failed_before_.reset();
}

void Standby::look_for_digest(std::uint64_t index) {
  if (!is_lent_ || is_busy_ || state_.value().digest.index >= index) return;
  const bool is_first_look = std::exchange(sought_digest_, index) != index;
  if (!is_first_look && next_look_.is_set()) return;
  look_pause_ = is_first_look ? look_pause_min : 2 * look_pause_;
  next_look_.set_after(look_pause_);
  is_busy_ = true;
  facilities_.applier->compute(
      [folder = facilities_.folder_of(volume_)] { return Copy::inspect(folder); },
      [this](const Result<Copy::State>& found) {
        is_busy_ = false;
        if (found) state_.value().digest = found->digest;
        events_.on_change();
      });
}

bool Standby::let_go() {
  fetch_ = {};
  loss_search_ = {};
  if (is_busy_ || is_lent_) return false;
  if (is_closed_) return true;
  is_busy_ = true;
  facilities_.applier->run([applier = applier_] { applier->close(); },
                           [this] {
                             is_busy_ = false;
                             is_closed_ = true;
                             state_.reset();
                             events_.on_change();
                           });
  return false;
}

void Standby::finish() {
  fetch_ = {};
  loss_search_ = {};
  const LoggedVolume* logged = log_.find(volume_);
  if (logged == nullptr || (is_in(Copy::Phase::whole) && state_->flushed == logged->last())) return;
  const auto outcome = applier_->run(
      {.trimmed = logged->forgotten(), .records = records_after(*logged, 0), .closes = true});
  if (!outcome) spdlog::warn("the copy of {} is left behind: {}", name_, outcome.error().message);
}

}  // namespace perdure::hosting
