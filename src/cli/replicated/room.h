#pragma once

#include "site/context.h"

namespace perdure::cli {

/// The members of a volume's shard that answer, each with the bytes that its disk can still take.
[[nodiscard]] std::map<NodeId, std::uint64_t> ask_for_room(const site::Context& context,
                                                           VolumeId volume);

}  // namespace perdure::cli
