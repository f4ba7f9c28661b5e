#pragma once

#include <optional>

#include "base/file.h"
#include "base/id.h"

namespace perdure::cli {

/// Remembers the IDs of large archives by a quick hash of their bytes. So an unchanged bundle is
/// only read, which is several times quicker than packing it and taking its SHA-256.
///
/// It is a cache of a fixed size, in one file. Any failure is a miss.
class ArchiveIds {
 public:
  ArchiveIds();

  /// Under XDG_CACHE_HOME.
  [[nodiscard]] Path folder() const { return file_.parent_path(); }
  /// Under a key that the file keeps.
  [[nodiscard]] FileId quick_hash(std::string_view bytes) const;
  [[nodiscard]] std::optional<FileId> find(FileId quick_hash) const;
  void add(FileId quick_hash, FileId id) const;

 private:
  Path file_;
  std::string key_;
};

}  // namespace perdure::cli
