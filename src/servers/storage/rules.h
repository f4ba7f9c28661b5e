#pragma once

// A change's outcome is committed before the change is made. So these foretell what Linux would
// refuse, and give its error.

#include "servers/storage/tree.h"

namespace perdure::servers::storage {

/// Whether the host is in trouble, as opposed to the request being wrong.
bool is_fault(const Error& error);

/// `how` is of access(2).
Result<> may_access(const Inode& inode, int how);
/// To change the mode or the times.
Result<> may_edit_attributes(const Inode& inode);
Result<> may_have_size(const Inode& file, std::int64_t size);

/// To make `place`'s name.
Result<> may_add(const Place& place);
Result<> may_link(const Place& existing, const Place& added);
Result<> may_remove(const Place& place, bool as_folder);
/// The paths are from the root.
Result<> may_rename(const Place& from, std::string_view from_path, const Place& to,
                    std::string_view to_path, unsigned flags);

}  // namespace perdure::servers::storage
