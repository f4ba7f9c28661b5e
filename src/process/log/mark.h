#pragma once

#include "calls/rpc.h"

namespace perdure::process {

/// How many entries a life has recorded.
using calls::Mark;

}  // namespace perdure::process
