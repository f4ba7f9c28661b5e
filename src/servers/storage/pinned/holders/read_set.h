#pragma once

#include "kit/service.h"
#include "servers/storage/pinned/holders/host_syncs.h"
#include "servers/storage/pinned/holders/lookout.h"
#include "servers/storage/pinned/holders/read_set_check.h"
#include "servers/storage/pinned/holders/read_set_table.h"
#include "servers/storage/pinned/holders/visitors.h"

namespace perdure::servers::storage {

/// All that each holder of locks has read or written under them: its read set.
///
/// While no server runs, the host's programs can take a holder's lock, and that leaves no trace. If
/// they have changed nothing that it has seen, their work is as if it had come first, and the
/// holder may go on. So a start compares each observation with the files.
///
/// A change that comes while the lock is really held is one that the lock does not guard.
/// Observations follow those, whoever makes them.
class ReadSet {
 public:
  /// Past this, a holder's observation of a new path is one of its whole folder.
  static constexpr std::size_t paths_max = 32768;
  /// Past either of these, further blocks are seen in Observation::extents.
  static constexpr std::size_t blocks_of_file_max = 4096;
  static constexpr std::size_t blocks_of_holder_max = 65536;

  ReadSet(kit::sqlite::Database& database, const Tree& tree, Objects& objects, IntentLog& log,
          const MountPoints& disks, std::function<bool(ObjectId)> has_intents)
      : database_(database),
        tree_(tree),
        objects_(objects),
        log_(log),
        table_(database),
        visitors_(database),
        lookout_(tree, objects, log, disks, std::move(has_intents)) {}

  /// The table `locks` must exist.
  Result<> start();
  /// Before `check`: this holder's locks here were held on the host all through the outage.
  void spare(ProcessId process) { spared_.insert(process); }
  [[nodiscard]] bool is_spared(ProcessId process) const { return spared_.contains(process); }
  /// Before the redo: the holders that must not go on.
  Result<std::set<ProcessId>> check(Evidence evidence);
  /// After it. From now on observations follow the files.
  void after_redo();
  /// Whether the caller has seen a disk that is not mounted yet, and so cannot be checked.
  [[nodiscard]] bool holds_up(const kit::Call& call) const;
  [[nodiscard]] bool is_unchecked(ProcessId process) const;
  [[nodiscard]] bool has_checked_all() const { return is_following_ && unchecked_.empty(); }
  /// A chore: `check` for the disks that have been mounted since.
  std::set<ProcessId> check_late_disks();
  /// For one that an earlier start has found must not go on.
  void bar(ProcessId process) { visitors_.bar(process); }

  /// Whoever writes to a locked file has very likely had its lock, so that counts as seen.
  void note_locked(ProcessId process, ObjectId id);
  void note_unlocked(ProcessId process, ObjectId id);
  [[nodiscard]] bool has_noted_lock(ProcessId process, ObjectId id) const;
  /// It has released its last lock on this server.
  void forget(ProcessId process);
  /// Of one process, or of all.
  void end_visits(std::optional<ProcessId> process);
  /// Here or on other servers.
  [[nodiscard]] bool has_holders() const { return !holders_.empty() || !visitors_.empty(); }
  [[nodiscard]] bool is_holder(ProcessId process) const {
    return holders_.contains(process) || visitors_.has(process);
  }

  /// Call it before each operation. ENOLCK for a visitor that a start has barred.
  Result<> note_call(const kit::Call& call);
  /// For a visitor: ENOLCK if something that it has seen may have been changed in that time.
  Result<> check_visitor(ProcessId process, Period gap,
                         const std::function<bool(const Inode& folder)>& has_time_in_gap);

  // What a call finds. These do nothing unless it is a holder's.

  void note_walk(const kit::Call& call, const Inode& start, std::string_view path,
                 const Result<Place>& place);
  void note_size(const kit::Call& call, const Inode& file);
  void note_status(const kit::Call& call, const Inode& file);
  void note_bytes(const kit::Call& call, const Inode& file, std::int64_t offset,
                  std::int64_t count);
  void note_listing(const kit::Call& call, const Inode& folder);
  [[nodiscard]] bool has_seen_bytes(ProcessId process, const Inode& file) const;

  // Call these for anybody's change, just before it is added to the log.

  void before_edit(const kit::Call& call, const Intent& edit, const Inode& file);
  void before_name_change(const kit::Call& call, const Intent& change);
  /// Call it in each batch that drops intents, before any call runs.
  void finish_changes();

  /// A chore: follows what the host's programs have changed, for so many observations in turn.
  void follow_host(std::size_t count = 1024);

  /// If so, the batch must commit before its replies leave.
  [[nodiscard]] bool has_unsaved() const { return table_.has_unsaved() || visitors_.has_unsaved(); }
  void before_commit();
  void after_rollback();

 private:
  using Key = ReadSetTable::Key;
  using FileWork = std::function<void(Observation& observation, const FileView& view)>;

  void load();
  [[nodiscard]] bool watches(const kit::Call& call) const { return is_holder(call.holder.process); }
  void forget_unless_holder(ProcessId process);
  /// As ReadSetTable::update, for a look at `found`. What differs there is another program's work.
  bool look(const Key& key, const Found& found, const std::function<void(Observation&)>& more);
  /// An operator's command may run under a lock that the host has taken, as a process cannot.
  void note_if_command(const kit::Call& call, const std::vector<Key>& changed);
  /// Empty for what no other program can reach.
  [[nodiscard]] std::optional<std::string> path_of(const Inode& inode) const;
  /// False if there is no room for it, so that its folder has to stand for it.
  bool admit(const Key& key);
  void see_entry(const Key& key, const Found& found);
  void see_file(const kit::Call& call, const Inode& file, const FileWork& more);
  void see_file(const Key& key, const Inode& file, const FileWork& more);
  /// Looks again at all that was seen there, if its time of change says that it may differ.
  void renew(const Key& key, bool is_awaited);
  void finish_edits(const EditTest& is_unfinished);
  void finish_name_change(const Intent& change);
  /// Adds that path's share to its folder's listings, so many times.
  void adjust_listings(const std::string& path, int times);

  kit::sqlite::Database& database_;
  const Tree& tree_;
  Objects& objects_;
  IntentLog& log_;
  ReadSetTable table_;
  Visitors visitors_;
  Lookout lookout_;
  HostSyncs syncs_;
  std::set<ProcessId> holders_;
  std::set<ProcessId> spared_;
  Evidence evidence_;
  /// Those on disks that were missing at the start. They stay as they are.
  std::set<Key> unchecked_;
  bool is_following_ = false;
  /// What differs just now is the server's own work, or has passed the start's check.
  bool expects_changes_ = false;
  /// The last one that `follow_host` has looked at.
  Key followed_;
};

}  // namespace perdure::servers::storage
