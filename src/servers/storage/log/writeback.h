#pragma once

#include <memory>
#include <mutex>
#include <unordered_map>

#include "base/time.h"
#include "servers/storage/files/job.h"
#include "servers/storage/log/intent_log.h"

namespace perdure::servers::storage {

/// Knows the files that have applied edits in the log. It syncs them in rounds, off the path of
/// calls, and then trims the log. A failed sync stops the server at the next commit.
class Writeback {
 public:
  Writeback(Objects& objects, IntentLog& log, Progress& progress, const Waker& wake)
      : objects_(objects), log_(log), progress_(progress), round_(wake) {}

  /// Call this before an edit is applied, and `note_left` after a batch's last edit of the file.
  void mark_dirty(ObjectId id, const Inode& inode, std::size_t bytes);
  Result<TimesLeft> note_left(ObjectId id, std::int64_t number);
  /// The same after the server has changed only the file's times.
  void note_touched(ObjectId id, const Status& status);
  /// Every edit up to this number has been applied.
  void note_applied(std::int64_t number);

  /// As the file's newest edit in the log left it. Null if it has none.
  [[nodiscard]] const Stamp* stamp_left(ObjectId id) const;

  /// Syncs a file's applied edits and drops them, so that no start redoes them over what another
  /// program writes.
  void settle(ObjectId id);
  void settle_if_named(ObjectId id);
  /// The same in two steps: work for any thread, which is empty if the file has no applied edits,
  /// and then this, if no edit came between.
  [[nodiscard]] Job::Work sync_of(ObjectId id) const;
  void note_settled(ObjectId id);
  /// For a file that has been synced by other means.
  void drop(ObjectId id, std::int64_t last);
  /// A file that has lost its last name, durably, need not be written at all.
  void drop_if_gone(ObjectId id);
  /// From now on, a start can tell whether another program has written to the file.
  void note_stamp(ObjectId id);

  /// Whether such a write must wait for the round, since the next one is large enough already.
  [[nodiscard]] bool must_wait(ObjectId id, std::size_t bytes);
  /// The number of the file's newest applied edit in the log, or of any file's. 0 if there is none.
  [[nodiscard]] std::int64_t last_edit(std::optional<ObjectId> id) const;
  /// Whether an edit up to this number may be unsynced. If so, the server is woken after a round.
  [[nodiscard]] bool waits_for_sync(std::int64_t number);
  /// Starts a round now, unless one is under way.
  void sync_soon();
  /// The same once a second, or less often on a disk so slow that rounds would keep it busy.
  void do_chores();
  /// Under a heavy load, rounds follow each other at once.
  void confirm();
  /// Syncs every applied edit. The next batch trims them.
  Result<> sync_all();
  [[nodiscard]] bool has_work() const { return !log_.is_trimmed(applied_) || !drops_.empty(); }

  /// Trims what has been synced. Call it in a transaction.
  void trim();
  Result<> before_commit();
  void after_commit();
  /// Fails for good once a sync has.
  [[nodiscard]] Result<> health() const { return failure_; }
  void after_rollback();

  /// Such a write starts on its way to the disk at once, so that no round has a heap of them.
  static constexpr std::size_t large_write_bytes = 64 << 10;
  /// Bounds the descriptors of a round.
  const std::size_t files_max = within_descriptor_limit(256);

 private:
  /// A round starts early once this much has been written, so that the ring never fills.
  static constexpr std::size_t round_bytes_max = IntentLog::ring_bytes / 8;

  /// Syncs one file, on any thread.
  class Syncer {
   public:
    explicit Syncer(Inode inode);
    [[nodiscard]] const Inode& inode() const { return inode_; }
    void begin_writing() const;
    Result<> end_writing();
    Result<> sync();

   private:
    Inode inode_;
    /// Linux tells a descriptor of each failed write only once, and only of those that come after
    /// it is opened.
    int descriptor_;
    std::mutex mutex_;
    Result<> failure_;
  };
  using Syncers = std::vector<std::shared_ptr<Syncer>>;

  struct File {
    std::shared_ptr<Syncer> syncer;
    /// It is in `dirty_`.
    bool is_dirty = false;
    /// As its newest applied edit left it.
    TimesLeft times;
    Stamp stamp;
  };
  /// A file that a round covers, and its time of change when that began.
  using Covered = std::pair<ObjectId, std::int64_t>;

  static Result<> sync_files(const Syncers& files, std::size_t per_thread);
  [[nodiscard]] bool is_heavy(std::size_t times = 1) const {
    return dirty_bytes_ >= times * round_bytes_max || dirty_.size() >= times * files_max;
  }
  void start_round();
  void finish_round();
  void note_covered();

  Objects& objects_;
  IntentLog& log_;
  Progress& progress_;
  Result<> failure_;

  std::unordered_map<ObjectId, File> files_;
  /// The files that have been edited since the last round began, and by how many bytes.
  std::vector<std::pair<ObjectId, std::shared_ptr<Syncer>>> dirty_;
  std::size_t dirty_bytes_ = 0;
  std::vector<Covered> in_round_;

  // What the log is yet to be told. Each stays until a batch that says it has committed.
  std::vector<TimesLeft> new_times_;
  std::vector<Covered> newly_synced_;
  std::vector<std::pair<ObjectId, std::int64_t>> drops_;
  /// How many of each the open batch has said.
  std::size_t times_said_ = 0;
  std::size_t synced_said_ = 0;
  std::size_t drops_said_ = 0;

  // Numbers of intents, from the highest to the lowest.
  std::int64_t applied_ = 0;
  std::int64_t round_covers_ = 0;
  std::int64_t synced_ = 0;

  /// The chores that have found no round running since the last began.
  int idle_chores_ = 0;
  /// How long that one took. Its thread sets this.
  Duration round_time_{};
  /// Last, since its thread uses `progress_`.
  Job round_;
};

}  // namespace perdure::servers::storage
