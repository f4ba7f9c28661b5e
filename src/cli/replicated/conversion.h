#pragma once

#include <functional>

#include "names/names.pb.h"
#include "site/context.h"

// The caller of each of these holds the server's folder.

namespace perdure::cli {

/// Seeds the members of its shard from the folder of a pinned server. The volume stays the same,
/// and so do its handles. Once a quorum has whole copies, this sets the folder's data aside, and
/// gives its new path. The server is left stopped.
///
/// After a failure the server is pinned again. If that cannot be seen to, or this is interrupted,
/// the server may not start until this is repeated. The error says which.
Result<Path> convert_server(const site::Context& context, const site::Part& server,
                            const names::Entry& bound);

/// The same for a rebind, which has given the folder's data a new volume. `bind` is called once
/// that data has proved sound, and a failure after that is not taken back.
Result<Path> convert_new_volume(const site::Context& context, const site::Part& server,
                                VolumeId volume, std::function<Result<>()> bind);

/// The last step of those two, after the data has been set aside.
Result<> finish_conversion(const site::Part& server, VolumeId volume);

/// Fails if the folder has a database that no server or rebind has ever used.
Result<> check_is_not_blank(const site::Part& server);

/// Fails if the folder has the database of another kind of server.
Result<> check_kind_of_data(const site::Part& server);

/// Whether the folder has that volume's database.
Result<bool> holds_volume(const site::Part& server, VolumeId volume);

}  // namespace perdure::cli
