#pragma once

#include <deque>
#include <optional>

#include "store/log/log.h"
#include "store/log/messages.h"
#include "store/log/refill_pace.h"
#include "store/log/roster.h"
#include "store/peers/mesh.h"

namespace perdure::store {

/// Copies another member's log into ours: the owner's, or a better one for a proof or an election.
///
/// Our entries give way only where they conflict with the log of the ballot that we have promised,
/// or with a better log. Either holds every entry that we were ever counted for. An entry is taken
/// only once its blobs are stored, but for those that waiting would not bring.
///
/// A trim is followed only once the entries that replace the dropped ones are here. If our log ends
/// before the trim, those are *staged* meanwhile: they wait in memory, with their blobs stored. So
/// our log stays a state that the shard once had, in case it becomes the last.
class Intake {
 public:
  Intake(NodeId self, Log& log, BlobStore& blob_store, Mesh& mesh, RefillPace& pace)
      : log_(log), self_(self), blob_store_(blob_store), mesh_(mesh), pace_(pace) {}

  [[nodiscard]] std::optional<NodeId> source() const { return source_; }
  /// After a step: whether some entry waits for its blobs.
  [[nodiscard]] bool is_held_up() const { return !queue_.empty(); }

  /// It is held up by blobs that no source has denied, while their holders are sending some.
  [[nodiscard]] bool awaits_transfer() const;

  /// Whether a `step` has anything to do.
  [[nodiscard]] bool has_work() const;

  /// Drops what has not been taken, and asks `source` for its log.
  /// With a `ballot`, the source stands for that, and answers once it has won.
  void start(NodeId source, Ballot ballot);
  void stop();
  /// Whom to `start` on, if not its present source: the owner, or else the best log if a proof or
  /// an election `needs_best`. Otherwise the candidate that has our vote, which saves its first
  /// commit a round trip. With no need of any, it stops.
  [[nodiscard]] std::optional<NodeId> next_source(const Roster& roster, NodeId self,
                                                  bool needs_best);
  void on_session(NodeId peer);

  /// Our promise must already be as high as any ballot in the slice. Records that follow our
  /// head are taken at once, if their blobs are here.
  void on_slice(NodeId from, Slice& slice);
  /// Takes what it can, and returns whether it has got an entry or a blob since the last step. It
  /// stops at the end of the feed, and at an entry that it may not take. Unless it is `urgent`, it
  /// fetches blobs at the node's pace.
  bool step(bool urgent);
  /// While it is paused, it follows only the trims.
  void set_paused(bool is_paused) { is_paused_ = is_paused; }
  /// With no room for both logs, it follows each trim at once.
  void set_short_of_room(bool is_short) { is_short_of_room_ = is_short; }
  void tick();

 private:
  enum class Outcome { taken, waiting, refused };

  /// An entry that has arrived. Its blobs are retained.
  struct Arrival {
    Entry entry;
    Position previous;
    /// The sender's ballot, if it led, and its head.
    Ballot leading;
    Position head;

    [[nodiscard]] Position position() const { return {entry.ballot(), previous.index + 1}; }
  };

  /// One of the source's. The fields are as in SavedLog.
  struct Trim {
    Position base;
    std::uint64_t replaced_by = 0;
    std::uint64_t erasure = 0;
    ShardConfig config;
  };

  [[nodiscard]] bool may_replace_ours(Ballot leading, Position head) const;
  [[nodiscard]] bool note_trim(const SliceHeader& slice);
  void follow_trims();
  [[nodiscard]] bool is_staging() const;
  [[nodiscard]] bool has_staged(std::uint64_t index) const;
  /// Who may have the queue's blobs.
  [[nodiscard]] Nodes holders() const;
  void queue(NodeId from, Arrival arrival);
  void seek_blobs(bool urgent);
  void hurry_next_blobs();
  [[nodiscard]] bool can_do_without(BlobId id, std::uint64_t index) const;
  [[nodiscard]] bool has_blobs_of(const Arrival& arrival) const;
  Outcome stage_next();
  Outcome take_first();
  /// Appends it to our log, which holds `previous`.
  void put(Position previous, Entry entry, Position sources_head);
  void drop_first();
  void send_fetch(std::size_t credit_bytes, std::optional<Position> head);

  Log& log_;
  std::optional<NodeId> source_;
  /// Unless it is 0, only the owner of this ballot may feed it.
  Ballot ballot_;
  /// Of the latest fetch. Slices under any other are ignored.
  std::uint64_t ticket_ = 0;
  /// Taken, and not yet given back to the source as credit.
  std::size_t taken_bytes_ = 0;
  /// How much of its log the source has committed, if it leads.
  std::uint64_t committed_ = 0;
  bool has_progressed_ = false;
  /// The source has sent its last slice.
  bool feed_ended_ = false;
  bool is_paused_ = false;
  bool is_short_of_room_ = false;
  /// The source's credit bounds all but the first `staged_`, which the source's log does.
  std::deque<Arrival> queue_;
  std::size_t staged_ = 0;
  /// Staging an entry again, after a new start, is no progress.
  Position furthest_staged_;
  /// Those that are yet to be followed, in order.
  std::deque<Trim> trims_;

  NodeId self_;
  BlobStore& blob_store_;
  Mesh& mesh_;
  RefillPace& pace_;
  /// The queue's blobs that were not here: those that have not been asked for, and those that have.
  std::deque<BlobId> unsought_;
  std::vector<BlobId> sought_;
  /// The queue's blobs that were not on the disk when their entries came, in that order.
  std::deque<BlobId> lacked_;
  /// The source that has been asked since the last tick or new session.
  std::optional<NodeId> just_asked_;
  /// For how long the queue has waited, with nobody to say that it need not.
  Ticks waited_ = 0;
};

}  // namespace perdure::store
