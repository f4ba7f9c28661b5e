#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/file.h"

struct sqlite3_file;

namespace perdure::kit::sqlite {

/// The file beside a database that holds the batches which SQLite has yet to commit, as one record
/// each. It starts over after each such commit.
///
/// A record is a salt, a checksum and a size, of 8 bytes each, and then its bytes. The salt is
/// drawn at each commit and saved by it, so a record is redone only on the state that it followed.
///
/// The records of one salt are a **segment**. During a background flush a second segment follows
/// the first, from whose salt and end its own salt and start are worked out.
class RedoLog {
  /// Through SQLite's VFS, which gives it the database's mode and syncs its name.
  using File = std::unique_ptr<sqlite3_file, void (*)(sqlite3_file*)>;

 public:
  struct Segment {
    std::uint64_t salt = 0;
    std::uint64_t start = 0;

    [[nodiscard]] Segment successor(std::uint64_t end) const;
  };

  /// A missing file holds nothing.
  class Reader {
   public:
    explicit Reader(const Path& database) : path_(file_of(database)) {}

    /// Reads all of it now. Otherwise it reads no further than the records go.
    Result<> load();
    /// For that segment and each after it: the bytes of its whole records, joined.
    Result<std::vector<std::string>> read_from(Segment segment);

   private:
    Result<> open();
    Result<bool> reaches(std::uint64_t offset, std::uint64_t count);

    Path path_;
    File file_{nullptr, nullptr};
    std::optional<std::uint64_t> size_;
    std::string bytes_;
  };

  [[nodiscard]] static Path file_of(const Path& database) { return Path(database) += "-redo"; }

  /// The file is made by the first `append`.
  explicit RedoLog(const Path& database) : path_(file_of(database)) {}

  /// Call it once the salt is durable.
  void start_over(std::uint64_t salt);
  /// Later records go into the next segment. The one before must be kept until that is saved.
  Segment begin_segment();
  /// Whether a record of this size would be written over the segment before.
  [[nodiscard]] bool would_reach_previous(std::size_t size) const;
  [[nodiscard]] bool has_started() const { return salt_.has_value(); }
  /// Whether even a failed `append` has come since.
  [[nodiscard]] bool is_used() const { return is_used_; }

  /// Copies the next record's bytes, in two parts.
  void stage(std::string_view first, std::string_view second);
  /// One write and one sync, on any thread. After ENOSPC the next record takes its place.
  Result<> append();

 private:
  static File open(const Path& path, int flags);
  Result<> grow(std::int64_t size);
  /// Whole blocks, from io::aligned_within.
  Result<> write(std::span<const char> blocks, std::int64_t offset);

  Path path_;
  File file_{nullptr, nullptr};
  std::optional<std::uint64_t> salt_;
  bool is_used_ = false;
  /// The same file, past the page cache, where the file system allows that. It saves a fifth of an
  /// append's CPU time.
  Fd direct_;
  /// What is to be written, in whole blocks: `tail_`, the next record, and zeros.
  std::span<char> staged_;
  std::string buffer_;
  std::size_t record_bytes_ = 0;
  /// What the last block has before `end_`.
  std::string tail_;
  /// Of the segment before, and of this one.
  std::uint64_t previous_start_ = 0;
  std::uint64_t start_ = 0;
  /// Where the next record goes.
  std::int64_t end_ = 0;
  /// The file has blocks up to here, so that a sync need not wait for the file system's journal.
  std::int64_t size_ = 0;
};

}  // namespace perdure::kit::sqlite
