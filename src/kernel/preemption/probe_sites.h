#pragma once

#include <vector>

#include "kernel/memory/space.h"

namespace perdure::kernel {

/// A few places for probes that a thread may soon pass, which was seen at `start`.
///
/// It follows the code from there through direct jumps and branches, but never past a call, so it
/// takes no data for an instruction. That also leads out of an inner loop, to where passes are
/// rarer.
///
/// Generated code has none, since its generator may copy it. HotSpot's is the exception: that stays
/// where it is until it is overwritten.
[[nodiscard]] std::vector<Address> find_probe_sites(Space& space, Address start);

}  // namespace perdure::kernel
