#pragma once

#include <functional>
#include <list>
#include <map>
#include <string>

#include "io/loop.h"
#include "store/store.h"
#include "volumes/volumes.pb.h"

namespace perdure::volumes {

/// It has only its version.
[[nodiscard]] Record empty_record();

[[nodiscard]] Result<Record> parse_record(store::LogIndex index, std::string_view payload);

/// What a volume shard's log says, as far as it has been read.
struct Contents {
  void read(store::LogIndex index, std::string_view payload);

  std::map<std::string, Volume> volumes;
  /// The last Record.rested_ballot.
  Ballot rested;
  /// The shard's, as in ShardStatus.
  std::uint64_t era = 0;
  /// A record that cannot be read. Nothing may then be judged by the rest.
  Result<> soundness;
};

/// One ballot of a volume shard. It logs its volumes' positions, and decides which incarnation of
/// each may serve. models/pinned_volume.pml has the rules.
class VolumeLog {
 public:
  using Respond = std::move_only_function<void(Reply)>;

  /// No earlier owner confirmed a lease that was asked for after `unopposed_since`.
  VolumeLog(io::Loop& loop, store::Store& store, ShardId shard, Instant unopposed_since,
            Contents contents);

  /// A START, ADVANCE, RETIRE or PROBE. `respond` is dropped if the shard is lost first.
  void serve(const Request& request, Respond respond);
  void on_committed(store::LogIndex through);

  // The rest is for the Host, and goes by what has been appended.

  /// Those that are not retired.
  [[nodiscard]] std::vector<const Volume*> replicated() const;
  /// Null if the log has never had it. Otherwise it lasts, and is kept up to date.
  [[nodiscard]] const Volume* find(const std::string& volume) const;
  [[nodiscard]] store::LogIndex committed() const { return committed_; }
  /// As in Contents.
  [[nodiscard]] Ballot rested() const { return rested_; }

  /// Carries out a CREATE, or gives its refusal.
  [[nodiscard]] std::optional<Reply> create(const Request& request, std::uint64_t era);
  /// As in Request::REVERT. Gives whether it has.
  [[nodiscard]] bool revert(const std::string& id);
  void change(const std::string& volume, Replication replication);
  /// Appends that Record.rested_ballot.
  store::LogIndex set_rested(Ballot ballot);
  /// The caller hurries it.
  store::LogIndex append(ServerRecord record);
  /// Adds every volume to `record`. While one is replicated, the trim is left to the Host.
  store::LogIndex summarize(Record record);
  /// Calls `then` once all that has been appended is committed, and a quorum has confirmed the
  /// owner.
  void settle(Task then);

  /// The volume's server has just asked for a lease.
  void note_question(const std::string& volume);
  /// When the leases end that it had while it was pinned.
  [[nodiscard]] Instant pinned_leases_end(const std::string& volume) const;

 private:
  struct State {
    /// As appended, which may be ahead of what is committed.
    Volume volume;
    /// Of the record that last changed it.
    store::LogIndex index;
    /// When the leases of its present incarnation end, and those of all earlier ones.
    Instant leased_until;
    Instant earlier_leased_until;
    /// When a pinned server last logged a commit, or when this owner began if that is later.
    Instant advanced_at;
  };

  [[nodiscard]] State& state_of(const std::string& volume);
  void log_position(const Request& request, Respond respond);
  void retire(State& state, Respond respond);
  [[nodiscard]] Reply answer_probe(const std::string& volume) const;
  void append(State& state);
  store::LogIndex append(const Record& record);
  /// Why the volume takes no position, or cannot be converted.
  [[nodiscard]] static Reply refusal_by(const Volume& volume);
  /// A refusal, if the log lacks a position that it once confirmed, and no operator has accepted
  /// that. After an accepted loss it is one for a copy, which the log can no longer judge.
  [[nodiscard]] std::optional<Reply> refusal_by_gap(const Request& request,
                                                    const Volume& volume) const;
  /// Once that record is committed, and no sooner than `at`.
  void respond_after(store::LogIndex index, Instant at, Reply reply, Respond respond);

  io::Loop& loop_;
  store::Store& store_;
  ShardId shard_;
  Instant inherited_leases_end_;
  std::map<std::string, State> states_;
  Ballot rested_;
  std::uint64_t era_;
  store::LogIndex appended_;
  store::LogIndex committed_;
  std::multimap<store::LogIndex, Task> awaiting_commit_;
  std::list<Hold> awaiting_time_;
  /// The log that it adopted may be of any length, so its first record is a summary.
  std::size_t records_until_summary_ = 0;
  Lifetime lifetime_;
};

}  // namespace perdure::volumes
