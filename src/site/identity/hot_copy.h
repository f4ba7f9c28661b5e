#pragma once

#include "base/file.h"

// A hot copy of a node's folder is one that was made while the node ran, or after it had crashed.
// So a node keeps an empty file in its folder until it stops, `running-N`, where N is that file's
// own time of birth. A copy of the file has another, whatever tool made it, while a crash, a
// reboot, a rename or a new device number changes nothing. journal/hot-copies.md has the
// alternatives.

namespace perdure::site {

/// False on a file system that keeps no times of birth, and for a snapshot of a whole one.
Result<bool> is_hot_copy(const Path& folder);

/// From now on the folder is an original, and any copy of it is hot.
Result<> mark_running(const Path& folder);
void mark_stopped(const Path& folder);

}  // namespace perdure::site
