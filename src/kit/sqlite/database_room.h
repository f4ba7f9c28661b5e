#pragma once

#include <memory>

#include "io/reserve.h"
#include "kit/sqlite/database.h"

namespace perdure::kit::sqlite {

/// Of the free pages within its file.
[[nodiscard]] std::uint64_t unused_bytes(Database& database);

/// For a copy of a replicated volume, just after a flush. Gives the free pages back to the disk, if
/// they matter to it and the rest is quick to rewrite.
Result<> shrink_copy(Database& database);

/// Keeps a database able to start, and to commit what frees space, on a full disk. Use it between
/// transactions.
class DatabaseRoom {
 public:
  /// Before the database is opened, which takes some space.
  static Result<std::unique_ptr<DatabaseRoom>> open(const Path& folder);
  /// Makes the folder's reserve ahead of a server, which would wait for its two syncs. It does
  /// nothing unless the disk is roomy.
  static void prepare(const Path& folder);
  explicit DatabaseRoom(std::unique_ptr<io::Disk> disk);

  /// Refills the reserve, and says whether there is room beyond it, on the disk or within the file.
  [[nodiscard]] bool has_room(Database& database);
  /// It is so small beside the disk that it may grow into the room that larger volumes must leave.
  [[nodiscard]] bool is_small(Database& database) const;
  /// False if nothing is left of it.
  bool draw_on_reserve();
  /// How much may be confirmed before the database has taken it. The reserve covers that.
  [[nodiscard]] std::size_t deferred_bytes_max() const;
  /// So little is free that the log should start over after each commit, and not grow.
  [[nodiscard]] bool is_tight() const;
  /// So much is free that more may be confirmed than the reserve covers.
  [[nodiscard]] bool is_roomy() const;
  /// As of the last `look`.
  [[nodiscard]] std::uint64_t free_bytes() const { return level_.disk.free_bytes; }
  /// Refills the reserve, and notes what is free.
  void look();
  /// After a checkpoint. On a tight disk, it gives back the free pages of a file that has few
  /// others.
  [[nodiscard]] Result<> tidy(Database& database);

 private:
  std::unique_ptr<io::Disk> disk_;
  io::Reserve reserve_;
  io::Reserve::Level level_;
};

}  // namespace perdure::kit::sqlite
