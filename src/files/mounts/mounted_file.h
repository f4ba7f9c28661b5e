#pragma once

#include <memory>
#include <vector>

#include "files/mounts/mount.h"
#include "files/tree/named_file.h"

namespace perdure::files {

using Mounts = std::vector<std::unique_ptr<Mount>>;

/// A file or folder of a storage server. The server knows the handle; the cursor is kept here.
/// Each `write` is one call, and returns that call's outcome, unless EarlyWrites takes it.
class MountedFile : public NamedFile, public std::enable_shared_from_this<MountedFile> {
 public:
  /// Takes over the handle. `object` is the server's number for the file.
  MountedFile(Opening opening, Mount& mount, HandleId handle, std::uint64_t object);
  MountedFile(const MountedFile&) = delete;
  MountedFile& operator=(const MountedFile&) = delete;
  ~MountedFile() override;

  static void add_kind(Restorer& restorer, Services& services, const Mounts& mounts);

  [[nodiscard]] Mount& mount() const { return mount_; }
  [[nodiscard]] HandleId handle() const { return handle_; }
  /// The path by which its server knows it, wherever it is.
  [[nodiscard]] std::string own_path() const { return fmt::format("/@{}", object_); }
  using NamedFile::set_cursor;

  [[nodiscard]] bool anchors_paths() const override { return true; }
  Result<> refresh_path(Memo& memo) override;
  Result<FileRef> open_parent(Memo& memo) override { return mount_.open_parent(memo, *this); }
  Result<std::size_t> write(Memo& memo, std::string_view bytes, Offset at) override;
  [[nodiscard]] std::size_t unfinished_write(const Memo& memo) const override;
  Result<std::size_t> finish_write(Memo& memo) override;
  /// A write has succeeded. `end` is the offset after it, unless it was an append.
  void note_written(Offset end, const calls::Outcome& outcome);
  /// The unfinished write, or null.
  [[nodiscard]] std::shared_ptr<PendingWrite> pending_write(const Memo& memo) const;
  Result<Status> stat(Memo& memo) override;
  Result<> change(Memo& memo, const Change& change) override;
  Result<> allocate(Memo& memo, std::uint64_t offset, std::uint64_t size) override;
  Result<> punch_hole(Memo& memo, std::uint64_t offset, std::uint64_t size) override;
  Result<> sync(Memo& memo) override;
  Result<> flush(Memo& memo, Closing how) override;
  Result<> lock(Memo& memo, int operation) override;
  Result<std::optional<RecordLock>> find_conflict(const Caller& caller, LockRange wanted) override;
  Result<> lock_records(const Caller& caller, LockRange lock, bool waits) override;
  [[nodiscard]] std::uint64_t lock_domain() const override;
  [[nodiscard]] bool has_flock() const override;
  [[nodiscard]] Mapping mapping() const override;
  [[nodiscard]] bool is_outward() const override { return true; }
  [[nodiscard]] std::string_view kind() const override;

  struct Snapshot {
    FileId id;
    std::uint64_t size = 0;
    calls::Capability capability;
  };
  /// The image has it open for writing, or it is SQLite's. A shared mapping must then show writes.
  [[nodiscard]] bool expects_writes(const Caller& caller);
  /// Makes any later change show in its times, even a store through a mapping on its server's host.
  Result<> settle_times(Memo& memo);
  /// The rest of this system call's reads are to be steady, as PERDURE_OP_READ has it.
  static void read_steadily(Memo& memo);
  /// For a mapping that is made in this step. `copied_bytes_max` is as in PERDURE_OP_SNAPSHOT.
  Result<Snapshot> take_snapshot(Memo& memo, std::int64_t copied_bytes_max);
  /// The same for MAP_SHARED of the bytes before `end`, which it guards first.
  Result<Snapshot> share_snapshot(Memo& memo, std::int64_t end);

 protected:
  /// For a checkpoint's index into Spec.mounts.
  static Result<Mount*> find_mount(const Mounts& mounts, std::size_t index);
  /// For a subclass that is a kind of its own.
  template <typename Kind>
  static Result<std::shared_ptr<Kind>> restore(Opening opening,
                                               const SavedNamedFile::Mounted& saved,
                                               const Mounts& mounts) {
    Mount& mount = *TRY(find_mount(mounts, saved.mount()));
    auto file =
        std::make_shared<Kind>(std::move(opening), mount, HandleId{saved.handle()}, saved.object());
    file->restore_own(saved);
    return file;
  }

  void save_own(SavedNamedFile& saved, Saver& saver) const override;
  virtual void restore_own(const SavedNamedFile::Mounted& saved);
  Result<> settle_cursor(Memo& memo) override;
  virtual Result<std::string> fetch(Memo& memo, std::uint64_t offset, std::size_t size);
  /// For what the program did earlier through other handles, and this one's calls must follow.
  virtual Result<> wait_for_turn(Memo& memo);

  [[nodiscard]] bool appends() const { return (flags() & O_APPEND) != 0; }
  /// An append pays no heed to `offset`.
  [[nodiscard]] Result<calls::Operation> make_write(std::string_view bytes,
                                                    std::uint64_t offset) const;
  /// An I/O error may mean that the image's locks are lost, which a change elsewhere must then say.
  template <typename T>
  Result<T> noting_loss(Result<T> result) {
    if (!result && result.error().code == EIO) locks().doubt();
    return result;
  }
  [[nodiscard]] ServerLocks& locks() const { return mount_.locks(); }

 private:
  /// Whether its reads and writes may part from their system calls. Under a lock the server must
  /// see each, and may refuse it.
  [[nodiscard]] bool may_gather() const;
  Result<CallId> start_write(calls::Operation write, const ServerLocks::Confirmation& others);
  /// For one that its server has refused after a gap.
  Result<> write_again(Memo& memo, const std::shared_ptr<PendingWrite>& write);
  Result<std::string> read_at(Memo& memo, std::uint64_t offset, std::size_t size) override;
  Result<Page> list(Memo& memo, const std::string& after) override;
  /// Under this a Memo holds its PendingWrite.
  [[nodiscard]] Key write_key() const { return Key("write", handle_.value()); }

  Mount& mount_;
  HandleId handle_;
  std::uint64_t object_;
  /// From its first flock(2) on.
  std::optional<LockOwner> lock_owner_;
};

}  // namespace perdure::files
