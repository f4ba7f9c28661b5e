#pragma once

#include "legacy/servers/edits.h"
#include "servers/storage/files/objects.h"
#include "servers/storage/pinned/log/intent_log.h"
#include "servers/storage/pinned/shared/file_hashes.h"
#include "servers/storage/pinned/shared/folder_tags.h"

namespace perdure::servers::storage {

/// Lets handles outlive a move or a restore, after which every file is a new inode.
///
/// If the server's folder or its root is a copy, an object that cannot be found becomes the file at
/// its path, but only if that file looks as the object did when the server last saw it. Unless all
/// of its bytes are known, its folders must also show that no other file can have taken that path.
class Relocation {
 public:
  /// The server's own files, as they were before the database was opened.
  struct Found {
    Path folder;
    /// When a server last wrote to them.
    std::int64_t last_active_ns = 0;
    /// When one last wrote to those that a refused start leaves alone.
    std::int64_t last_served_ns = 0;
    /// The first of Progress::Marks.
    std::int64_t applied = 0;
    /// They are copies that have kept the originals' times.
    bool have_old_times = false;
  };
  static Result<Found> look_at(const Path& folder);

  /// If the tree is not in the server's folder, the two may have been copied at different times.
  Relocation(kit::sqlite::Database& database, const Tree& tree, Objects& objects,
             InodeNumbers& numbers, IntentLog& log, const FileHashes& hashes, Found found,
             bool owns_tree)
      : database_(database),
        tree_(tree),
        objects_(objects),
        numbers_(numbers),
        log_(log),
        hashes_(hashes),
        found_(std::move(found)),
        owns_tree_(owns_tree) {}

  /// Those are the paths at which the last server went on to another file system.
  Result<> start(std::set<std::string> mount_points);
  /// Call it in each transaction that changes anything.
  void note_alive();
  /// And this before it. It checks the paths of the next few files in turn, and records since when
  /// another program may have replaced one unnoticed. A file with unanswered edits may have
  /// any size, and one that the server is moving is not yet at its path.
  using Test = std::function<bool(ObjectId)>;
  void check_paths(const Test& is_edited, const Test& is_moving);
  /// When that was last committed. Release 0.1.0 left only the times of its files.
  [[nodiscard]] std::int64_t last_commit_ns() const;
  [[nodiscard]] bool has_root_moved() const { return has_root_moved_; }
  /// When a server last started or changed a file. In a copy without times, when that was made.
  [[nodiscard]] std::int64_t last_served_ns() const { return found_.last_served_ns; }
  /// Records every object as it is now. Only if nothing changes after this.
  void note_clean_stop();
  [[nodiscard]] FolderTags& tags() { return tags_; }

 private:
  struct Record : ObjectState {
    ObjectId id;
    std::string identity;
  };

  [[nodiscard]] std::vector<Record> records();
  /// Says whether the folder looks like a copy, since that version did not record where it was.
  bool convert_version_3();
  Result<> adopt_copies();
  /// Makes the unanswered changes of names refer to the copies. Gives the renames yet to be made.
  std::vector<Intent> carry_over(std::vector<Edit> changes);
  [[nodiscard]] std::optional<Inode> find_copy(const Record& record, Edits edits);
  [[nodiscard]] bool is_copy(const Record& record, Edits edits, const Place& place) const;
  /// The same, by its size, time and ends alone.
  [[nodiscard]] bool looks_like(const Record& record, Edits edits, const Place& place) const;
  /// Whether the times of the folders above this entry show that it is the one that the last server
  /// had at its path.
  [[nodiscard]] bool is_undisturbed(const Place& place) const;
  /// Until then, the last server had at each path the file that it has recorded there.
  [[nodiscard]] std::int64_t paths_checked_ns() const;
  [[nodiscard]] bool is_copy_of_folder(const Record& record, const Inode& folder) const;
  [[nodiscard]] bool has_copiers_time(const Inode& file) const;

  kit::sqlite::Database& database_;
  const Tree& tree_;
  Objects& objects_;
  InodeNumbers& numbers_;
  IntentLog& log_;
  const FileHashes& hashes_;
  FolderTags tags_{database_, tree_};
  Found found_;
  bool owns_tree_;
  std::set<std::string> mount_points_;
  /// The rest of this round of `check_paths`, and when it began, or 0 once it has found a
  /// replacement.
  std::vector<ObjectId> unchecked_;
  std::int64_t round_began_ns_ = 0;
  /// When the last round that found none began.
  std::int64_t checked_ns_ = 0;
  /// The table may have that time.
  bool has_lagged_ = false;
  bool was_stopped_cleanly_ = false;
  bool has_root_moved_ = false;
  bool has_moved_ = false;
};

}  // namespace perdure::servers::storage
