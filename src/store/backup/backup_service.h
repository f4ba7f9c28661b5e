#pragma once

#include <string_view>

#include "io/loop.h"
#include "io/network.h"

namespace perdure::store {

class BlobStore;
class Identity;
class ReplicaTable;

inline constexpr std::string_view backup_service_name = "store.backup/2";
/// No backup holds up a node's commits for longer, whatever becomes of its command.
inline constexpr Duration backup_hold_max = 750ms;

/// A node's end of backup.proto, for as long as the Hold lasts.
Hold serve_backups(io::Loop& loop, io::Port& port, ReplicaTable& replicas, BlobStore& blobs,
                   const Identity& identity);

}  // namespace perdure::store
