#pragma once

#include <optional>
#include <string>

#include "kit/copies/copy.h"
#include "kit/sqlite/database.h"

namespace perdure::kit::copies {

/// The marks in a copy's folder, as one look has found them.
struct Marks {
  /// Of `copy-unsound`, if it is there.
  std::optional<Verdict> verdict;
  std::string reason;
  bool is_partial = false;

  [[nodiscard]] Copy::Phase phase() const;
  [[nodiscard]] std::string trouble() const;
  /// A check or a read has failed, and no fetch has touched it. So it is whole if it passes every
  /// check.
  [[nodiscard]] bool is_suspect() const;
  /// It has the volume as of some record, but for any damage that the checks will show.
  [[nodiscard]] bool may_be_salvaged() const;
};

/// What a copy's folder has besides a pinned server's files.
///
/// | `copy` | Its format, its volume and their checksum. Readers and fetches lock it |
/// | `copy-writer` | Locked by the Copy or the server that has it open |
/// | `copy-unsound` | It needs a fetch. It has a Verdict, and the reason in words |
/// | `copy-partial` | A fetch has begun, and it has not been whole since |
/// | `copy-digest` | Its latest |
/// | `copy-losses` | losses.h |
/// | `copy-spool` | spool.h |
/// | `copy-spool-*` | Earlier spools, which are kept until the copy is whole again |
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

  Result<std::vector<Path>> kept_spools() const;
  /// The spool, if there is one, becomes one of those.
  Result<> keep_spool() const;
  Result<> remove_kept_spools() const;

  /// True too if that cannot be found out, since a copy must never be opened as a pinned server's.
  [[nodiscard]] bool is_copy() const;
  /// It is whole, and its spool may have records that its data lacks.
  Result<bool> has_put_off_records() const;
  /// Fails with EBADMSG if that file is damaged.
  [[nodiscard]] Result<VolumeId> volume() const;
  Result<> set_volume(VolumeId volume) const;
  /// Brings it to the present format.
  Result<> upgrade() const;

  // These fail with EBUSY, and do not wait.
  [[nodiscard]] Result<Hold> lock_to_write() const;
  [[nodiscard]] Result<Hold> lock_to_read() const;
  [[nodiscard]] Result<Hold> lock_to_fetch() const;

  Result<Marks> marks() const;
  /// Fails with ESTALE, and the trouble.
  Result<> check_whole() const;
  /// The first verdict stands.
  Result<> mark_unsound(Verdict verdict, std::string_view reason) const;
  Result<> mark_partial() const;
  Result<> mark_fetched() const;
  Result<> mark_whole() const;

  /// One that is missing or cannot be read is taken again.
  [[nodiscard]] Digest digest() const;
  Result<> set_digest(Digest digest) const;
  /// When that was set or else the folder was made, since 1970.
  [[nodiscard]] Duration digest_time() const;

 private:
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
