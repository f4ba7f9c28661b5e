#pragma once

#include <array>
#include <optional>
#include <string_view>
#include <utility>

#include "io/loop.h"

namespace perdure::process {

/// What a node's checkpoints wait for, from when each is wanted until its record is appended.
class CheckpointStages {
 public:
  enum class Stage : std::uint8_t { turn, program, copy, compression, replicas };
  static constexpr std::array<std::string_view, 5> names{"turn", "program", "copy", "compression",
                                                         "replicas"};
  struct Tally {
    int waiting = 0;
    /// Of the waits that have ended.
    Duration waited{};
  };

  /// Of one checkpoint, in the order of `names`.
  using Waits = std::array<Duration, names.size()>;

  /// One process's checkpoint, which is at one stage or at none.
  class Place {
   public:
    Place(CheckpointStages& stages, const io::Loop& loop) : stages_(stages), loop_(loop) {}
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place() { move_to(std::nullopt); }

    void move_to(std::optional<Stage> stage) {
      if (stage == stage_) return;
      const Instant now = loop_.now();
      if (stage_) {
        --tally().waiting;
        tally().waited += now - since_;
        waits_[std::to_underlying(*stage_)] += now - since_;
      }
      stage_ = stage;
      since_ = now;
      if (stage_) ++tally().waiting;
    }

    [[nodiscard]] Waits finish() {
      move_to(std::nullopt);
      return std::exchange(waits_, {});
    }

   private:
    Tally& tally() { return stages_.tallies_[std::to_underlying(*stage_)]; }

    CheckpointStages& stages_;
    const io::Loop& loop_;
    std::optional<Stage> stage_;
    Instant since_;
    Waits waits_{};
  };

  /// In the order of `names`.
  [[nodiscard]] const auto& tallies() const { return tallies_; }

  /// Whether the node's log may have another line about a slow one.
  [[nodiscard]] bool may_tell(Instant now) {
    if (now < silent_until_) return false;
    silent_until_ = now + 5s;
    return true;
  }

 private:
  std::array<Tally, names.size()> tallies_;
  Instant silent_until_;
};

}  // namespace perdure::process
