#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/file.h"

namespace perdure::kit::sqlite {

/// The seal that each page of a database should have. A page that the disk has left at an earlier
/// version passes its own seal, and only this shows it.
///
/// Each connection has its own, for the commit that it sees. They share a file beside the database,
/// which has the whole table as of one commit, and then the changes of each later one. The file is
/// only evidence: where it is missing or damaged nothing is checked, until a writer makes
/// it again. So no failure here is reported.
class SealTable {
 public:
  /// A commit is known by the first page, which counts them: commit_count.h.
  struct Commit {
    std::uint64_t hash = 0;
    std::uint32_t count = 0;
    friend bool operator==(const Commit&, const Commit&) = default;
  };
  /// Pages are numbered from 1. A seal of 0 stands for any.
  struct Change {
    std::uint32_t page = 0;
    std::uint32_t seal = 0;
  };

  [[nodiscard]] static Path file_of(const Path& database) { return Path(database) += "-seals"; }

  explicit SealTable(const Path& database) : path_(file_of(database)) {}

  /// The connection now sees that commit.
  void seek(Commit commit);
  [[nodiscard]] Commit sought() const { return sought_; }
  /// The same, unless the file has ended before it.
  [[nodiscard]] std::optional<Commit> reached() const { return reached_; }
  [[nodiscard]] bool allows(Change found) const;

  /// Just before a commit can become durable, so that a kill leaves none out. One that does not
  /// change the first page could not be told from the last, and removes the file.
  void prepare(std::optional<Commit> next, std::span<const Change> changes);
  /// Forgets whatever has been prepared since the commit that it has reached. For a writer.
  void retract();
  /// Replaces the file, by one for the commit that was sought: these on top of what it has reached.
  void rebuild(std::span<const Change> changes);
  /// Before the main file changes. The log has all that is not synced.
  void sync();
  void remove();

 private:
  /// False at the end.
  bool read_record();
  [[nodiscard]] bool is_file_current() const;
  void apply(std::span<const Change> changes);
  Result<> write_whole(Commit commit);
  void close();

  Path path_;
  Fd file_;
  /// Of the record that it has reached.
  std::uint64_t end_ = 0;
  std::vector<std::uint32_t> seals_;
  Commit sought_;
  std::optional<Commit> reached_;
};

}  // namespace perdure::kit::sqlite
