#pragma once

#include "kit/service.h"
#include "servers/storage/owned/volume.h"

namespace perdure::servers::storage::owned {

/// PERDURE_OP_AWAIT_CHANGE, for a mapping that was made before the volume was converted. Its guard
/// now stops every write, but the host may have made one until then. So this compares the bytes
/// once, and fails with EOPNOTSUPP if they are the same.
Result<kit::Outcome> check_mapping(const kit::Call& call, Volume& volume);

}  // namespace perdure::servers::storage::owned
