#pragma once

#include <cstdint>
#include <vector>

#include "files/file.h"
#include "files/state.pb.h"

namespace perdure::files {

/// Which file of which server.
struct MountedInode {
  std::uint64_t device = 0;
  std::uint64_t inode = 0;

  [[nodiscard]] static MountedInode of(const Status& status) {
    return {status.device, status.inode};
  }
  bool operator==(const MountedInode&) const = default;
};

/// The writes that failed after they had returned. On Linux the write itself would have failed, so
/// each failure is owed to its author, and telling anybody else does not settle it.
///
/// A file is *spoiled* from a failure until its author has been told and it is written again, or
/// until it is emptied or removed. Nothing confirms a spoiled file.
class LostWrites {
 public:
  explicit LostWrites(outside::Outside& outside) : outside_(outside) {}

  /// `handle` is 0 if it has been closed.
  void add(MountedInode file, HandleId handle, Author author, int error);
  [[nodiscard]] bool empty() const { return losses_.empty(); }
  void clear() { losses_.clear(); }

  /// Fails if the file is spoiled.
  Result<> check(MountedInode file) const;
  /// The same, and that tells the author if it is the one who asks. With no thread, the process
  /// asks for all of its own.
  Result<> confirm(MountedInode file, Author asker);
  /// Also fails for the other files of its server whose authors have not been told.
  Result<> confirm_server(MountedInode file, Author asker);
  /// Before a write. It fails once for each loss in this file of which the asker's process is the
  /// author, and that *warns* it.
  Result<> warn_author(MountedInode file, Author asker);
  /// For a write that has yet to return: fails as it did, and forgets that.
  Result<> withdraw(HandleId handle, Author author);
  /// Before a read: the same, and it fails for anybody else until the author knows.
  Result<> allow_reading(MountedInode file, Author asker);
  /// Before a file that may be the only good copy is removed, replaced, shortened or overwritten. A
  /// loss that its author does not know of refuses that: to the author once, and to any other
  /// process always.
  Result<> allow_destroying(MountedInode victim, Author asker);

  void on_written(MountedInode file);
  void on_emptied(MountedInode file);
  /// An open file is found to have no name.
  void on_unnamed(MountedInode file);
  void on_removed(MountedInode file);
  void on_closed(HandleId handle);
  void on_thread_ended(int thread);
  /// The new program knows nothing of the old one's writes, so the guards treat it as a stranger.
  void on_exec(int process);
  /// True if the process has not been told of a loss of its own, which its status must then say.
  bool on_process_ended(int process);

  /// To the operator, of a failure that the program was not told of. It does nothing for 0.
  void report(int error);
  /// For an image that ends: fails as the first such write did.
  Result<> check_all_told();
  [[nodiscard]] bool has_untold() const;

  void save(SavedWrites& saved) const;
  void restore(const SavedWrites& saved);

 private:
  struct Loss {
    MountedInode file;
    /// 0 once it is closed. Anybody may then stand in for the author.
    HandleId handle;
    Author author;
    int error = 0;
    bool is_told = false;
    bool is_warned = false;
    /// `allow_destroying` has refused the author's process.
    bool has_refused_author = false;
    /// Its file has no name, so its number is free once it is closed.
    bool is_removed = false;

    [[nodiscard]] bool is_known() const { return is_told || is_warned; }
    [[nodiscard]] bool is_by_program_of(Author asker) const {
      return author.process == asker.process && author.thread != Author::replaced;
    }
    [[nodiscard]] bool is_owed_to(Author asker) const;
  };

  template <typename Matches>
  Result<> tell(Author asker, Matches matches);
  void report_if_untold(const Loss& loss);

  outside::Outside& outside_;
  /// Oldest first.
  std::vector<Loss> losses_;
  int first_untold_error_ = 0;
};

}  // namespace perdure::files
