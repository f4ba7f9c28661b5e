#pragma once

#include "files/private/inodes.h"
#include "files/tree/named_file.h"

namespace perdure::files {

/// An open private file or folder. It keeps its inode alive.
class PrivateFile final : public NamedFile {
 public:
  PrivateFile(Opening opening, Inodes& inodes, Inode& inode);
  PrivateFile(const PrivateFile&) = delete;
  PrivateFile& operator=(const PrivateFile&) = delete;
  ~PrivateFile() override;

  /// Opens an inode that exists, with the checks and the truncation of open(2).
  static Result<FileRef> open(Opening opening, Inodes& inodes, Inode& inode);
  static void add_kind(Restorer& restorer, Services& services, Inodes& inodes);

  [[nodiscard]] Inode& inode() const { return inode_; }
  /// Another open file like this one, with none of its locks.
  [[nodiscard]] FileRef twin() const;

  /// One with no name may never have had a path in its file system.
  [[nodiscard]] bool anchors_paths() const override { return is_folder() || !path().removed(); }
  Result<FileRef> reopen(int flags) override;
  Result<std::size_t> write(Memo& memo, std::string_view bytes, Offset at) override;
  Result<Status> stat(Memo&) override { return inode_.status; }
  Result<> change(Memo& memo, const Change& change) override;
  Result<> allocate(Memo& memo, std::uint64_t offset, std::uint64_t size) override;
  Result<> punch_hole(Memo& memo, std::uint64_t offset, std::uint64_t size) override;
  Result<> lock(Memo& memo, int operation) override;
  Result<std::optional<RecordLock>> find_conflict(const Caller& caller, LockRange wanted) override;
  Result<> lock_records(const Caller& caller, LockRange lock, bool waits) override;
  [[nodiscard]] std::uint64_t lock_domain() const override { return inode_.status.inode; }
  [[nodiscard]] bool has_flock() const override { return lock_ != 0; }
  [[nodiscard]] Mapping mapping() const override;
  Result<std::uint64_t> share() override { return inodes_.share(inode_); }
  [[nodiscard]] std::optional<std::uint64_t> named_pipe() const override;
  [[nodiscard]] std::string_view kind() const override;

 private:
  Result<std::string> read_at(Memo& memo, std::uint64_t offset, std::size_t size) override;
  Result<Page> list(Memo& memo, const std::string& after) override;
  void save_own(SavedNamedFile& saved, Saver& saver) const override;
  void set_lock(int lock);

  Inodes& inodes_;
  Inode& inode_;
  /// LOCK_SH, LOCK_EX or 0.
  int lock_ = 0;
};

}  // namespace perdure::files
