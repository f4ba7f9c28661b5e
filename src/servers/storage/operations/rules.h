#pragma once

// A change's outcome is committed before the change is made. So these foretell what Linux would
// refuse, and give its error.

#include "servers/storage/files/tree.h"

namespace perdure::servers::storage {

/// Whether the host is in trouble, as opposed to the request being wrong.
bool is_fault(const Error& error);
/// A fault that is only its caller's, if that has yet to be answered: a folder or a quota is full.
[[nodiscard]] inline bool lacks_room(const Error& error) {
  return error.code == ENOSPC || error.code == EDQUOT;
}
/// Nothing in such a folder can be renamed or removed.
[[nodiscard]] bool is_frozen(const Status& status);

/// Whether callers are told that they own it: the server's user does, or that user is root.
bool is_ours(const Status& status);
/// Holds callers to the owner's bits of the mode, even if the server is root. `how` is of
/// access(2).
Result<> owner_may(const Status& status, int how);
/// Whether those bits say all that `may_access` would.
bool has_plain_rights(const Inode& inode, const Status& status);
Result<> may_access(const Inode& inode, int how);
/// To change the mode or the times.
Result<> may_edit_attributes(const Inode& inode);
Result<> may_have_size(const Inode& file, std::int64_t size);

/// To add a name to it.
Result<> may_grow(const Inode& folder);
Result<bool> has_entries(const Inode& folder);
[[nodiscard]] std::int64_t links_max(const Inode& file);

/// For a cache of open files: so many, or fewer if this process may have few descriptors.
[[nodiscard]] std::size_t within_descriptor_limit(std::size_t files);

}  // namespace perdure::servers::storage
