#pragma once

#include <map>
#include <set>

#include "servers/storage/log/editor.h"
#include "servers/storage/log/name_changes.h"
#include "servers/storage/shared/reapplier.h"

namespace perdure::servers::storage {

/// Finishes what the last incarnation may not have.
///
/// Edits whose file is missing, or refuses them, are stranded. Its file system may not be mounted
/// yet, so they stay in the log until it turns up.
class Recovery {
 public:
  /// It is told each earlier time of modification that a redo gives back to a file.
  using OnTimeSet = std::function<void(const Inode& file, std::int64_t modified_ns)>;

  Recovery(const Tree& tree, Objects& objects, IntentLog& log, Progress& progress, Traces& traces,
           Writeback& writeback, Path superseded, OnTimeSet on_time_set)
      : tree_(tree),
        objects_(objects),
        log_(log),
        progress_(progress),
        traces_(traces),
        writeback_(writeback),
        superseded_(std::move(superseded)),
        on_time_set_(std::move(on_time_set)) {}

  /// What the parts that started earlier know.
  struct Known {
    std::set<ObjectId> locked;
    /// The holders of locks that this start has revoked.
    std::set<ProcessId> losers;
    /// After a rebind, nobody can say whether the log is as new as the files.
    bool may_be_old = false;
  };
  /// For each file that had edits in the log: whether another program has written to it since.
  using Rewritten = std::map<ObjectId, bool>;
  Result<Rewritten> redo(Known known, Editor& editor, NameChanges& names);
  void after_commit();

  [[nodiscard]] bool has_stranded() const { return !stranded_.empty(); }
  [[nodiscard]] bool is_stranded(ObjectId id) const { return stranded_.contains(id); }
  /// Call it on each file that a call reaches. It makes and syncs the file's stranded edits, if it
  /// has any. After an error no call may use the file.
  Result<> catch_up(const Inode& inode) { return stranded_.empty() ? Result<>() : rescue(inode); }
  /// A chore: other programs read the files too, so they are sought even if no call reaches them.
  void look_again();
  /// Gives up all stranded edits, on the operator's word.
  void abandon();

 private:
  using Files = std::map<ObjectId, std::vector<Edit>>;

  void add_times(std::vector<Edit>& log) const;
  void read_ahead(const Files& files);
  Result<Reapplier::Report> redo_file(ObjectId id, const Inode& inode, Edits edits);
  /// Leaves in `files` those that are missing, or refuse.
  Result<> redo_edits(Files& files, Rewritten& rewritten, Editor& editor);
  /// Whether anybody can miss the edits of a file that was not found.
  [[nodiscard]] bool are_needed(ObjectId id, Edits edits);
  void strand(ObjectId id, Edits edits);
  Result<> rescue(const Inode& inode);
  [[nodiscard]] std::string name_of(ObjectId id);

  const Tree& tree_;
  Objects& objects_;
  IntentLog& log_;
  Progress& progress_;
  Traces& traces_;
  Writeback& writeback_;
  Path superseded_;
  OnTimeSet on_time_set_;
  Known known_;
  /// The files that are being redone were found only after this start had changed their names.
  bool follows_names_ = false;
  /// The last intent of a redo whose transaction is still open, or 0.
  std::int64_t redone_ = 0;

  struct Stranded {
    std::size_t count = 0;
    std::int64_t last = 0;
  };
  std::map<ObjectId, Stranded> stranded_;
  unsigned chores_ = 0;
};

}  // namespace perdure::servers::storage
