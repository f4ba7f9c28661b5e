#pragma once

#include "servers/storage/owned/volume.h"

namespace perdure::servers {

/// Reads an owned volume's folder, or a copy of it, with no server. It changes nothing, and pays no
/// heed to modes. Paths are from the root.
class OwnedReader {
 public:
  static Result<OwnedReader> open(const Path& folder);

  /// The names in a folder, in order.
  [[nodiscard]] Result<std::vector<std::string>> list(const Path& path) const;
  /// A file's bytes, or a link's target.
  [[nodiscard]] Result<std::string> read(const Path& path) const;
  [[nodiscard]] Result<storage::owned::Node> find(const Path& path) const;

 private:
  std::unique_ptr<kit::sqlite::Database> database_;
  std::unique_ptr<storage::owned::Volume> volume_;
};

}  // namespace perdure::servers
