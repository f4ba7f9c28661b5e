#pragma once

#include "servers/storage/files/inode.h"

namespace perdure::servers::storage {

// A real set-ID bit would lend the server's own rights to a caller's program. So those that callers
// give a file are kept in an extended attribute, and only callers are shown them. Such a file has
// the sticky bit, which means nothing on a file, so that no other is asked for the attribute.

/// As callers see it.
[[nodiscard]] mode_t shown_mode(const Inode& inode, mode_t real_mode);
/// EPERM if the file system has nowhere to keep the bits. It changes no mode.
Result<> may_show_mode(const Inode& inode, mode_t mode);
/// A real set-ID bit that a file already has may stay, but none is added.
Result<> set_shown_mode(const Inode& inode, mode_t mode);
[[nodiscard]] inline mode_t set_ids_lost_by_write(mode_t mode) {
  return mode & (S_ISUID | ((mode & S_IXGRP) != 0 ? S_ISGID : 0));
}
/// Linux does this when a file's bytes change, but not for root. It syncs the loss of a real bit,
/// which a power cut would otherwise bring back over the caller's bytes.
Result<> drop_set_ids(const Inode& file, mode_t real_mode);

}  // namespace perdure::servers::storage
