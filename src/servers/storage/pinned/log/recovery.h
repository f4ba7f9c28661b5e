#pragma once

#include <map>
#include <set>

#include "legacy/servers/old_log.h"
#include "servers/storage/pinned/log/editor.h"
#include "servers/storage/pinned/log/name_changes.h"
#include "servers/storage/pinned/shared/mount_points.h"

namespace perdure::servers::storage {

/// Finishes the changes that the last incarnation had logged, and not answered. A start calls
/// `judge`, `redo` and `end_redo`, in one transaction.
class Recovery {
 public:
  struct Parts {
    const Tree& tree;
    Objects& objects;
    IntentLog& log;
    Attempts& attempts;
    Editor& editor;
    NameChanges& names;
    const MountPoints& disks;
    OldLog& old_log;
  };
  explicit Recovery(Parts parts) : parts_(parts) {}

  /// What the parts that started earlier know.
  struct Known {
    std::set<ObjectId> locked;
    /// Whether that holder may have lost its locks since it made a call that is in the log.
    std::function<bool(ProcessId)> has_lost;
    /// Whether that holder may replace or remove this file, for all that it may have missed.
    std::function<Result<>(ProcessId, const Inode&)> may_overwrite;
    /// After a rebind, nobody can say whether the log is as new as the files.
    bool may_be_old = false;
  };
  using Rewritten = OldLog::Rewritten;

  /// Reads the log, and the evidence of what was made.
  Result<> judge(bool may_be_old);
  /// False if that intent is known never to have been made.
  [[nodiscard]] bool may_be_made(std::int64_t number) const { return !untried_.contains(number); }
  /// False too for a write that may have reserved its room, but has written nothing.
  [[nodiscard]] bool may_have_written(std::int64_t number) const {
    return may_be_made(number) && !unwritten_.contains(number);
  }
  /// For Evidence::is_written_since.
  [[nodiscard]] std::optional<bool> is_written_since(const Inode& file) const;
  /// For Evidence::may_be_torn.
  [[nodiscard]] bool may_be_torn(const Inode& file) const;
  Result<Rewritten> redo(kit::Context& context, Known known);
  /// Call it once the changes of names are confirmed, which may give a file its path back.
  Result<> end_redo();

  // The edits of a file whose disk is not mounted yet wait for it, and so do their replies.

  [[nodiscard]] bool has_waiting() const { return !edits_.empty(); }
  [[nodiscard]] bool has_waiting(ObjectId id) const { return edits_.contains(id); }
  [[nodiscard]] bool holds(const kit::Holder& holder) const;
  /// Hands the editor those that need wait no longer, and says whether there were any.
  /// `check_holders` is called before any is made.
  Result<bool> look_again(const std::function<Result<>()>& check_holders);
  /// Drops those of a process that has ended, or of all.
  void abandon(std::optional<ProcessId> process);

 private:
  [[nodiscard]] bool may_make(const Intent& intent) const;
  Result<> save_findings();
  /// Leaves in `edits_` those whose files are missing.
  Result<> redo_edits(const std::function<Result<>()>& before_each = nullptr);

  Parts parts_;
  Known known_;
  std::set<std::int64_t> untried_;
  std::set<std::int64_t> unwritten_;
  std::map<ObjectId, std::vector<Edit>> edits_;
  /// Those of an earlier release.
  std::vector<Edit> old_edits_;
};

}  // namespace perdure::servers::storage
