#pragma once

#include <string>
#include <string_view>

#include "files/mounts/mount.h"
#include "files/private/inodes.h"

namespace perdure::files {

/// What becomes of a folder's entries as they are copied.
enum class Original : std::uint8_t { goes, stays };

/// Copies a private file, link or folder into the mount's own folder, and returns its name there:
/// `name`, or that with a number if it is taken. It overwrites nothing, and follows no link.
/// Named pipes and sockets are passed over. Hard links are kept only if the original stays.
Result<std::string> copy_out_to_free_name(Memo& memo, Mount& mount, Inodes& inodes, Inode& inode,
                                          std::string_view name,
                                          Original original = Original::goes);

/// Takes away the name of what has been copied, and forgets all that the copying noted.
void finish_moving_out(Memo& memo, Inodes& inodes, Inode& folder, const std::string& name);

}  // namespace perdure::files
