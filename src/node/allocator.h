#pragma once

namespace perdure::node {

/// Has a thread of jemalloc's own return freed memory to the host. Otherwise whoever frees anything
/// may have to, and the loop would stall for the gigabytes that one process has let go of. It does
/// nothing under another allocator.
void purge_in_background();

}  // namespace perdure::node
