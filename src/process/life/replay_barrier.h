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
  /// A lease runs on while its holder waits, so that waits for only a small part of the term.
  static constexpr int waits_in_a_term = 8;

  /// One life's, from the start of its restore.
  class Place {
   public:
    /// `on_release` must only schedule work. `lease_term` gives the shortest that the process may
    /// hold, or zero.
    Place(
        ReplayBarrier& barrier, Task on_release,
        std::function<Duration()> lease_term = [] { return Duration{}; });
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place() { leave(); }

    void on_restored();
    /// It has replayed its log, in so much CPU time. It may ask again.
    [[nodiscard]] bool must_wait(Duration cpu_time);
    void leave();

   private:
    friend class ReplayBarrier;
    enum class Stage : std::uint8_t { restoring, replaying, waiting, past };

    void release();

    ReplayBarrier& barrier_;
    Task on_release_;
    std::function<Duration()> lease_term_;
    io::Timer lease_deadline_{barrier_.loop_, [this] { release(); }};
    Stage stage_ = Stage::restoring;
    Instant restored_at_;
  };

  explicit ReplayBarrier(io::Loop& loop) : loop_(loop) {}

  /// Many lives are catching up, or just have. Work that nobody waits for should wait.
  [[nodiscard]] bool is_crowded() const;

 private:
  /// Those that are being restored, or replay.
  [[nodiscard]] int behind() const { return resuming_ - static_cast<int>(waiting_.size()); }
  void release_all();

  io::Loop& loop_;
  /// Those that are not past it.
  int resuming_ = 0;
  std::vector<Place*> waiting_;
  Instant first_waited_at_;
  Instant crowded_until_;
  io::Timer deadline_{loop_, [this] { release_all(); }};
};

}  // namespace perdure::process
