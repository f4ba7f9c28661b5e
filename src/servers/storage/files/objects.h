#pragma once

#include <unordered_map>

#include "base/anchor.h"
#include "servers/storage/files/inode_numbers.h"
#include "servers/storage/files/object_table.h"
#include "servers/storage/files/tree.h"
#include "servers/storage/operations/rules.h"
#include "servers/storage/pinned/shared/kept_links.h"

namespace perdure::servers::storage {

/// An open file that is about to lose its last name, on its way from another file system to kept/.
struct KeptCopy {
  Fd source;
  Status status{};
  Inode draft;

  /// Any thread may call this.
  [[nodiscard]] Result<> fill() const;
};

/// Of a file's first and last bytes. 0 for anything else.
[[nodiscard]] inline std::uint64_t digest_of(const Inode& inode) {
  return inode.is_file() ? inode.digest(4096) : 0;
}

/// Finds the file that a handle or an intent names, even after a restart.
///
/// An object is an inode's identity and the paths at which it was last seen. A path is only a hint:
/// what it leads to must have the identity. Where the last path is about to be removed, the object
/// gets one in the server's own folder, kept/ID, or one of KeptLinks. An object lasts while a
/// handle or intent needs it.
///
/// A file and its twin in a clone of its file system have one identity. Their paths tell them
/// apart.
class Objects {
 public:
  /// The recorded size of a file that had no name left, or could not be found.
  static constexpr std::int64_t size_if_gone = -1;
  /// The whole record of one that was seen to have none.
  static constexpr Stamp stamp_if_removed{size_if_gone, 1};

  Objects(kit::sqlite::Database& database, const Tree& tree, InodeNumbers& numbers,
          Path kept_folder, std::function<bool(ObjectId)> has_intents)
      : table_(database),
        tree_(tree),
        numbers_(numbers),
        kept_folder_(std::move(kept_folder)),
        links_(tree, kept_folder_),
        has_intents_(std::move(has_intents)) {}

  /// Removes the kept files that a crash left without an object.
  Result<> start();

  /// ESTALE if another program has removed it, or moved it to where it cannot be found.
  Result<Inode> open(ObjectId id);
  /// Whether that would change nothing.
  [[nodiscard]] bool is_open(ObjectId id) const { return table_.is_fresh() && open_.contains(id); }
  /// For a start. Each is found again at its next use.
  void close_all() { open_.clear(); }
  /// The inode's object, which is made if need be. Hold it or give it an intent in this call.
  ObjectId admit(const Inode& inode);
  [[nodiscard]] std::optional<ObjectId> id_of(const Inode& inode);
  /// On any file system.
  [[nodiscard]] std::vector<ObjectId> ids_of(const std::string& identity) {
    return table().ids_of(identity);
  }
  [[nodiscard]] std::vector<std::string> paths_of(ObjectId id);
  /// One in kept/ counts.
  [[nodiscard]] bool has_any_path(ObjectId id);
  [[nodiscard]] std::vector<ObjectId> ids() { return table().ids(); }
  /// Both are blank for an object that does not exist.
  [[nodiscard]] std::string identity_of(ObjectId id);
  [[nodiscard]] ObjectState state_of(ObjectId id);
  void update(ObjectId id, const ObjectState& state) { table().update(id, state); }
  /// Whether it has lost its last path, and so has a link that callers must not count.
  [[nodiscard]] bool is_kept(ObjectId id) { return state_of(id).is_kept; }

  /// The inode number that callers see.
  [[nodiscard]] std::uint64_t number_of(const Inode& inode);
  /// Whether that is the host's, for this entry of a listing.
  [[nodiscard]] bool shows_hosts_number(const Inode& folder, std::uint64_t number) const {
    return numbers_.is_hosts(folder, number);
  }
  /// The number that an object's file had when it was opened, which passes to a copy.
  [[nodiscard]] std::uint64_t number_of(ObjectId id) { return state_of(id).number; }

  void hold(ProcessId process, ObjectId id);
  [[nodiscard]] bool is_held(ObjectId id);
  [[nodiscard]] bool is_held_by(ProcessId process, ObjectId id);
  void release(ProcessId process, ObjectId id);
  /// Of one process, or of all.
  void release_all(std::optional<ProcessId> process);
  void forget_if_unused(ObjectId id);
  void on_forgotten(std::function<void(ObjectId)> tell) { on_forgotten_ = std::move(tell); }

  // Call these in the transaction that commits the change.

  /// A new file has been given its name. It is held open from now on, since another program may
  /// move it before its first use.
  void note_named(ObjectId id, const Inode& file);
  /// Notes where the inode is now, in case another program has moved it.
  void follow(ObjectId id, const Inode& inode);
  /// The same, and drops the paths that lead to it no more: in a copy, nothing shows that those are
  /// other files'. No change of names may be waiting.
  void correct_paths(ObjectId id);
  /// Whether another file is at one of its paths, and that has yet to be recorded.
  [[nodiscard]] bool is_displaced(ObjectId id);
  /// Those objects keep their old paths. Another program may rename one back to any of them.
  void keep_paths_of(std::function<bool(ObjectId)> test) { keeps_paths_ = std::move(test); }
  /// For a start: looks for the other files in the folders near their old ones.
  void follow_moved_files();
  /// Corrects the paths of the next few objects in turn.
  void correct_some_paths();
  /// The root is one, and cannot be renamed.
  [[nodiscard]] bool has_several() const { return table_.size() > 1; }
  /// Records a held file's Stamp, by which a start knows a copy of it, or another program's write.
  /// With `synced_ns`, the file had that time of change when it was synced. Only an older snapshot
  /// has it earlier.
  void note_stamp(ObjectId id, std::int64_t synced_ns = 0);
  /// Whether the file has another Stamp than that.
  [[nodiscard]] bool has_changed(ObjectId id, const Inode& inode);
  void add_path(ObjectId id, const std::string& path) { table().add_path(id, path); }
  void add_path(const Inode& inode, const std::string& path);
  /// For a file that `before_removal` would have to copy: the copy, which has no bytes or name yet.
  [[nodiscard]] std::optional<KeptCopy> start_copy(const Inode& inode);
  /// `copy` has been filled. It is used if the file has not changed since.
  void before_removal(const Inode& inode, const std::string& path,
                      const std::optional<KeptCopy>& copy);
  /// The removal did not happen, so the object is not to be the copy that was kept.
  void undo_removal(ObjectId id, const std::string& identity, const std::string& path);
  /// Whether that move would put an open file where its path cannot be told.
  [[nodiscard]] bool would_lose_track(const std::string& from, const std::string& to);
  void move_paths(const std::string& from, const std::string& to);
  void copy_paths(const std::string& from, const std::string& to);
  void exchange_paths(const std::string& one, const std::string& other);
  /// The object is this inode from now on.
  void replace(ObjectId id, const Inode& inode, bool is_kept);
  /// Whatever file is kept for it.
  [[nodiscard]] Result<Inode> open_kept(ObjectId id) const;
  [[nodiscard]] const Path& kept_folder() const { return kept_folder_; }
  /// Makes an object of an unnamed file in that folder. Hold it in this call.
  Result<> add_kept(ObjectId id, const Inode& draft);
  void note_clean_stop() const { links_.remove_folder_if_empty(); }

  Result<> before_commit();
  void after_commit();

 private:
  struct Open {
    Inode inode;
    /// `uses_` when it was last used.
    std::uint64_t used = 0;
  };

  /// Reads it again after an undo.
  ObjectTable& table();
  void pin_removed_folders();
  Result<Inode> locate(ObjectId id, const std::string& identity);
  [[nodiscard]] bool leads_to(const std::string& path, ObjectId id);
  [[nodiscard]] bool has_live_path(ObjectId id);
  /// Whether this file, which has the object's identity, lacks what was synced to it.
  [[nodiscard]] bool is_rolled_back(ObjectId id, const Inode& inode);
  Result<> keep(ObjectId id, const Inode& inode, const std::string& last_path,
                const std::optional<KeptCopy>& copy);
  [[nodiscard]] AnchoredPath kept_path(ObjectId id) const;
  Result<> keep_on_its_disk(ObjectId id, const Inode& file, const std::string& last_path);
  /// For a file that can be neither linked into kept/ nor copied there.
  [[nodiscard]] std::optional<std::string> find_other_path(const Inode& file,
                                                           const std::string& path) const;
  void remember(ObjectId id, const Inode& inode);

  ObjectTable table_;
  const Tree& tree_;
  InodeNumbers& numbers_;
  Path kept_folder_;
  KeptLinks links_;
  std::optional<Inode> kept_;
  std::function<bool(ObjectId)> has_intents_;
  std::function<bool(ObjectId)> keeps_paths_;
  std::function<void(ObjectId)> on_forgotten_;
  std::unordered_map<ObjectId, Open> open_;
  /// Past this many, the least recently used object gives up its descriptors.
  std::size_t open_max_ = within_descriptor_limit(512);
  /// The folders that kept objects stand in for. While one is open, no other gets its number.
  /// Otherwise that number is pinned.
  std::unordered_map<ObjectId, Inode> removed_folders_;
  std::uint64_t uses_ = 0;
  /// The files that this batch has closed a handle to. It may yet write to them.
  std::vector<Inode> released_;
  /// Kept files to remove after the next commit, unless that leaves them in use.
  std::vector<ObjectId> doubtful_;
  /// What is left of the turn of `correct_some_paths`.
  std::vector<ObjectId> uncorrected_;
  bool has_unsynced_kept_ = false;
};

}  // namespace perdure::servers::storage
