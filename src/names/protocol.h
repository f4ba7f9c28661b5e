#pragma once

#include <string_view>

#include "base/time.h"

namespace perdure::names {

inline constexpr std::string_view register_service = "names.register/3";
inline constexpr std::string_view table_service = "names.table/2";
/// Dialling it makes a replica read the control store. It closes the link once it has.
inline constexpr std::string_view reread_service = "names.reread/2";
inline constexpr std::string_view peer_service = "names.peer/3";
/// Served by nodes: the table that each keeps.
inline constexpr std::string_view recall_service = "names.recall/3";

/// Each client keeps this many replicas, so that losing one costs no time.
inline constexpr std::size_t replicas_per_client = 2;
inline constexpr std::size_t replicas_max = 15;

inline constexpr Duration table_heartbeat = 1s;
inline constexpr Duration server_heartbeat = 5s;
/// A server that commits says so this often, so most old copies are refused even after their
/// shard's loss has been accepted.
inline constexpr Duration progress_period = 500ms;
/// A replica that still answers a server this long after admitting it has told the nodes, even
/// those that had lost it.
inline constexpr Duration telling_time = 2s;
/// A link that misses this many heartbeats is given up.
inline constexpr int missed_heartbeats_max = 4;

}  // namespace perdure::names
