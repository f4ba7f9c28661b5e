#pragma once

#include "base/file.h"

// A site whose disk is not mounted looks like none, and a new one in its place would repeat all its
// work. So the user's state folder has a link to the mount point of each site on another disk.
// For other users and state folders, so has /var/tmp.

namespace perdure::site {

/// $XDG_STATE_HOME, or ~/.local/state.
Result<Path> state_folder();

/// Where all of a machine's users can learn of its disks.
struct DiskRecords {
  Path fstab = "/etc/fstab";
  Path shared = "/var/tmp";
};

/// Notes where the disk of this site.toml is mounted, in each of those folders that can be written.
void note_disk(const Path& site_file, const DiskRecords& records = {});

/// Fails if this path is on a disk that is not mounted now. A shared note counts only if it is this
/// user's, root's, or that of the owner of a folder on the path.
Result<> check_disk_is_mounted(const Path& site_file, const DiskRecords& records = {});

}  // namespace perdure::site
