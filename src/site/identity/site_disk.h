#pragma once

#include "base/file.h"

// A site whose disk is not mounted looks like none, and a new one in its place would repeat all its
// work. So the user's state folder has a link to the mount point of each site on another disk.

namespace perdure::site {

/// $XDG_STATE_HOME, or ~/.local/state.
Result<Path> state_folder();

/// Notes where the disk of this site.toml is mounted, if the user's state folder can be written.
void note_disk(const Path& site_file);

/// Fails if this path is on a disk that is not mounted now. Another user has no note of that, so
/// the disks that `fstab` lists count too.
Result<> check_disk_is_mounted(const Path& site_file, const Path& fstab = "/etc/fstab");

}  // namespace perdure::site
