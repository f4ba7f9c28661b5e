#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>

#include "base/time.h"
#include "store/log/answer_times.h"
#include "store/log/roster.h"

namespace perdure::store {

struct ReplicaContext;

/// How long a node's commits, and each member's part in them, have lately taken.
class CommitTime {
 public:
  void note(Duration taken);
  [[nodiscard]] Duration usual() const { return mean_; }
  /// A commit that has taken this long is late.
  [[nodiscard]] Duration limit() const;

  AnswerTimes answers;

 private:
  Duration mean_ = 1ms;
};

/// Decides which followers an owner waits for. It has no part in safety.
///
/// While the owner and its *partners*, who are just enough for a quorum, are prompt, the others get
/// the log only every `feed_ticks`, with no sync of its own. When one is late in any of the
/// node's shards, all are waited for. One that stays slow gives its place to another member.
class Partners {
 public:
  /// It begins by waiting for all.
  Partners(Ballot ballot, CommitTime& commit_time) : ballot_(ballot), commit_time_(commit_time) {}

  /// Picks those that serve most of this node's shards, which then share a packet and a sync.
  void choose(Nodes voters, const ReplicaContext& context);
  void wait_for_all() { voters_.clear(); }
  /// The entries through `index` are to leave now.
  void launch(std::uint64_t index);
  void step(const Roster& roster, std::uint64_t committed, Instant now);

  [[nodiscard]] Ballot ballot() const { return ballot_; }
  [[nodiscard]] std::uint64_t launched() const { return launched_; }
  [[nodiscard]] std::uint64_t awaited_from(NodeId node) const;
  /// When it needs a `step`, if the commit has not come by then.
  [[nodiscard]] std::optional<Instant> deadline() const;

 private:
  /// The entries through `index`, which left together.
  struct Flight {
    std::uint64_t index;
    Instant began;
    bool is_committed = false;
  };

  struct Voter {
    NodeId node;
    /// It is the owner, or a partner.
    bool is_relied_on = false;
    /// As of the last step, it was waited for through this entry.
    std::uint64_t awaited = 0;
    /// The entry whose sync there is being timed, or 0.
    std::uint64_t timed = 0;
    Instant timed_since;
    /// That is told only once, since it may lag in this shard alone, as for lack of a blob.
    bool is_overdue = false;
  };

  [[nodiscard]] bool is_prompt(const Report* report) const;
  [[nodiscard]] bool has_synced(const Report* report, std::uint64_t index) const;
  void time_answer(Voter& voter, const Report* report, Instant now);

  Ballot ballot_;
  CommitTime& commit_time_;
  /// The entries through `launched_` have left. All members were waited for through
  /// `launched_to_all_`, and a prompt one has synced through `due_`.
  std::uint64_t launched_ = 0;
  std::uint64_t launched_to_all_ = 0;
  std::uint64_t due_ = 0;
  /// With none, all are waited for.
  boost::container::static_vector<Voter, members_max> voters_;
  /// Those after `due_`. When it is full, the last is timed together with the next.
  boost::container::static_vector<Flight, 8> flights_;
};

}  // namespace perdure::store
