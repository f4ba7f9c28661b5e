#pragma once

#include "files/mounts/mounted_file.h"

namespace perdure::files {

class WalIndex;

/// The `-shm` file of an SQLite database in WAL mode. Its users map it and store into it, which no
/// two machines can do together.
///
/// But SQLite throws its bytes away whenever it finds no other user. So one image takes all the
/// locks on the server's file, and keeps the bytes and its own connections' locks in a private one.
/// It is an ordinary mounted file until it is locked as SQLite locks it.
class WalIndexFile final : public MountedFile {
 public:
  using MountedFile::MountedFile;

  static void add_kinds(Restorer& restorer, Services& services, const Mounts& mounts);
  /// Lets others into each database that none of the image's processes has locked any more. A
  /// forked child may still have the file open, but has inherited no lock.
  static void release_unused(Services& services);

  Result<std::size_t> write(Memo& memo, std::string_view bytes, Offset at) override;
  Result<Status> stat(Memo& memo) override;
  Result<> change(Memo& memo, const Change& change) override;
  Result<> allocate(Memo& memo, std::uint64_t offset, std::uint64_t size) override;
  Result<std::optional<RecordLock>> find_conflict(const Caller& caller, LockRange wanted) override;
  Result<> lock_records(const Caller& caller, LockRange lock, bool waits) override;
  [[nodiscard]] std::uint64_t lock_domain() const override;
  Result<std::uint64_t> share() override;
  [[nodiscard]] std::string_view kind() const override;

 private:
  Result<std::string> fetch(Memo& memo, std::uint64_t offset, std::size_t size) override;
  void save_own(SavedNamedFile& saved, Saver& saver) const override;

  /// Does so if SQLite begins its use with that lock, or goes on after others were let in. EAGAIN
  /// if another process has the database.
  Result<> take_over(Memo& memo, const LockRange& lock);
  /// The private file, or null until then.
  [[nodiscard]] File* own() const;

  std::shared_ptr<WalIndex> index_;
};

}  // namespace perdure::files
