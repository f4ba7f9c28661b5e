#pragma once

#include <list>
#include <map>
#include <set>

#include "servers/storage/files/file_jobs.h"
#include "servers/storage/files/syncer.h"
#include "servers/storage/pinned/shared/append_witness.h"
#include "servers/storage/pinned/shared/edit_redo.h"
#include "servers/storage/pinned/shared/inventory.h"

namespace perdure::servers::storage {

/// The bytes that an edit changes. Any but a write stands for its whole file.
struct Span {
  std::int64_t from = 0;
  std::int64_t to = INT64_MAX;

  /// For an append that has no offset yet.
  static constexpr Span at_end() { return {.from = INT64_MAX - 1}; }
};

/// Changes the bytes, sizes, modes and times of files. An edit's intent commits with its call's
/// completion record. It is then applied, its file is synced on another thread, and a later batch
/// drops the intent and sends the reply. So a start finds only edits that nobody has been told of.
///
/// That batch also corrects the outcome, if a write found no room or an append landed elsewhere.
/// A promised write that found none is **put back**: its call counts as not yet run.
class Editor {
 public:
  Editor(Objects& objects, IntentLog& log, Attempts& attempts, Syncer& syncer, FileJobs& jobs,
         Inventory& inventory, AppendWitness& appends)
      : objects_(objects),
        log_(log),
        attempts_(attempts),
        syncer_(syncer),
        jobs_(jobs),
        inventory_(inventory),
        appends_(appends) {}

  /// This must be the last step of a call that succeeds. `found` is the file's status.
  void add(Intent intent, ObjectId id, const Inode& file, const Status& found);
  /// At a start: takes over one file's edits, and makes those that `may_make` allows.
  Result<> redo(const Inode& file, Edits edits, const std::function<bool(const Intent&)>& may_make);
  /// The same for an edit whose file cannot be found. It is answered so, or else as foretold.
  void give_up(const Edit& edit, std::optional<kit::Outcome> outcome);

  // What this batch will do.
  [[nodiscard]] bool has_unapplied() const { return !unapplied_.empty(); }
  [[nodiscard]] bool edits(ObjectId id) const;
  /// The file's size once this batch's writes are applied.
  [[nodiscard]] std::int64_t size_of(ObjectId id, std::int64_t size_now) const;

  // These count the edits of earlier batches too.
  [[nodiscard]] bool has_unanswered() const { return !files_.empty(); }
  [[nodiscard]] bool has_unanswered(ObjectId id) const { return files_.contains(id); }
  [[nodiscard]] bool has_unanswered(ProcessId process) const;
  [[nodiscard]] bool overlaps(ObjectId id, Span span) const;
  /// No edit may be added until some have ended.
  [[nodiscard]] bool is_full() const;
  /// Whether an earlier batch has this handle's edit, whose reply must wait.
  [[nodiscard]] bool holds(const kit::Holder& holder) const { return held_.contains(holder); }
  /// True, once, if this handle's write has been put back.
  bool take_put_back(const kit::Holder& holder) { return put_back_.erase(holder) > 0; }

  Result<> after_commit();
  /// Ends the edits that are synced, or have failed.
  void confirm(kit::Context& context);
  void after_rollback();
  /// Blocks until every applied edit is synced.
  void wait() const;

 private:
  struct Unanswered {
    std::int64_t number = 0;
    Intent intent;
    /// It is empty if the file is missing, and once the edit has ended.
    std::optional<Inode> file;
    std::size_t bytes = 0;
    /// It is made on another thread, and that has not ended.
    bool is_long = false;
    bool is_put_back = false;
    /// In place of the outcome that was foretold.
    std::optional<kit::Outcome> correction;
    /// The file's time of change before its sync, if that sync covers it.
    std::int64_t changed_ns = 0;
    Syncer::Ticket sync;
    /// For the root's marker, and Marks::ended as that covers it.
    Syncer::Ticket marker_sync;
    std::int64_t marked = 0;
    /// What that sync covers instead, on a disk below the root.
    std::vector<DiskMarks::Mark> disk_marks;

    [[nodiscard]] ObjectId id() const { return ObjectId{intent.object()}; }
    [[nodiscard]] bool has_ended() const;
  };
  using List = std::list<Unanswered>;

  /// What a file's unanswered edits change.
  struct File {
    /// By number.
    std::map<std::int64_t, Span> spans;
    /// If this batch edits it: the end of its furthest write, or 0.
    std::optional<std::int64_t> end;
  };

  Unanswered& enter(List& list, std::int64_t number, Intent intent, std::optional<Inode> file);
  void leave(const Unanswered& edit);
  /// Fails only for a fault.
  Result<> note_outcome(Unanswered& edit, const Result<std::int64_t>& offset);
  void start_sync(Unanswered& edit);
  void start_long(Unanswered& edit);

  Objects& objects_;
  IntentLog& log_;
  Attempts& attempts_;
  Syncer& syncer_;
  FileJobs& jobs_;
  Inventory& inventory_;
  AppendWitness& appends_;

  List unapplied_;
  List applied_;
  /// The open batch has dropped these. If it is undone, the next one does so again.
  List ended_;
  // These are about the first two lists.
  std::unordered_map<ObjectId, File> files_;
  std::size_t bytes_ = 0;
  std::multiset<kit::Holder> held_;
  std::set<kit::Holder> put_back_;
  const std::size_t files_max_ = within_descriptor_limit(256);
};

}  // namespace perdure::servers::storage
