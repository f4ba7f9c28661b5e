#pragma once

#include <map>
#include <set>

#include "servers/storage/files/file_jobs.h"
#include "servers/storage/log/writeback.h"

namespace perdure::servers::storage {

/// Changes the bytes, sizes, modes and times of files. An edit's intent commits with its call's
/// completion record, and is applied before the reply leaves. `Writeback` then takes over.
///
/// A large file is cut on another thread, which also syncs it, and the reply waits for that.
///
/// An append's offset is foretold. If another program makes it land elsewhere, the next batch
/// records where, and the replies that rest on the wrong offset do not leave.
class Editor {
 public:
  Editor(Objects& objects, IntentLog& log, Progress& progress, Traces& traces, Writeback& writeback,
         FileJobs& jobs)
      : objects_(objects),
        log_(log),
        progress_(progress),
        traces_(traces),
        writeback_(writeback),
        jobs_(jobs) {}

  /// Whether the reply to such an edit must wait to hear how it went.
  [[nodiscard]] bool holds_back(Intent::Kind kind, ObjectId id) const {
    return kind == Intent::APPEND ? shared_.contains(id) : kind != Intent::WRITE;
  }
  /// This must be the last step of a call that succeeds. It fails if a write finds no room.
  Result<> add(Intent intent, ObjectId id, const Inode& inode, Status found);
  /// Takes the room for these bytes, and gives the file's status after that.
  Result<Status> reserve(ObjectId id, const Inode& file, const Status& found, std::int64_t offset,
                         std::int64_t size);

  // What this batch will do.
  [[nodiscard]] bool has_unapplied() const { return !unapplied_.empty(); }
  [[nodiscard]] bool edits(ObjectId id) const { return find(id) != nullptr; }
  [[nodiscard]] bool is_full() const { return edited_.size() >= writeback_.files_max; }
  /// As Writeback::last_edit.
  [[nodiscard]] std::int64_t last_edit(std::optional<ObjectId> id) const;
  /// These see the file as it will be once this batch's writes are applied.
  [[nodiscard]] std::int64_t size_of(ObjectId id, std::int64_t size_now) const;
  /// The range must lie within that size.
  [[nodiscard]] Result<std::string> read(ObjectId id, const Inode& file, std::int64_t offset,
                                         std::int64_t count) const;

  /// An append has landed at this offset, whatever its record says.
  void note_landing(std::int64_t number, const Intent& intent, std::int64_t offset);
  /// A start cannot tell whether this append, which was never answered, has been made.
  void note_doubt(std::int64_t number, const Intent& intent);

  Result<> after_commit();
  [[nodiscard]] bool voids_replies() const { return voids_replies_; }
  /// Corrects the records of the last batch's edits that did not go as foretold.
  void confirm(kit::Context& context);
  void after_rollback();

 private:
  struct Unapplied {
    std::int64_t number = 0;
    Intent intent;
    Inode inode;
  };
  /// A file that this batch edits.
  struct Edited {
    ObjectId id;
    /// Of its furthest write.
    std::int64_t end = 0;
    /// Of its last edit that is applied with the batch, or 0.
    std::int64_t number = 0;
  };
  struct Failed {
    std::int64_t number = 0;
    Intent intent;
    /// Empty if its effect is unknown.
    std::optional<Error> cause;
  };

  [[nodiscard]] const Edited* find(ObjectId id) const;
  void start_cut(const Unapplied& truncate);
  void give_up(const Failed& edit, kit::Context& context);
  void note_other_writers(const Intent& first, ObjectId id, const Inode& inode, const Stamp& found);

  Objects& objects_;
  IntentLog& log_;
  Progress& progress_;
  Traces& traces_;
  Writeback& writeback_;
  FileJobs& jobs_;

  std::vector<Unapplied> unapplied_;
  std::vector<Edited> edited_;
  /// The times that the last batch left. A member only so that its memory is used again.
  std::vector<TimesLeft> times_;
  /// The edits of the last batch that found no room, or that another program made impossible.
  std::vector<Failed> failed_;
  /// By number, the appends whose offsets differ from those in the log.
  std::map<std::int64_t, Intent> moved_;
  /// Files that another program has been seen to append to.
  std::set<ObjectId> shared_;
  bool voids_replies_ = false;
};

}  // namespace perdure::servers::storage
