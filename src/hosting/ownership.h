#pragma once

#include <map>
#include <vector>

#include "hosting/copy_sizes.h"
#include "hosting/supervisor.h"

namespace perdure::hosting {

/// The replicated volumes of a shard, for one ballot in which this node owns it.
class Ownership {
 public:
  /// `on_change` asks for a `tend`.
  Ownership(Facilities& facilities, ShardCopies& copies, Ballot ballot, volumes::VolumeLog& log,
            std::function<void()> on_change);

  /// These three are as in store::Follower.
  [[nodiscard]] bool is_complete(NodeId node) const;
  [[nodiscard]] bool may_inherit(NodeId node) const;
  [[nodiscard]] std::optional<std::uint64_t> copy_bytes() {
    return sizes_.estimate(trimmer_.all_appended_bytes());
  }
  void list(volumes::Listing& listing) const;
  /// By name, of the servers that have one.
  [[nodiscard]] std::map<std::string, Outlook> outlooks() const;
  /// Null unless a server that it has started has that ticket.
  [[nodiscard]] Supervisor* expecting(std::uint64_t ticket);

  void serve(const volumes::Request& request, volumes::VolumeLog::Respond respond);
  void on_committed();
  /// These three are as in store::Owner.
  void on_hand_over(Task done);
  [[nodiscard]] bool delays_hand_over() const { return hand_over_.may_be_given_up(); }
  void on_hand_over_given_up();
  /// Returns whether it needs another call soon, even if nothing happens.
  [[nodiscard]] bool tend();

 private:
  void configure(const volumes::Request& request);
  void supervise();
  [[nodiscard]] bool accepts_heir() const;
  [[nodiscard]] volumes::Reply describe(const std::string& volume) const;
  /// Calls `then` once every server that is not to run has ended.
  void after_endings(Task then);
  [[nodiscard]] bool lacks_own_copy(VolumeId volume) const;
  void finish_conversions();
  /// Gives the shard to a member that can serve more of it. Returns whether it is still looking.
  [[nodiscard]] bool hand_on();
  /// A server pauses for each flush, and starts only after one. So if this node's disk cannot make
  /// those, the shard goes to a member whose disk can. Returns whether a flush is overdue.
  [[nodiscard]] bool hand_on_if_stalled();
  /// That node's disk lacks inodes, and a quorum's do not.
  [[nodiscard]] bool alone_lacks_inodes(NodeId node) const;
  [[nodiscard]] bool hand_on_for_inodes();
  /// After an election, this node may be too slow to start its servers. Another member then makes
  /// its copies ready too, and takes the shard if it finishes first.
  void race();
  void end_race_if_won();
  [[nodiscard]] bool is_starting() const;

  Facilities& facilities_;
  ShardCopies& copies_;
  Ballot ballot_;
  volumes::VolumeLog& log_;
  Trimmer trimmer_{facilities_, copies_, log_};
  CopySizes sizes_{facilities_, copies_.log()};
  HandOver hand_over_{facilities_, copies_.shard().id(), ballot_, log_,
                      [this] { return accepts_heir(); }};
  Supervisor::Shared shared_;
  std::map<VolumeId, Supervisor> supervisors_;
  struct Lag {
    std::uint64_t flushed = 0;
    /// It is put later by the time for which the server waits for its shard.
    Instant since;
    Instant seen_at;
  };
  /// The volumes whose copy here owes a flush that another member has made.
  std::map<VolumeId, Lag> lags_;
  std::vector<Task> awaiting_endings_;
  /// The members that have been asked to race. The last still does, while it is the heir.
  std::vector<NodeId> rivals_;
  /// It is set until the servers have started.
  io::Timer race_{facilities_.loop, [this] { race(); }};
};

}  // namespace perdure::hosting
