#pragma once

#include "base/fd.h"
#include "base/file.h"

// A part must not write to a disk that has been mounted over its folder, not even in the instant
// before it notices. So it keeps that folder open, and reaches all that is below through the
// descriptor. The functions of file.h do so by themselves. Any other call that makes, renames or
// removes something there must be given `anchored(path)`.

namespace perdure {

/// From now on, paths below `folder` lead into `opened`, which stays open. A process has one
/// anchor.
void anchor_folder(const Path& folder, Fd opened);

/// That descriptor, or -1.
[[nodiscard]] int anchor_fd();

/// What to give the kernel in place of `path`. Messages should go on naming `path`.
[[nodiscard]] Path anchored(const Path& path);

}  // namespace perdure
