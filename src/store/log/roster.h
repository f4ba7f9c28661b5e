#pragma once

#include <algorithm>
#include <array>
#include <boost/container/small_vector.hpp>
#include <boost/container/static_vector.hpp>
#include <optional>
#include <span>
#include <vector>

#include "base/time.h"
#include "store/blobs/types.h"
#include "store/log/config.h"
#include "store/log/position.h"

namespace perdure::store {

/// A crash vector: the latest boot that a replica knows of each node that it deals with.
class Boots {
 public:
  /// 0 if it is not known.
  [[nodiscard]] std::uint64_t of(NodeId node) const;
  /// Past its capacity it notes no more, which can only keep a quorum from counting.
  void set(NodeId node, std::uint64_t boot);
  void copy_to(wire::Report& message) const;
  friend bool operator==(const Boots&, const Boots&) = default;

 private:
  std::size_t size_ = 0;
  std::array<std::pair<NodeId, std::uint64_t>, 2 * (members_max + spares_max)> boots_{};
};

/// What a replica says of itself. The one message serves as the answer to a boot nonce, as a
/// pre-vote, a request for votes, a vote and an acknowledgement, so none of them can be missed.
struct Report {
  NodeId node;
  /// These four are synced.
  Ballot promise;
  Position head;
  Position floor;
  bool whole = false;

  bool proven = false;
  /// Its pre-vote: it is proven, and hears from no holder of its promise.
  bool vacant = false;
  /// It is willing to own the shard.
  bool fit = false;
  /// The ballot that it stands for or leads, or 0.
  Ballot claim;
  bool leading = false;
  /// Whom the holder of `promise` has handed the shard to.
  std::optional<NodeId> heir;
  Boots boots;
  /// An owner raises `probe` to ask whether it is still followed. `echo` returns the receiver's.
  std::uint64_t probe = 0;
  std::uint64_t echo = 0;
  /// For how long it had heard from no owner when it made its promise: quiet_clock.h.
  Duration quiet{};
  /// These three are from FollowedShard::publish.
  bool stands_last = false;
  bool is_failing = false;
  Bytes note;
  /// These two are explained in spares.h. A dormant spare does not say that it is proven.
  bool is_dormant = false;
  bool needs_spares = false;
  /// It leads, and Tenure::is_late.
  bool is_late = false;
  /// Its node's ReadHealth is not sound.
  bool reads_badly = false;
  /// As in HeirQuestion. Only one that leads has it.
  struct Question {
    NodeId heir;
    std::uint64_t number = 0;
    std::uint64_t through = 0;
    bool is_offer = false;

    friend bool operator==(const Question&, const Question&) = default;
  };
  std::optional<Question> question;
  /// The number of the question of the holder of `promise` that it has answered, or 0.
  std::uint64_t answered = 0;
  Bytes answer;
  /// The opposite of Owner::takes_offers.
  bool declines_offers = false;

  /// How far a log must go before this counts for it as a vote, or as the answer to a proof.
  [[nodiscard]] Position reach() const { return std::max(head, floor); }

  static Report from(NodeId node, const wire::Report& message);
  [[nodiscard]] wire::Report to_wire() const;
  friend bool operator==(const Report&, const Report&) = default;
};

/// The latest report of each replica that is in touch, this one included, members or not.
class Roster {
 public:
  /// Says whose reports make a quorum.
  void configure(const ShardConfig& config);
  [[nodiscard]] const Nodes& voters() const { return voters_; }
  /// Whether it is in some quorum, as a voter or a spare.
  [[nodiscard]] bool has_seat(NodeId node) const { return std::ranges::count(seats_, node) > 0; }

  /// References to reports last until the next `put` or `erase`.
  const Report& put(const Report& report);
  /// Returns its report, or null if it is not in touch.
  const Report* move_head(NodeId node, Position head);
  void erase(NodeId node);
  void clear();
  /// Null if it is not in touch.
  [[nodiscard]] const Report* find(NodeId node) const;
  [[nodiscard]] std::span<const Report> reports() const {
    return {reports_.data(), reports_.size()};
  }

  /// The greatest `score` that every member of some quorum reaches, or 0.
  ///
  /// A quorum is of proven members that agree on each other's boots. If one of them has since lost
  /// its disk, its proof asked another of them, and the agreement shows that it asked only after
  /// that other had made this report. So the proof recovers whatever the quorum is counted for.
  /// During a change it holds a quorum of both sets, and the agreement spans them.
  template <typename Score>
  [[nodiscard]] std::uint64_t quorum_reaches(Score score) const {
    std::uint64_t best = 0;
    for (const Quorum& quorum : in_touch_) {
      std::uint64_t least = UINT64_MAX;
      for (const std::uint16_t place : quorum) {
        least = std::min<std::uint64_t>(least, score(reports_[place]));
        if (least <= best) break;
      }
      best = std::max(best, least);
    }
    return best;
  }

  template <typename Test>
  [[nodiscard]] bool quorum_agrees(Test test) const {
    return quorum_reaches(test) > 0;
  }
  [[nodiscard]] bool quorum_is_in_touch() const { return !in_touch_.empty(); }

  /// Whether the nodes that pass the test hold a quorum, whatever they report. Nor does safety rest
  /// on this.
  template <typename Test>
  [[nodiscard]] bool is_quorum(Test test) const {
    return std::ranges::all_of(sets_, [&](const DecidingSet& set) { return set.has_quorum(test); });
  }

  /// Whether most members of each set are in touch and pass the test. No rule of safety uses it.
  template <typename Test>
  [[nodiscard]] bool most_members(Test test) const {
    return std::ranges::all_of(sets_, [&](const DecidingSet& set) {
      return set.has_majority([&](NodeId node) { return find(node) && test(*find(node)); });
    });
  }

  /// The replica that stands for or leads `ballot`, or null.
  [[nodiscard]] const Report* claimant(Ballot ballot) const;
  /// The same, once it has won.
  [[nodiscard]] const Report* leader(Ballot ballot) const;
  /// The replica other than `self` with the best log, or null.
  [[nodiscard]] const Report* best_log(NodeId self) const;

 private:
  static constexpr std::size_t seats_max = members_max + 1 + 2 * spares_max;
  /// Its members' places in `reports_`.
  using Quorum = boost::container::static_vector<std::uint16_t, seats_max>;

  void find_quorums_in_touch();

  /// The quorums that count. They change far more seldom than they are asked.
  boost::container::small_vector<Quorum, members_max> in_touch_;
  boost::container::small_vector<Report, members_max> reports_;
  std::vector<DecidingSet> sets_;
  Nodes voters_;
  /// The voters, and then the spares of `sets_`.
  Nodes seats_;
  /// Each quorum that holds no smaller one, as a bit for each place in `seats_`.
  std::vector<unsigned> quorums_;
};

}  // namespace perdure::store
