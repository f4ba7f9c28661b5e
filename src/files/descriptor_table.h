#pragma once

#include <map>
#include <set>

#include "files/file.h"
#include "files/saved.pb.h"

namespace perdure::files {

/// The hard RLIMIT_NOFILE: every descriptor's number is below it.
inline constexpr int descriptors_max = 65536;

/// One process's descriptors. A copy shares the open files, as after fork(2).
class DescriptorTable {
 public:
  struct Entry {
    FileRef file;
    bool close_on_exec = false;
  };

  /// EBADF if it is not open.
  [[nodiscard]] Result<FileRef> get(int number) const;
  /// The lowest free number from `lowest` on, or EMFILE.
  [[nodiscard]] Result<int> next_free(int lowest = 0) const;
  Result<int> add(FileRef file, bool close_on_exec, int lowest = 0);
  /// Closes whatever had this number.
  Result<> put(int number, FileRef file, bool close_on_exec);
  Result<FileRef> remove(int number);
  /// The number stays closed, but is not free until it is `put` or removed. So a program that was
  /// meant to inherit it does not reach another file by it.
  void reserve(int number) { reserved_.insert(number); }

  [[nodiscard]] Result<bool> close_on_exec(int number) const;
  Result<> set_close_on_exec(int number, bool close);
  /// Closes those marked close-on-exec.
  void on_exec();

  /// What holds this process's record locks on the file, or else null, for the caller to fill. As
  /// POSIX says, it is dropped when any descriptor of that file closes, and no child inherits it.
  [[nodiscard]] FileRef& record_locks(const File& file) {
    return locks_.holders[file.lock_domain()];
  }

  /// The same, only to look.
  [[nodiscard]] const File* find_record_locks(const File& file) const;

  [[nodiscard]] const std::map<int, Entry>& entries() const { return entries_; }
  /// Rises whenever a descriptor opens or closes. It is not saved.
  [[nodiscard]] std::uint64_t changes() const { return changes_; }
  /// The soft RLIMIT_NOFILE.
  [[nodiscard]] int limit() const { return limit_; }
  /// At most `descriptors_max`.
  void set_limit(int limit);

  [[nodiscard]] SavedTable save(Saver& saver) const;
  Result<> restore(const SavedTable& saved, Restorer& restorer);

 private:
  /// A copy is empty.
  struct Locks {
    Locks() = default;
    Locks(const Locks&) {}
    Locks& operator=(const Locks& other) {
      if (this != &other) holders.clear();
      return *this;
    }

    /// By File::lock_domain.
    std::map<std::uint64_t, FileRef> holders;
  };

  std::map<int, Entry> entries_;
  std::set<int> reserved_;
  /// Where the search for a free number starts, so that filling the table takes linear time.
  mutable int all_used_below_ = 0;
  std::uint64_t changes_ = 0;
  Locks locks_;
  /// Programs loop up to the soft limit to close descriptors, so it starts lower than the hard one.
  int limit_ = 4096;
};

}  // namespace perdure::files
