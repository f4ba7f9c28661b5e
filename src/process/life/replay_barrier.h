#pragma once

#include <functional>
#include <vector>

#include "io/timer.h"

namespace perdure::process {

/// Puts a node's replays before its live work, while they crowd its cores.
///
/// A process that goes live computes, calls and logs, at the expense of those that have yet to
/// catch up. So each stops just short of its log's end, where its clock still stands, until the
/// others are there too. Their first calls then also share packets and commits.
class ReplayBarrier {
 public:
  /// The wait ends once no other has caught up for so long.
  static constexpr Duration lull_max = 2s;
  /// However many go on arriving.
  static constexpr Duration wait_max = 6s;
  /// So many lives that resume together are a *crowd*.
  static constexpr int crowd = 8;
  /// A lease runs on while its holder waits, so that waits for only a small part of the term.
  static constexpr int waits_in_a_term = 8;
  /// To go live would put the leases of other holders at risk. So it waits on for those, until this
  /// part of its term has passed since its restore began.
  static constexpr int resumes_in_a_term = 3;
  /// However long first calls go on waiting.
  static constexpr Duration rush_max = 10s;

  /// One life's, from the start of its restore.
  class Place {
   public:
    /// `on_release` must only schedule work. `lease_term` gives the shortest that the process may
    /// hold, or zero. It is asked at once, and again when the replay has ended.
    Place(
        ReplayBarrier& barrier, Task on_release,
        std::function<Duration()> lease_term = [] { return Duration{}; });
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place();

    void on_restored();
    /// It has replayed its log, in so much CPU time. It may ask again.
    [[nodiscard]] bool must_wait(Duration cpu_time);
    void leave();
    /// How many of its restore and its replay have yet to end.
    [[nodiscard]] int stages_left() const {
      return stage_ == Stage::restoring ? 2 : stage_ == Stage::replaying ? 1 : 0;
    }
    /// It still replays, while a crowd of its neighbours is live.
    [[nodiscard]] bool is_straggling() const;

   private:
    friend class ReplayBarrier;
    enum class Stage : std::uint8_t { restoring, replaying, waiting, past };

    void on_lease_deadline();
    void release();
    void move_to(Stage stage);

    ReplayBarrier& barrier_;
    Task on_release_;
    std::function<Duration()> lease_term_;
    io::Timer lease_deadline_{barrier_.loop_, [this] { on_lease_deadline(); }};
    bool is_holder_ = lease_term_() > Duration{};
    Stage stage_ = Stage::restoring;
    Instant began_at_ = barrier_.loop_.now();
    Instant restored_at_;
  };

  explicit ReplayBarrier(io::Loop& loop) : loop_(loop) {}

  /// Those that are being restored, or replay.
  [[nodiscard]] int behind() const { return resuming_ - static_cast<int>(waiting_.size()); }
  /// Many lives are catching up, or just have. Work that nobody waits for should wait.
  [[nodiscard]] bool is_crowded() const;

  /// A *rush* begins with a crowd, and lasts while calls of the resumed go unanswered. It so lasts
  /// until the machines that they call are back too, which also take this node's checkpoints.
  [[nodiscard]] bool is_in_a_rush() const { return loop_.now() < rush_lasts_until(); }
  /// At least.
  [[nodiscard]] Instant rush_lasts_until() const;
  /// A life that has just gone live has waited for one answer since its last tick.
  void on_slow_first_call();

 private:
  void release_all();

  io::Loop& loop_;
  /// Those that are not past it.
  int resuming_ = 0;
  int past_ = 0;
  /// Of those that are `behind`.
  int holders_behind_ = 0;
  std::vector<Place*> waiting_;
  Instant first_waited_at_;
  Instant crowded_until_;
  Instant calls_slow_until_;
  io::Timer deadline_{loop_, [this] { release_all(); }};
};

}  // namespace perdure::process
