#pragma once

#include <functional>

#include "hosting/facilities.h"
#include "io/timer.h"
#include "volumes/volume_log.h"

namespace perdure::hosting {

/// The owner's side of a volume shard's planned moves, during one ballot. Its servers run until it
/// resigns, and yet the heir's need not wait for their leases. models/failover.pml has the rules.
///
/// 1. The heir opens its copies, and applies its spools.
/// 2. The servers get no more leases, so a quorum confirms each of their reads.
/// 3. Once the last lease has ended, the owner logs a **rest**, and the heir flushes up to that.
class HandOver {
 public:
  /// `accepts_heir` is asked after each of its answers.
  HandOver(Facilities& facilities, ShardId shard, Ballot ballot, volumes::VolumeLog& log,
           std::function<bool()> accepts_heir)
      : facilities_(facilities),
        shard_(shard),
        ballot_(ballot),
        log_(log),
        accepts_heir_(std::move(accepts_heir)) {}

  [[nodiscard]] bool has_begun() const { return stage_ != Stage::none; }
  [[nodiscard]] bool awaits_first_answer() const { return stage_ == Stage::heir_opens; }
  /// As store::Owner::delays_hand_over.
  [[nodiscard]] bool may_be_given_up() const { return has_begun() && stage_ != Stage::over; }
  /// Whether a confirmation that is sent now may give its server a lease.
  [[nodiscard]] bool allows_leases() const;
  /// Some server, of this owner or an earlier one, may answer reads by itself until then.
  void note_lease(Instant end) { leases_end_ = std::max(leases_end_, end); }

  /// These two are as store::Owner::on_hand_over and on_hand_over_given_up.
  void begin(Task done);
  void on_given_up();

 private:
  enum class Stage : std::uint8_t { none, heir_opens, leases_end, heir_flushes, over };

  /// Unless the heir turns out to be unfit.
  void after_answer(void (HandOver::*next)());
  void end_leases();
  void rest();
  void finish();
  void on_timeout();

  Facilities& facilities_;
  ShardId shard_;
  Ballot ballot_;
  volumes::VolumeLog& log_;
  std::function<bool()> accepts_heir_;
  Stage stage_ = Stage::none;
  Task done_;
  Instant leases_end_;
  /// The record that has ended the last rest.
  store::LogIndex resumed_at_;
  /// It doubles each time that it runs out, so a site whose disks are all slow can still drain.
  Duration patience_ = 10s;
  io::Timer timeout_{facilities_.loop, [this] { on_timeout(); }};
  io::Timer lease_wait_{facilities_.loop, [this] { rest(); }};
};

}  // namespace perdure::hosting
