#pragma once

#include <array>
#include <map>
#include <set>
#include <vector>

#include "kit/sqlite/database.h"
#include "servers/storage/shared/gap_versions.h"
#include "servers/storage/shared/relocation.h"
#include "servers/storage/shared/seen_files.h"
#include "servers/storage/shared/ways.h"

namespace perdure::servers::storage {

/// While no server runs, the host's programs can take a process's locks, and that leaves no trace.
/// What they changed meanwhile does. A lock may guard any file, so its holder must not replace
/// bytes from such a gap that it has not read.
class LockGaps {
 public:
  LockGaps(kit::sqlite::Database& database, const Tree& tree, Objects& objects)
      : database_(database),
        tree_(tree),
        objects_(objects),
        versions_(database, tree, objects),
        ways_(database, tree),
        seen_(database, tree) {}

  [[nodiscard]] Ways& ways() { return ways_; }
  [[nodiscard]] SeenFiles& seen() { return seen_; }

  /// Gives every process that holds a lock the gap from the last server's end until now. That time
  /// is of a file in the server's `folder`. The files under the root may have another clock.
  Result<> start(Relocation& past, const Inode& folder, IntentLog& log);
  /// For a file that a redo has found written by another program, and has given a new time.
  void note_rewritten(const Inode& file);
  /// Only if nothing changes after this.
  void note_clean_stop();
  /// Call it after a release. A process's gaps end with its last lock.
  void forget_if_unlocked(ProcessId process);

  void note_read(ProcessId process, const Inode& file, std::int64_t offset, std::int64_t count);
  /// Call it in the transaction that gives a file or folder a new time, which would hide one from a
  /// gap.
  void before_change(const Inode& file, const Status& status);
  /// Call it in the transaction in which a caller sets that time of modification.
  void note_time_set(const std::string& identity, std::int64_t modified_ns);
  /// A lock's holder has opened this file, so the next survey begins with it.
  void note_opened(const Place& place);
  /// EIO if that may undo what another holder of the lock did.
  Result<> may_overwrite(ProcessId process, const Inode& file, const Status& status);

 private:
  struct Gap {
    /// Since 1970.
    std::int64_t began_ns = 0;
    std::int64_t ended_ns = 0;
    /// The root was copied in it, so only times of modification are not the copier's.
    bool has_copy = false;

    [[nodiscard]] bool has(std::int64_t time_ns) const {
      return began_ns < time_ns && time_ns < ended_ns;
    }
  };
  struct Holder {
    std::vector<Gap> gaps;
    /// By device and number, how far it has read each file from those gaps, from its beginning and
    /// since this start.
    std::map<std::pair<std::uint64_t, std::uint64_t>, std::int64_t> read;

    /// The identities of files from those gaps whose times no longer show that. A folder's has
    /// the end of its gap added, and what is known of it.
    std::set<std::string> marked;

    [[nodiscard]] bool has_read(const Inode& file, std::int64_t size) const;
    [[nodiscard]] bool knows(const Inode& folder, const Gap& gap, std::string_view fate) const;
    [[nodiscard]] bool was_away_at(std::int64_t time_ns) const;
    /// The same for a time of birth or of change.
    [[nodiscard]] bool was_away_at(const statx_timestamp& time) const;
    [[nodiscard]] bool is_marked(const Inode& file) const {
      return !marked.empty() && marked.contains(file.identity());
    }
  };

  /// Whether the file is known to be from a gap, whatever its versions say.
  [[nodiscard]] bool has_surely_missed(const Holder& holder, const Inode& file,
                                       const Status& status) const;
  [[nodiscard]] bool has_missed(const Holder& holder, const Inode& file,
                                const Status& status) const;
  /// Empty unless it was copied in a gap, has not changed since, and a survey tells.
  [[nodiscard]] std::optional<bool> is_true_copy(const Holder& holder, const Inode& file,
                                                 const Status& status) const;
  /// At a start: marks the folders on callers' ways that the latest gap has touched.
  void judge_ways(const Gap& gap);
  /// At the start of a copy after a crash: marks the files that are not as holders last saw them.
  void judge_seen_files();
  void mark_for_all(const std::string& text);
  /// Whether the folder may have been renamed in that gap, which leaves no time in its files.
  [[nodiscard]] bool may_have_moved(const Holder& holder, const Gap& gap, const Inode& folder,
                                    const Status& status) const;
  /// Whether a file that has not changed since a gap may have come to its path that way.
  [[nodiscard]] bool may_have_arrived(const Holder& holder, const Inode& file,
                                      const Status& status) const;
  void mark(ProcessId process, Holder& holder, const std::string& identity);

  /// Whether it has a lock on this file, or on one whose name this continues, as a database's
  /// journal does. That lock is later than the gap, or a start has found its file unchanged.
  [[nodiscard]] bool has_own_lock(ProcessId process, const Inode& file);

  kit::sqlite::Database& database_;
  const Tree& tree_;
  Objects& objects_;
  GapVersions versions_;
  Ways ways_;
  SeenFiles seen_;
  std::map<ProcessId, Holder> holders_;
  /// By identity, the time in a gap that a caller has last given each file.
  std::map<std::string, std::int64_t> set_times_;
  /// The paths that holders have opened: the latest, and those before them.
  std::array<std::set<std::string>, 2> opened_;
};

}  // namespace perdure::servers::storage
