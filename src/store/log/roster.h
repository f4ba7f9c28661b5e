#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <optional>

#include "store/log/position.h"

namespace perdure::store {

inline constexpr std::size_t members_max = 4;

/// A member's place in its shard's list.
using Rank = std::size_t;

constexpr std::size_t quorum_of(std::size_t members) { return members / 2 + 1; }

/// What a replica says of itself. The one message serves as the answer to a boot nonce, as a
/// pre-vote, a request for votes, a vote and an acknowledgement, so none of them can be missed.
struct Report {
  /// These three are synced.
  Ballot promise;
  Position head;
  bool whole = false;

  bool proven = false;
  /// Its pre-vote: it is proven, and hears from no holder of its promise.
  bool vacant = false;
  /// It is willing to own the shard.
  bool fit = false;
  /// The ballot that it stands for or leads, or 0.
  Ballot claim;
  bool leading = false;
  /// Its crash vector: the latest boot that it knows of each member.
  std::array<std::uint64_t, members_max> boots{};
  /// An owner raises `probe` to ask whether it is still followed. `echo` returns the receiver's.
  std::uint64_t probe = 0;
  std::uint64_t echo = 0;

  static Report from(const wire::Report& message);
  [[nodiscard]] wire::Report to_wire(ShardId shard) const;
  friend bool operator==(const Report&, const Report&) = default;
};

/// The latest report of each member that is in touch, this one included.
class Roster {
 public:
  explicit Roster(std::size_t size) : size_(size) {}

  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] std::optional<Report>& operator[](Rank rank) { return reports_.at(rank); }
  [[nodiscard]] const std::optional<Report>& operator[](Rank rank) const {
    return reports_.at(rank);
  }

  /// The greatest `score` that every member of some quorum reaches, or 0.
  ///
  /// A quorum is of proven members that agree on each other's boots. If one of them has since lost
  /// its disk, its proof asked another of them, and the agreement shows that it asked only after
  /// that other had made this report. So the proof recovers whatever the quorum is counted for.
  template <typename Score>
  [[nodiscard]] std::uint64_t quorum_reaches(Score score) const {
    std::uint64_t best = 0;
    for (unsigned set = 1; set < 1U << size_; ++set) {
      if (!is_quorum(set)) continue;
      std::uint64_t least = UINT64_MAX;
      for (Rank rank = 0; rank < size_; ++rank) {
        if (includes(set, rank)) least = std::min<std::uint64_t>(least, score(*reports_[rank]));
      }
      best = std::max(best, least);
    }
    return best;
  }

  template <typename Test>
  [[nodiscard]] bool quorum_agrees(Test test) const {
    return quorum_reaches(test) > 0;
  }

  /// The member that stands for or leads `ballot`.
  [[nodiscard]] std::optional<Rank> claimant(Ballot ballot) const;
  /// The member other than `self` with the best log.
  [[nodiscard]] std::optional<Rank> best_log(Rank self) const;

 private:
  static bool includes(unsigned set, Rank rank) { return (set >> rank & 1U) != 0; }
  [[nodiscard]] bool is_quorum(unsigned set) const;

  std::size_t size_;
  std::array<std::optional<Report>, members_max> reports_;
};

}  // namespace perdure::store
