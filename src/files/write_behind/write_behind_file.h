#pragma once

#include <optional>

#include "files/mounts/mounted_file.h"
#include "files/write_behind/write_behind.h"

namespace perdure::files {

/// A file on a mount, in an image that has a WriteBehind. Under quirk::writes_behind a write
/// returns once it has started. A later one waits for its answer, but still follows and tells of
/// those.
class WriteBehindFile final : public MountedFile {
 public:
  WriteBehindFile(Opening opening, Mount& mount, HandleId handle, std::uint64_t object);

  /// Whether it may be a database of SQLite, or its log or journal.
  [[nodiscard]] bool is_sqlites() const;
  /// After the `write`s of one system call, which took `size` bytes: waits until they are made.
  Result<> await_write(Memo& memo, std::size_t size, Offset at);
  /// The same, but a failure leaves the file spoiled and the cursor moved.
  Result<> await_authored(Memo& memo);

  Result<std::size_t> write(Memo& memo, std::string_view bytes, Offset at) override;
  Result<Status> stat(Memo& memo) override;
  Result<> change(Memo& memo, const Change& change) override;
  Result<> sync(Memo& memo) override;
  Result<> flush(Memo& memo, Closing how) override;

 private:
  void save_own(SavedNamedFile& saved, Saver& saver) const override;
  void restore_own(const SavedNamedFile::Mounted& saved) override;
  Result<> settle_cursor(Memo& memo) override;
  Result<> wait_for_turn(Memo& memo) override;
  Result<std::string> fetch(Memo& memo, std::uint64_t offset, std::size_t size) override;

  Result<std::size_t> write_behind(Memo& memo, std::string_view bytes, Offset at);
  /// Fails a write at `offset` for an earlier one that was lost.
  Result<> check_earlier_writes(Memo& memo, std::uint64_t offset, std::string_view bytes);
  /// A buffered writer tries a refused write again as it closes, which must not pass either.
  Result<> allow_overwriting(Memo& memo, std::uint64_t offset, std::string_view bytes);
  Result<> note_removal_if_spoiled(Memo& memo);
  /// Waits for the file's writes, and fails if it is spoiled. With no asker that tells nobody.
  Result<> confirm_writes(Memo& memo, std::optional<Author> asker);
  [[nodiscard]] WriteBehind::Target target() const {
    return {handle(), MountedInode::of(first_status())};
  }

  WriteBehind& writes_;
  /// As far as it has seen the file to go. A write below that is taken to replace bytes.
  std::uint64_t known_size_ = first_status().size;
  /// Until the next read, another write, or too many repeats.
  std::optional<SavedNamedFile::Mounted::Refused> refused_;
  bool is_database_ = false;
};

}  // namespace perdure::files
