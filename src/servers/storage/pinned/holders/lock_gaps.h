#pragma once

#include <map>
#include <set>
#include <vector>

#include "kit/sqlite/database.h"
#include "servers/storage/pinned/holders/read_set.h"
#include "servers/storage/pinned/shared/relocation.h"

namespace perdure::servers::storage {

/// When no server held each holder's locks. Read sets say whether a holder may go on after such a
/// gap. But it may also act on what it has learnt elsewhere, as from a ledger. So it must not
/// blindly replace a file that another program has plainly written in a gap.
class LockGaps {
 public:
  LockGaps(kit::sqlite::Database& database, const Tree& tree, Objects& objects,
           const ReadSet& read_set)
      : database_(database), tree_(tree), objects_(objects), read_set_(read_set) {}

  /// Gives every process that holds a lock the gap from the last server's end until now.
  /// It gives the holders from an earlier release that must not go on.
  Result<std::set<ProcessId>> start(const Relocation& past, IntentLog& log);
  /// It has released its last lock.
  void forget(ProcessId process);

  void note_read(ProcessId process, const Inode& file, std::int64_t offset, std::int64_t count);
  /// That time of modification is the server's own work, though it may lie in a gap.
  void note_time_set(const Inode& inode, std::int64_t modified_ns);
  /// EIO if that may undo what another holder of the lock did.
  Result<> may_overwrite(ProcessId process, const Inode& file);
  /// The oldest of its gaps that is later than the one which ended then.
  [[nodiscard]] std::optional<Period> gap_after(ProcessId process, std::int64_t ended_ns) const;
  /// Whether anything in the folder, or its list of names, has a time in that gap, or in the
  /// latest.
  [[nodiscard]] bool has_time_in(const Inode& folder, std::optional<Period> period) const;

 private:
  struct Gap {
    /// Since 1970, by the clock of the files.
    std::int64_t began_ns = 0;
    std::int64_t ended_ns = 0;
    /// The root was copied in it, so only the times that the copy has kept count.
    bool has_copy = false;
  };
  struct Holder {
    std::vector<Gap> gaps;
    /// Its rows of `missed_files`: see earlier_holders.h.
    std::set<std::string> marks;
    /// By identity, how far it has read each file from its beginning. Only for an earlier holder.
    std::map<std::string, std::int64_t> read;
  };

  [[nodiscard]] Gap gap_since(std::int64_t began_ns) const;
  void note_unfinished(const Intent& intent);
  [[nodiscard]] bool is_written_in(const Gap& gap, const Inode& inode) const;
  [[nodiscard]] bool has_read(ProcessId process, const Holder& holder, const Inode& file) const;
  /// Whether it has a lock on this file, or on one whose name this continues, as a database's
  /// journal does. That lock is later than the gap, or a start has found its file unchanged.
  [[nodiscard]] bool has_own_lock(ProcessId process, const Inode& file);

  kit::sqlite::Database& database_;
  const Tree& tree_;
  Objects& objects_;
  const ReadSet& read_set_;
  Gap latest_;
  std::map<ProcessId, Holder> holders_;
  /// By identity.
  std::map<std::string, std::int64_t> set_times_;
};

}  // namespace perdure::servers::storage
