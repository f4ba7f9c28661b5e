#pragma once

#include "servers/storage/intent.pb.h"
#include "servers/storage/objects.h"

namespace perdure::servers::storage {

inline bool is_edit(const Intent& intent) { return intent.kind() < Intent::CREATE; }

/// Does not sync.
Result<> apply_edit(const Intent& intent, const Inode& inode);

/// Makes a change of names unless it has been made, and syncs it. For a CREATE, `draft` is the file
/// that was made ready, if the server has not restarted since.
Result<> apply_name_change(const Intent& intent, const Tree& tree,
                           const std::optional<Inode>& draft);

}  // namespace perdure::servers::storage
