#pragma once

#include <vector>

#include "servers/storage/files/objects.h"
#include "servers/storage/log/intent_log.h"

namespace perdure::servers::storage {

/// Stands for a file with that size and time, under that path from the root.
[[nodiscard]] std::uint64_t version_of(std::string_view identity, const Stamp& stamp,
                                       std::string_view path);

/// What files were like as a gap between two servers began. A file's time of change shows a write
/// that kept an older time, as by `cp -p`, but also a backup by links or a `chmod`. Only these
/// versions tell the two apart.
class GapVersions {
 public:
  GapVersions(kit::sqlite::Database& database, const Tree& tree, Objects& objects)
      : database_(database), tree_(tree), objects_(objects) {}

  /// At a clean stop: notes the files that `is_wanted` picks, at and below `paths` in turn, for as
  /// long as a stop can wait.
  void survey(const std::vector<std::string>& paths,
              const std::function<bool(const Inode& file)>& is_wanted);
  /// At the start after it: the survey says nothing of later changes.
  void end_survey(std::int64_t ended_ns);
  /// At the start after a crash: notes the open files, and those whose names were being changed.
  /// The server itself may have been the last to touch them.
  void note_crash(std::int64_t began_ns, std::int64_t ended_ns, const std::vector<Edit>& log);
  /// Forgets what no holder needs, and reads the rest.
  void load();

  /// Whether the file is as it was before its last change of status.
  [[nodiscard]] bool has(const Inode& file, const Status& status) const;
  /// Whether it has been as it is, under this path, as any gap began.
  [[nodiscard]] bool has_had(const Inode& file, const Status& status) const;
  /// For a file in a copy of the root that was made by then: whether it has the bytes that a survey
  /// found at its path. Empty if that cannot be told.
  [[nodiscard]] std::optional<bool> is_true_copy(const Inode& file, std::int64_t copied_ns) const;

 private:
  struct Versions {
    /// They count for the times of change between these. A survey has 0 for the first.
    std::int64_t since_ns = 0;
    std::int64_t until_ns = 0;
    /// Sorted.
    std::vector<std::uint64_t> hashes;
  };

  void save(Versions versions);
  [[nodiscard]] bool is_among(const Versions& known, const Inode& file, const Status& status) const;

  kit::sqlite::Database& database_;
  const Tree& tree_;
  Objects& objects_;
  std::vector<Versions> known_;
};

}  // namespace perdure::servers::storage
