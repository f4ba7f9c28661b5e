#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>

#include "hosting/applier.h"
#include "hosting/facilities.h"
#include "io/timer.h"
#include "kit/copies/mending.h"

namespace perdure::hosting {

/// Keeps this node's copy of one volume up with the committed log, seeds it when it must, and lends
/// it to a server. models/copies.pml has the rules.
class Standby {
 public:
  struct Events {
    /// Its state may have changed, or it needs an `advance`.
    std::function<void()> on_change;
    /// As in kit::copies::Fetch.
    std::function<std::vector<io::Address>()> sources;
    std::function<kit::copies::Peers()> peers;
  };

  Standby(Facilities& facilities, const CommittedLog& log, VolumeId volume, Events events);

  [[nodiscard]] volumes::CopyState state() const;
  /// It is known to be unable to serve.
  [[nodiscard]] bool is_unfit() const;
  /// It has failed, not for want of room, and has yet to get past that point.
  [[nodiscard]] bool has_just_failed() const { return failure_.has_value(); }
  [[nodiscard]] bool is_failing() const { return failed_before_.has_value(); }
  [[nodiscard]] bool has_flushed(std::uint64_t index) const {
    return is_in(Copy::Phase::whole) && state_->flushed.index >= index;
  }
  /// It has records that the log has not, so the log has lost them.
  [[nodiscard]] bool is_ahead_of(Stamp last) const;

  /// Begins whatever work is due, unless some is under way.
  void advance();
  /// The same, and then the copy is flushed. If a server `is_expected`, that is done ahead of
  /// programs.
  void flush(bool is_expected) {
    is_expected_ |= is_expected;
    is_flush_due_ = true;
    advance();
  }
  /// At a summary, a copy that was also behind the last one may put its records off, in a spool of
  /// up to this size. With 0, it is to apply what it has there.
  void allow_spool(std::size_t bytes_max) { spool_bytes_max_ = bytes_max; }
  void on_summary(const volumes::Record& summary);
  /// It is to be seeded again. A server that has it must be ended first.
  void condemn(std::string why) { condemnation_ = std::move(why); }
  [[nodiscard]] bool is_condemned() const { return !condemnation_.empty() || reopens_losses_; }

  /// Gives a server the folder while the Hold lasts, if it is whole, closed and at `last`.
  /// Otherwise it gives an empty one, and works towards that.
  Hold lend(Stamp last);
  /// That server has flushed so far.
  void on_flushed(std::uint64_t index);
  /// Finds the digest that the server has taken, if it is the one for that record.
  void look_for_digest(std::uint64_t index);

  /// Closes the copy, and returns whether nothing is at work in its folder any more.
  [[nodiscard]] bool let_go();
  /// Applies and flushes the rest on the calling thread, once workers and servers have ended.
  void finish();

 private:
  /// Whoever takes it first runs it: the worker, or the loop, which gives it to another.
  struct Queued {
    Applier::Errand errand;
    std::atomic<bool> is_taken = false;
  };

  /// A trim may be waiting for its flush.
  [[nodiscard]] bool is_behind_summary() const;
  [[nodiscard]] bool must_apply_spool() const;
  [[nodiscard]] bool has_work(const LoggedVolume& logged) const;
  [[nodiscard]] Applier::Errand take_errand(const LoggedVolume& logged);
  /// Runs it ahead of the other copies' errands, and of programs.
  void promote(Applier::Errand errand);
  void on_done(Result<Applier::Outcome> outcome);
  void expect_summary();
  void on_outcome(Applier::Outcome outcome);
  void on_failure(const Error& error);
  void fetch(std::uint64_t index_min);
  void mend(std::vector<kit::copies::Flaw> flaws);
  /// A verdict of damage must not cost the last copy, so one that has no source is checked again.
  void appeal_if_alone();
  void appeal();
  /// An appeal, once the other members have sent the records of their spools after that one.
  void gather_and_appeal(std::uint64_t after);
  void search_for_losses();
  /// A fetch comes last, since it may overwrite the only sound version of a block.
  void seek_remedy(Applier::Outcome& outcome);
  [[nodiscard]] bool is_in(Copy::Phase phase) const { return state_ && state_->phase == phase; }

  Facilities& facilities_;
  const CommittedLog& log_;
  VolumeId volume_;
  /// For messages.
  std::string name_;
  Events events_;
  /// It is a worker's while `is_busy_`.
  std::shared_ptr<Applier> applier_;
  bool is_busy_ = false;
  std::weak_ptr<Queued> queued_;
  bool is_closed_ = true;
  bool is_lent_ = false;
  /// As of the last errand. Empty before the first, and after a failure.
  std::optional<Copy::State> state_;
  /// What that errand was told of the trim.
  Stamp required_;

  /// These are for the next errand.
  std::string condemnation_;
  bool reopens_losses_ = false;
  std::shared_ptr<const kit::copies::SpooledRecords> others_records_;
  Applier::Remedy remedy_ = Applier::Remedy::none;
  std::optional<std::uint64_t> mark_;
  bool is_flush_due_ = false;
  bool is_expected_ = false;
  bool is_wanted_ = false;

  std::size_t spool_bytes_max_ = 0;
  /// If no summary has brought it records by then, its volume has gone quiet.
  Instant quiet_at_;
  /// Set for that time, while it has put off records.
  io::Timer quiet_{facilities_.loop, [this] { events_.on_change(); }};

  /// While it is whole, and lists blocks as lost.
  Hold loss_search_;
  /// Or a mending or a gathering, which `is_mending_` stands for too.
  Hold fetch_;
  bool is_mending_ = false;
  /// These are empty until the first try since it was last whole.
  std::optional<Instant> next_appeal_;
  Duration appeal_pause_{};
  std::vector<kit::copies::Flaw> unmended_;
  std::string fetch_trouble_;
  /// Since it was last whole.
  int fetches_ = 0;
  /// As in CopyState.
  std::uint64_t awaited_mark_ = 0;
  /// Of the last errand, and when the failures began.
  std::optional<Error> failure_;
  Instant failing_since_;
  /// How far it should have flushed at that failure.
  std::optional<std::uint64_t> failed_before_;
  io::Timer retry_{facilities_.loop, [this] { events_.on_change(); }};
  /// The pauses double, since the server may never take that digest.
  std::uint64_t sought_digest_ = 0;
  Duration look_pause_{};
  io::Timer next_look_{facilities_.loop, [this] { events_.on_change(); }};
  Lifetime lifetime_;
};

}  // namespace perdure::hosting
