#pragma once

#include "files/mounts/mounted_file.h"

namespace perdure::files {

/// A `-journal` or `-wal` that was opened under quirk::held_sqlite_records. SQLite writes each of
/// their records in two or three pieces, which this sends as one call, at the last. Once its
/// process is converted it sends what it still holds, and holds nothing more.
class SqliteLogFile final : public MountedFile {
 public:
  using MountedFile::MountedFile;

  [[nodiscard]] static bool is_its_name(std::string_view path) {
    return path.ends_with("-journal") || path.ends_with("-wal");
  }
  static void add_kind(Restorer& restorer, Services& services, const Mounts& mounts);

  Result<std::size_t> write(Memo& memo, std::string_view bytes, Offset at) override;
  Result<> flush(Memo& memo, Closing how) override;
  [[nodiscard]] std::string_view kind() const override;

 private:
  Result<> wait_for_turn(Memo& memo) override;
  void save_own(SavedNamedFile& saved, Saver& saver) const override;

  [[nodiscard]] bool is_wal() const { return path().text().ends_with("-wal"); }
  /// Whether SQLite follows a write of this size at once with more of the same record.
  [[nodiscard]] bool leaves_record_open(std::size_t size, std::uint64_t offset) const;
  /// For a write that is not held.
  void note_sent(std::size_t size, std::uint64_t offset);
  /// Writes what is held, if anything, and `rest` after it.
  Result<> send_held(Memo& memo, std::string_view rest = {});

  /// The offset after the last write, or 0 if that was sent and left its record unfinished.
  std::uint64_t end_ = 0;
  /// The pieces that come just before that, and have not been sent.
  std::string held_;
};

}  // namespace perdure::files
