#pragma once

#include <span>

#include "servers/storage/log/apply.h"
#include "servers/storage/shared/edits.h"

namespace perdure::servers::storage {

/// Notes in `traces` which of the unanswered changes of names another program may have made in the
/// server's place, or undone. A file system keeps no author, so this goes by times of change. Call
/// it before a redo has changed any.
Result<> judge_name_changes(std::span<const Edit> changes, const Tree& tree, Traces& traces);

}  // namespace perdure::servers::storage
