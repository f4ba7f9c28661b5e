#pragma once

#include <set>
#include <string>

#include "kit/sqlite/database.h"
#include "servers/storage/files/objects.h"

namespace perdure::servers::storage {

/// What each lock's holder last found or left at the paths that it has opened. A copy of the root
/// keeps no identities and no times of change, so after a crash only these bytes show that a path
/// has come to lead to another file.
class SeenFiles {
 public:
  SeenFiles(kit::sqlite::Database& database, const Tree& tree) : database_(database), tree_(tree) {}

  Result<> start();
  /// After a rollback.
  void load();

  /// From a holder's first `note` until `forget_all`.
  [[nodiscard]] bool watches(ProcessId process) const { return watched_.contains(process); }
  /// Unless the file `is_settled`, its bytes or its name are about to change, so it is forgotten.
  void note(ProcessId process, const Inode& file, bool is_settled);
  /// Also forgets what is below that path.
  void forget(ProcessId process, const std::string& path);
  void forget_all(ProcessId process);

  /// Each file whose bytes are not those that a holder last saw at its path.
  void each_other(const std::function<void(ProcessId holder, const Inode& file)>& visit);

 private:
  kit::sqlite::Database& database_;
  const Tree& tree_;
  std::set<ProcessId> watched_;
  std::size_t notes_ = 0;
};

}  // namespace perdure::servers::storage
