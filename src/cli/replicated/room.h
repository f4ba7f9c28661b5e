#pragma once

#include "site/context.h"

namespace perdure::cli {

/// The members of a volume's shard that answer, each with the bytes that its disk can still take.
[[nodiscard]] std::map<NodeId, std::uint64_t> ask_for_room(const site::Context& context,
                                                           VolumeId volume);

/// What a copy of that folder takes on a disk.
Result<std::uint64_t> bytes_in(const Path& folder);

}  // namespace perdure::cli
