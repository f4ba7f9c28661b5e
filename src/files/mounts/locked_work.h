#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string_view>

#include "files/state.pb.h"
#include "files/tree/services.h"

namespace perdure::files {

/// Keeps the work that was begun under a lost lock from landing after the lock is released. Only
/// an image under quirk::survived_lock_losses gets here: today such a loss ends it.
///
/// An EIO makes a program unlock while it unwinds. Its helper threads may then still have changes
/// to make, and its streams flush their buffers as they close. So each lock has a *section*: the
/// threads that work under it, and the open files that they use. If the lock turns out lost, those
/// files become *stale*, and refuse what may be left over until a lock is taken again.
class LockedWork {
 public:
  /// The device of a server's mounts, and a LockOwner there.
  using SectionId = std::pair<std::uint64_t, std::uint64_t>;
  /// A mounted file's handle, or the hash of a journal's name.
  using FileKey = std::uint64_t;

  explicit LockedWork(const Services& services) : services_(services) {}

  /// The image has asked for a lock at some time.
  [[nodiscard]] bool is_in_use() const { return is_in_use_; }
  void on_asked() { is_in_use_ = true; }
  /// The calling thread has locked `file`. `lock` is the same for each opening of that.
  void begin(SectionId id, std::uint64_t lock, FileKey file);
  void on_lost(std::uint64_t device);
  /// Its file is closed, and it is not yet known whether it was lost.
  void on_closed(SectionId id);
  /// The server has answered its release.
  void end(SectionId id, bool is_lost);
  /// How many lost sections have ended.
  [[nodiscard]] std::uint64_t losses() const { return losses_; }

  /// The calling thread has started this one, or woken it from idleness.
  void enlist(int thread);
  /// `giver` has sent it bytes, so it becomes a guest of each section that `giver` works in.
  void invite(int thread, int giver);
  void on_thread_ended(int thread);
  /// Whether the calling thread works under a lock on that server. The kernel's own work may be for
  /// any thread.
  [[nodiscard]] bool includes_caller(std::uint64_t device) const;

  /// Locks are not released while this is set. The kernel sets it before each Vfs::tidy.
  void set_has_stray_commit(bool has_any) { has_stray_commit_ = has_any; }
  [[nodiscard]] bool has_stray_commit() const { return has_stray_commit_; }

  void on_read(FileKey file);
  /// EIO if these bytes may be left over from a lost section. It blocks until that is known.
  Result<> before_write(FileKey file, std::string_view bytes);
  void on_written(FileKey file);
  void forget(FileKey file);

  [[nodiscard]] SavedLockedWork save() const;
  void restore(const SavedLockedWork& saved);

 private:
  using Uses = std::map<FileKey, SavedLockedWork::Use>;
  struct Section {
    /// Names the locked file and its taker.
    std::uint64_t lock = 0;
    std::uint64_t earlier_losses = 0;
    bool is_lost = false;
    bool is_closed = false;
    std::set<int> threads;
    /// Their changes fail too, but afterwards only a repeat of a refused update does. One may only
    /// be keeping a log, and would never take the lock that ends a file's staleness.
    std::set<int> guests;
    Uses uses;
  };

  [[nodiscard]] bool includes_caller(const Section& section) const;
  [[nodiscard]] bool has_caller_as_guest(const Section& section) const;

  const Services& services_;
  std::map<SectionId, Section> sections_;
  Uses stale_;
  std::uint64_t losses_ = 0;
  bool is_in_use_ = false;
  bool has_stray_commit_ = false;
};

}  // namespace perdure::files
