#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "base/fd.h"
#include "base/result.h"

namespace perdure::host {

struct Found;

/// One file or folder, whatever its name is by now.
struct FileId {
  dev_t device = 0;
  ino_t inode = 0;
  /// In ns. Tells it from a later one with its inode. It is 0 if the file system does not say.
  std::uint64_t born = 0;

  /// As statx(2) finds it.
  static Result<FileId> at(int folder, const char* path);
  auto operator<=>(const FileId&) const = default;
};

/// Where a look-up may not go.
struct Bounds {
  /// The process sees something else at and under these paths.
  std::vector<std::string_view> covered;
  /// So no other name for them helps.
  std::vector<FileId> hidden;
  /// The thread has more rights than the process, which may do only what every user may.
  bool is_stranger = false;
  /// If set, it is shown each folder before anything of that is read, and then what is found in it.
  std::function<void(const Found&)> on_step;

  [[nodiscard]] bool hides(const Found& found) const;
  /// `how` as for access(2).
  [[nodiscard]] bool denies(const Found& found, int how) const;
};

/// A link or folder that a look-up has passed.
struct Step {
  /// For `born_ns`.
  static constexpr std::int64_t link = -1;

  /// Stands for its name in that very parent.
  std::int64_t name = 0;
  /// Stands for a folder's inode number, or a link's target.
  std::int64_t sign = 0;
  /// Its time of change if its times suggest a rename, and otherwise 0.
  std::int64_t renamed_ns = 0;
  /// It has had that name since then at least.
  std::int64_t there_by_ns = 0;
  /// Of a folder, or 0 if the file system does not say.
  std::int64_t born_ns = 0;
};

struct Found {
  /// Without links. If `fd` is empty, this is instead the covered path to carry on with.
  std::string path;
  /// Opened with O_PATH: a regular file, a folder or a link.
  Fd fd;
  struct stat status{};
  /// As site_data.h finds.
  bool is_site_data = false;
  /// If asked for: the steps to it, itself included, with their paths.
  std::vector<std::pair<std::string, Step>> way;
};

[[nodiscard]] std::int64_t nanoseconds(const timespec& time);

/// Resolves an absolute path one name at a time, so that every step is checked against `bounds`
/// and no link can be swapped in behind a check.
[[nodiscard]] Result<Found> look_up(std::string_view path, bool follow, const Bounds& bounds,
                                    bool notes_way = false);

[[nodiscard]] Result<std::string> link_target(const Found& link);

}  // namespace perdure::host
