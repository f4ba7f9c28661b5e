#pragma once

#include "servers/storage/intent.pb.h"
#include "servers/storage/objects.h"

namespace perdure::servers::storage {

inline bool is_edit(const Intent& intent) { return intent.kind() < Intent::CREATE; }

Result<Intent> load_intent(kit::sqlite::Database& database, std::int64_t number);

/// The error that stops the server when a committed change cannot be made.
std::unexpected<Error> cannot_change(const Intent& intent, const Error& cause);

/// Does not sync.
Result<> apply_edit(const Intent& intent, const Inode& inode);

/// Makes a change of names, and syncs it. For a CREATE, `draft` is the file that was made ready. An
/// error other than a fault means that another program came first, and nothing was changed.
Result<> apply_name_change(const Intent& intent, const Tree& tree,
                           const std::optional<Inode>& draft);

/// The same after a restart, when a change that looks made is taken to be this one.
Result<> redo_name_change(const Intent& intent, const Tree& tree);

}  // namespace perdure::servers::storage
