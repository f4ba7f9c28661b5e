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

/// To follow a link, or to open with O_CREAT a file that exists. Another user may have planted
/// either in a folder such as /tmp, so Linux's protected_symlinks and protected_regular apply.
Result<> may_trust(const Place& place);
/// To make `place`'s name.
Result<> may_add(const Place& place);
Result<> may_link(const Place& existing, const Place& added);
Result<> may_remove(const Place& place, bool as_folder);
/// The paths are from the root.
Result<> may_rename(const Place& from, std::string_view from_path, const Place& to,
                    std::string_view to_path, unsigned flags);

/// For a cache of open files: so many, or fewer if this process may have few descriptors.
[[nodiscard]] std::size_t within_descriptor_limit(std::size_t files);

}  // namespace perdure::servers::storage
