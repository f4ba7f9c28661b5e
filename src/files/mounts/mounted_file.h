#pragma once

#include <memory>
#include <vector>

#include "files/mounts/mount.h"
#include "files/tree/named_file.h"

namespace perdure::files {

/// A file or folder of a storage server. The server knows the handle; the cursor is kept here.
/// A write returns once it has started. LostWrites says who is told of its failure.
class MountedFile final : public NamedFile {
 public:
  /// Takes over the handle. `object` is the server's number for the file.
  MountedFile(Opening opening, Mount& mount, HandleId handle, std::uint64_t object);
  MountedFile(const MountedFile&) = delete;
  MountedFile& operator=(const MountedFile&) = delete;
  ~MountedFile() override;

  static void add_kind(Restorer& restorer, Services& services,
                       const std::vector<std::unique_ptr<Mount>>& mounts);

  [[nodiscard]] Mount& mount() const { return mount_; }
  [[nodiscard]] HandleId handle() const { return handle_; }
  /// The path by which its server knows it, wherever it is.
  [[nodiscard]] std::string own_path() const { return fmt::format("/@{}", object_); }
  /// Whether it may be a database of SQLite, or its log or journal.
  [[nodiscard]] bool is_sqlites() const;

  [[nodiscard]] bool anchors_paths() const override { return true; }
  Result<> refresh_path(Memo& memo) override;
  Result<std::size_t> write(Memo& memo, std::string_view bytes, Offset at) override;
  Result<> await_write(Memo& memo, std::size_t size, Offset at) override;
  Result<Status> stat(Memo& memo) override;
  Result<> change(Memo& memo, const Change& change) override;
  Result<> allocate(Memo& memo, std::uint64_t offset, std::uint64_t size) override;
  Result<> sync(Memo& memo) override;
  Result<> flush(Memo& memo, Closing how) override;
  Result<> lock(Memo& memo, int operation) override;
  Result<std::optional<RecordLock>> find_conflict(const Caller& caller, LockRange wanted) override;
  Result<> lock_records(const Caller& caller, LockRange lock, bool waits) override;
  [[nodiscard]] std::uint64_t lock_domain() const override;
  [[nodiscard]] Mapping mapping() const override;
  [[nodiscard]] bool is_outward() const override { return true; }
  [[nodiscard]] std::string_view kind() const override;

 private:
  Result<std::string> read_at(Memo& memo, std::uint64_t offset, std::size_t size) override;
  Result<Page> list(Memo& memo, const std::string& after) override;
  void save_own(SavedNamedFile& saved, Saver& saver) const override;
  Result<> settle_cursor(Memo& memo) override;
  Result<std::string> fetch(Memo& memo, std::uint64_t offset, std::size_t size);
  /// A buffered writer tries a refused write again as it closes, which must not pass either.
  Result<> allow_overwriting(Memo& memo, std::uint64_t offset, std::string_view bytes);
  /// For what the program did earlier through other handles, and this one's calls must follow.
  Result<> wait_for_turn(Memo& memo);
  Result<> note_removal_if_spoiled(Memo& memo);
  /// Waits for the file's writes, and fails if it is spoiled. With no asker that tells nobody.
  Result<> confirm_writes(Memo& memo, std::optional<Author> asker);
  /// An I/O error may mean that the image's locks are lost, which the next write must then say.
  template <typename T>
  Result<T> noting_loss(Result<T> result);
  [[nodiscard]] WriteBehind::Target target() const {
    return {handle_, MountedInode::of(first_status())};
  }

  Mount& mount_;
  WriteBehind& writes_;
  ServerLocks& locks_;
  HandleId handle_;
  std::uint64_t object_;
  /// As far as it has seen the file to go. A write below that is taken to replace bytes.
  std::uint64_t known_size_ = first_status().size;
  /// Until the next read, another write, or too many repeats.
  std::optional<SavedNamedFile::Mounted::Refused> refused_;
  /// From its first flock(2) on.
  std::optional<LockOwner> lock_owner_;
  bool is_database_ = false;
};

}  // namespace perdure::files
