#pragma once

#include <deque>
#include <map>
#include <optional>
#include <ranges>
#include <vector>

#include "store/blobs/blob_store.h"
#include "store/log/config.h"
#include "store/log/entry.h"
#include "store/log/position.h"

namespace perdure::store {

struct SavedEntry {
  Entry entry;
  /// The batch of the write-ahead log that holds it.
  std::uint64_t batch = 0;
  /// What the payload took before it was forgotten, and still takes on this disk.
  std::uint32_t forgotten_bytes = 0;
};

/// All that a replica keeps on disk.
struct SavedLog {
  /// The members as of `base`. While the log is empty, it may be only a peer's word.
  ShardConfig config;
  /// As in ShardStatus.
  std::uint64_t era = 0;
  bool removed = false;
  Ballot promise;
  /// The replica was created here or has been proven since. One that was only learned of from a
  /// peer is known to have lost its disk, so its word helps nobody's proof.
  bool whole = false;
  /// It was learned of from a peer, and has not been whole or emptied since.
  bool is_only_learned = false;
  /// It was whole until its disk was found to be old or a hot copy, and has not been emptied since.
  bool is_hot_copy = false;
  /// The last entry that was dropped. It was committed by the ballot that wrote it.
  Position base;
  /// The entries through this one make the dropped and the forgotten ones needless. A log that
  /// ends before it is no earlier state of the shard, but a part of one. 0 if it is not known.
  std::uint64_t replaced_by = 0;
  /// How far members alone had committed when this replica, as a spare, last dropped its log.
  Position floor;
  /// The dropped entries through this one are to leave no trace on any replica.
  std::uint64_t erasure = 0;
  /// This node's files hold none of those, nor anything from before a `reset`.
  bool is_erased = true;
  std::deque<SavedEntry> entries;
  /// The batch that holds the latest change, or 0 if all of it has yet to be written.
  std::uint64_t batch = 0;
};

/// One replica's state in memory, and how much of it is durable. It retains the blobs that its
/// entries name until their removal is durable too.
class Log {
 public:
  struct Durable {
    Ballot promise;
    bool whole = false;
    Position head;
    std::uint64_t config_changes = 0;
    Position floor;
  };

  /// What is to be written. It lasts until the log changes.
  struct Change {
    /// An encoded disk::Change, but for the two fields below.
    std::string_view state;
    std::uint64_t first_index = 0;
    std::ranges::subrange<std::deque<SavedEntry>::const_iterator> entries;
    std::size_t entry_bytes = 0;
  };

  /// `saved` counts as durable after the next `on_synced`.
  Log(SavedLog saved, BlobStore& blob_store);

  /// The members in force are the latest in the log, committed or not.
  [[nodiscard]] const ShardConfig& config() const { return config_at(UINT64_MAX); }
  [[nodiscard]] const ShardConfig& config_at(std::uint64_t index) const;
  /// The entry that holds `config`, or 0 if it has been dropped.
  [[nodiscard]] std::uint64_t config_index() const;
  /// Rises whenever `config`, `era` or `removed` may have changed.
  [[nodiscard]] std::uint64_t config_changes() const { return config_changes_; }
  [[nodiscard]] const Nodes& participants() const { return participants_; }
  [[nodiscard]] ShardId shard() const { return shard_; }
  /// It is a volume shard's, whose records every member applies.
  [[nodiscard]] bool is_followed() const { return is_followed_; }
  [[nodiscard]] std::uint64_t era() const { return state_.era; }
  [[nodiscard]] bool removed() const { return state_.removed; }
  [[nodiscard]] Ballot promise() const { return state_.promise; }
  [[nodiscard]] bool whole() const { return state_.whole; }
  [[nodiscard]] bool is_only_learned() const { return state_.is_only_learned; }
  [[nodiscard]] bool is_hot_copy() const { return state_.is_hot_copy; }
  [[nodiscard]] Position base() const { return state_.base; }
  [[nodiscard]] std::uint64_t replaced_by() const { return state_.replaced_by; }
  [[nodiscard]] bool is_partial() const { return head_.index < replaced_by(); }
  [[nodiscard]] Position head() const { return head_; }
  [[nodiscard]] Position floor() const { return state_.floor; }
  /// From the base through the head.
  [[nodiscard]] Position position_at(std::uint64_t index) const;
  /// After the base, through the head.
  [[nodiscard]] const Entry& at(std::uint64_t index) const;
  [[nodiscard]] bool holds(Position position) const;
  /// A position that a log with this head shares with ours, or else our base.
  [[nodiscard]] Position shared_with(Position other_head) const;
  [[nodiscard]] bool has_blobs_of(const Entry& entry) const;
  /// It looks through all entries.
  [[nodiscard]] bool names(BlobId id) const;
  /// The first entry that names a blob which is not here.
  [[nodiscard]] std::optional<std::uint64_t> first_lacking_blob() const;

  void raise_promise(Ballot ballot);
  void make_whole();
  /// Replaces the entries from `index` on, which is at most one past the head.
  void put(std::uint64_t index, Entry entry);
  /// For an owner: puts it after the head. If this node owes its disk one of the blobs, the entry
  /// and all later ones are *held*. Only the other replicas get them, so that this log on the disk
  /// names no blob that is not there, and is a laggard's like any other.
  void append(Entry entry);
  /// The last entry that is not held. No trim or forgetting may rely on a later one.
  [[nodiscard]] std::uint64_t writable() const {
    return held_from_ ? *held_from_ - 1 : head_.index;
  }
  [[nodiscard]] bool is_holding() const { return held_from_.has_value(); }
  /// Lets go of those whose blobs have come. If they are `awaited`, the next ones are hurried.
  void review_held(bool are_awaited);
  /// An owner must call it as it resigns. They were never synced here, so nobody counts on them.
  void drop_held();
  /// Drops the entries through `base`, and all of them if the log does not hold it.
  void rebase(Position base, std::uint64_t replaced_by, ShardConfig config_at_base);
  /// Raises `replaced_by`.
  void stay_partial_until(std::uint64_t index);
  /// Empties the payloads in memory, if the log holds what makes them needless.
  void forget(const wire::Forget& forget);
  /// Raises the erasure, which is never beyond the base.
  void erase_through(std::uint64_t index);
  [[nodiscard]] std::uint64_t erasure() const { return state_.erasure; }
  [[nodiscard]] bool awaits_erasure() const { return !state_.is_erased; }
  /// Rises whenever there is more to erase.
  [[nodiscard]] std::uint64_t erasures_asked() const { return erasures_asked_; }
  void on_erased(std::uint64_t asked);
  /// Empties it, but for its promise. It is then no longer whole.
  void reset(ShardConfig config, std::uint64_t era, bool removed);
  /// Takes on all of `saved` in place of its own, but keeps its promise if that is higher.
  void replace(SavedLog saved);
  /// Empties it, and raises the floor. It stays as whole as it was.
  void release(Position floor, ShardConfig config_at_floor);
  /// Drops the entries from `index` on. It is then no longer whole.
  void give_up_from(std::uint64_t index);
  /// Keeps the entries, but is no longer whole.
  void on_old_disk();
  /// Keeps the entries, and adds one that names the members of the new era.
  void begin_era(std::uint64_t era, Entry config);

  /// Empty until the first sync.
  [[nodiscard]] const std::optional<Durable>& durable() const { return durable_; }
  [[nodiscard]] bool changed() const { return changed_; }
  /// For the write-ahead log's list of those that have changed: true once for each `take_change`.
  [[nodiscard]] bool claim_change() { return changed_ && !std::exchange(is_claimed_, true); }
  /// Whether somebody waits for a change to be synced.
  [[nodiscard]] bool is_pressing() const;
  /// Somebody waits for the entries through `index`, which may have yet to come.
  void await(std::uint64_t index) { awaited_ = std::max(awaited_, index); }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }
  [[nodiscard]] std::size_t unwritten_bytes() const { return unwritten_bytes_; }
  /// The earliest batch that a restart needs, once the changes are taken.
  [[nodiscard]] std::uint64_t oldest_batch() const;

  /// Makes the next change hold everything, which frees the earlier batches.
  void rewrite();
  /// The next one is taken only after `on_synced`.
  [[nodiscard]] Change take_change(std::uint64_t batch);
  void on_synced();
  /// While it exists, it is called just before the blobs of dropped entries are released.
  void watch_releases(std::weak_ptr<std::function<void()>> watcher) const {
    std::erase_if(release_watchers_, [](const auto& one) { return one.expired(); });
    release_watchers_.push_back(std::move(watcher));
  }

 private:
  void add(Entry entry);
  [[nodiscard]] bool owes_blobs_of(const Entry& entry) const;
  void count_in(const Entry& entry);
  void count_out(const SavedEntry& saved);
  void cut_from(std::uint64_t index);
  void empty(ShardConfig config);
  void find_head();
  void on_config_changed();
  void disclaim();
  /// Something other than the entries has changed.
  void note_new_state();
  void note_pressing_change();
  [[nodiscard]] std::string encode_state() const;

  // What a commit touches comes first.
  ShardId shard_;
  bool is_followed_;
  Position head_;
  /// From this index through the head, all entries are of the head's ballot.
  std::uint64_t same_ballot_from_ = 0;
  /// The entries from this one on are in no batch yet. Those that are not held weigh about
  /// `unwritten_bytes_`.
  std::uint64_t first_unwritten_ = 0;
  std::size_t unwritten_bytes_ = 0;
  std::optional<std::uint64_t> held_from_;
  /// The weight of all entries, with what is forgotten of them.
  std::size_t bytes_ = 0;
  std::uint64_t awaited_ = 0;
  std::uint64_t config_changes_ = 1;
  /// Since the last `take_change`. It is `pressing_` if it has done more than grow at the head and
  /// shrink at the base.
  bool changed_;
  bool pressing_ = changed_;
  bool is_claimed_ = false;
  /// What the batch under way will make durable.
  std::optional<Durable> syncing_;
  std::optional<Durable> durable_;
  /// As in Change, or empty if it must be encoded again.
  std::string encoded_state_;
  /// Of dropped entries: those whose removal is in no batch yet, and those in the one under way.
  std::vector<BlobId> dropped_blobs_;
  std::vector<BlobId> syncing_dropped_blobs_;
  mutable std::vector<std::weak_ptr<std::function<void()>>> release_watchers_;
  SavedLog state_;

  BlobStore& blob_store_;
  /// Those in the entries, by index.
  std::map<std::uint64_t, ShardConfig> configs_;
  Nodes participants_;
  std::uint64_t erasures_asked_ = 0;
};

}  // namespace perdure::store
