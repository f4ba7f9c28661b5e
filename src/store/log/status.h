#pragma once

#include "store/log/replica.h"

// What a node tells others of a replica. Nothing here changes one.
namespace perdure::store {

[[nodiscard]] ShardStatus status_of(const Replica& replica, const ReplicaContext& context);

/// Whether it has no owner, and cannot get one with the members that are in touch.
[[nodiscard]] bool lacks_quorum(const Replica& replica);

/// What the disks of the best placed quorum can still take.
[[nodiscard]] std::uint64_t room_bytes_of(const Replica& replica, const DiskRoom& room);

/// Whether it leads, and some member that keeps up has yet to sync all that it has written.
[[nodiscard]] bool is_spreading(const Replica& replica);
/// For an owner: how far each replica has the log.
[[nodiscard]] std::string describe_progress(const Replica& replica);

}  // namespace perdure::store
