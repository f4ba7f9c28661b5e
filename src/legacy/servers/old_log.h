#pragma once

#include <map>
#include <set>

#include "legacy/servers/reapplier.h"
#include "servers/storage/pinned/shared/verdicts.h"

namespace perdure::servers::storage {

/// Finishes what release 0.1.0 or 0.2.0 has left in the log. Nothing in legacy/ runs for any other
/// intent, and it is to stay as it is.
///
/// Those releases answered an edit before they synced its file. So their edits must be redone, and
/// the files' times and bytes have to say whether another program came later.
///
/// Edits whose file is missing, or refuses them, are stranded. Its file system may not be mounted
/// yet, so they stay in the log until it turns up.
class OldLog {
 public:
  /// It is told each earlier time of modification that a redo gives back to a file.
  using OnTimeSet = std::function<void(const Inode& file, std::int64_t modified_ns)>;
  /// For each file that had edits in the log: whether another program has written to it since.
  using Rewritten = std::map<ObjectId, bool>;

  OldLog(const Tree& tree, Objects& objects, IntentLog& log, const Path& folder,
         OnTimeSet on_time_set)
      : tree_(tree),
        objects_(objects),
        log_(log),
        progress_(folder / "applied"),
        traces_(folder / "traces"),
        superseded_(folder / "superseded"),
        on_time_set_(std::move(on_time_set)) {}

  /// Call it first, if the log has any such intent.
  Result<> start();
  [[nodiscard]] bool was_never_tried(const Edit& edit) const;
  /// Empty if only the files can tell.
  [[nodiscard]] std::optional<Verdict> judge(const Edit& change, const Place& place) const;

  /// Makes and syncs the edits. `redo_names` makes the changes of names, in between. With
  /// `may_be_old`, nobody can say whether the log is as new as the files.
  Result<Rewritten> redo(kit::Context& context, std::vector<Edit> edits, std::set<ObjectId> locked,
                         bool may_be_old, const std::function<Result<>()>& redo_names);
  /// Call it once the changes of names are confirmed.
  void strand_the_rest();

  [[nodiscard]] bool needs_commit() const { return !finished_.empty(); }
  void before_commit();
  void after_commit();

  [[nodiscard]] bool has_stranded() const { return !files_.empty(); }
  [[nodiscard]] bool is_stranded(ObjectId id) const { return files_.contains(id); }
  /// Call it on each file that a call reaches. It makes and syncs the file's stranded edits, if it
  /// has any. After an error no call may use the file.
  Result<> catch_up(const Inode& inode) { return files_.empty() ? Result<>() : rescue(inode); }
  /// A chore: other programs read the files too, so they are sought even if no call reaches them.
  void look_again();
  /// Gives up all stranded edits, on the operator's word.
  void abandon();

 private:
  void add_times(std::vector<Edit>& log) const;
  void read_ahead();
  Result<Reapplier::Report> redo_file(ObjectId id, const Inode& inode, Edits edits);
  /// Leaves in `files_` those that are missing, or refuse.
  Result<> redo_edits(kit::Context& context, Rewritten& rewritten);
  /// Whether anybody can miss the edits of a file that was not found.
  [[nodiscard]] bool are_needed(ObjectId id, Edits edits);
  /// Drops the file's edits.
  void finish(ObjectId id);
  Result<> rescue(const Inode& inode);
  [[nodiscard]] std::string name_of(ObjectId id);

  const Tree& tree_;
  Objects& objects_;
  IntentLog& log_;
  Progress progress_;
  Traces traces_;
  Path superseded_;
  OnTimeSet on_time_set_;
  std::set<ObjectId> locked_;
  bool may_be_old_ = false;
  /// The files that are being redone were found only after this start had changed their names.
  bool follows_names_ = false;
  /// The last intent of a redo whose transaction is still open, or 0.
  std::int64_t redone_ = 0;

  /// The edits that are yet to be made.
  std::map<ObjectId, std::vector<Edit>> files_;
  /// Those that are to leave the log, until a batch that drops them has committed.
  std::vector<std::int64_t> finished_;
  /// Their objects, which nobody may need any more.
  std::vector<ObjectId> unused_;
  unsigned chores_ = 0;
};

}  // namespace perdure::servers::storage
