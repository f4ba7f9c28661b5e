#pragma once

#include <set>
#include <tuple>

#include "kit/service.h"
#include "kit/sqlite/database.h"

namespace perdure::servers::storage {

/// The table `stale_handles`: those that have been answered with ESTALE. Their files may come back,
/// but a handle that worked again would leave a hole where its refused writes belong.
class StaleHandles {
 public:
  explicit StaleHandles(kit::sqlite::Database& database) : database_(database) {}

  /// At a start, and after a batch is undone.
  void load();
  [[nodiscard]] bool has(const kit::Call& call) const;
  /// Call it outside the operation, whose failure would undo it.
  void add(const kit::Call& call);
  void forget(const kit::Holder& holder, const kit::Object& object);
  /// Of one process, or of all.
  void forget_all(std::optional<ProcessId> process);

 private:
  kit::sqlite::Database& database_;
  std::set<std::tuple<ProcessId, HandleId, std::uint64_t>> handles_;
};

}  // namespace perdure::servers::storage
