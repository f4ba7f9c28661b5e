#pragma once

#include "base/time.h"

namespace perdure::names {

/// A shard's owner begins reads only for this long after it has asked a quorum, whose answer brings
/// their fences. So a server waits this long if an owner may have missed its fence.
inline constexpr Duration read_lease = 250ms;

}  // namespace perdure::names
