#pragma once

#include "store/log/context.h"
#include "store/log/log.h"
#include "store/log/roster.h"

namespace perdure::store {

/// Notices when the end of a log keeps its shard from having an owner.
///
/// If a blob of an entry that only we have has rotted, nobody can copy our log, and yet their
/// proofs and elections may need to. The replica must then give the entry up, and start again as if
/// its disk were lost.
class TailWatch {
 public:
  /// Call it at each tick. Returns the first entry to give up, once that is due.
  [[nodiscard]] std::optional<std::uint64_t> tick(const ReplicaContext& context, const Log& log,
                                                  const Roster& roster, bool has_owner);

 private:
  /// For how long the shard has had every member and no owner, since the tail was last looked at.
  Ticks ownerless_ticks_ = 0;
};

}  // namespace perdure::store
