#pragma once

#include <optional>
#include <string>

#include "kit/copies/copy.h"
#include "kit/sqlite/database.h"

namespace perdure::kit::copies {

/// What a copy's folder has besides a pinned server's files.
///
/// | `copy` | Its format, its volume and their checksum. Readers and fetches lock it |
/// | `copy-writer` | Locked by the Copy or the server that has it open |
/// | `copy-unsound` | It needs a fetch. The text says why |
/// | `copy-partial` | A fetch has begun, and it has not been whole since |
/// | `copy-digest` | Its latest |
/// | `copy-losses` | losses.h |
/// | `copy-spool` | spool.h |
/// | The table `kit_copy` | The last record that the database and the objects have |
class Folder {
 public:
  /// It also covers the records: sqlite/record.h. 2 brought the checksum, and format 2 of the
  /// objects. 3 brought numbered texts and `kit_lay_over`.
  static constexpr std::uint64_t format = 3;

  explicit Folder(Path path) : path_(std::move(path)) {}

  [[nodiscard]] const Path& path() const { return path_; }
  [[nodiscard]] Path database() const;
  [[nodiscard]] Result<std::unique_ptr<sqlite::Database>> open_database(
      sqlite::Database::Mode mode = sqlite::Database::Mode::read_write) const {
    return sqlite::Database::open(database(), mode);
  }
  [[nodiscard]] Path spool() const { return path_ / "copy-spool"; }

  [[nodiscard]] bool is_copy() const { return has("copy"); }
  /// It is whole, and its spool may have records that its data lacks.
  [[nodiscard]] bool has_put_off_records() const {
    return has(spool().filename().c_str()) && phase() == Copy::Phase::whole;
  }
  /// Fails with EBADMSG if that file is damaged.
  [[nodiscard]] Result<VolumeId> volume() const;
  Result<> set_volume(VolumeId volume) const;
  /// Brings it to the present format.
  Result<> upgrade() const;

  // These fail with EBUSY, and do not wait.
  [[nodiscard]] Result<Hold> lock_to_write() const;
  [[nodiscard]] Result<Hold> lock_to_read() const;
  [[nodiscard]] Result<Hold> lock_to_fetch() const;

  [[nodiscard]] Copy::Phase phase() const;
  [[nodiscard]] std::string trouble() const;
  /// Fails with ESTALE, and the trouble.
  Result<> check_whole() const;
  /// The first reason stands.
  Result<> mark_unsound(std::string_view why) const;
  /// The same, if it ends at one record and the log begins after a later one.
  Result<> mark_behind(std::uint64_t applied, std::uint64_t trimmed) const;
  /// The same, for a check that has failed.
  Result<> mark_damaged(std::string_view why) const;
  /// It has that mark, and no fetch has touched it. So it is whole if it passes every check.
  [[nodiscard]] bool may_appeal() const;
  /// It has the volume as of some record, but for any damage that the checks will show.
  [[nodiscard]] bool may_be_salvaged() const;
  Result<> mark_partial() const;
  Result<> mark_fetched() const;
  Result<> mark_whole() const;

  [[nodiscard]] Digest digest() const;
  Result<> set_digest(Digest digest) const;
  /// When that was set or else the folder was made, since 1970.
  [[nodiscard]] Duration digest_time() const;

 private:
  [[nodiscard]] bool has(const char* name) const;
  Result<> mark(const char* name, std::string_view text) const;
  Result<> unmark(const char* name) const;
  Result<Hold> lock(const char* name, int flags, int operation) const;

  Path path_;
};

/// The row of `kit_copy`.
struct Progress {
  Stamp stamp;
  /// The parts so far of a batch whose last has not come.
  std::string parts;

  /// Fails with ENODATA if the database is empty, and as damage if it is not a copy's.
  static Result<Progress> read(sqlite::Database& database);
  /// Makes the table too.
  void create(sqlite::Database& database) const;
  void save(sqlite::Database& database) const;
};

}  // namespace perdure::kit::copies
