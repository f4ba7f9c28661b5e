#pragma once

#include "kit/sqlite/database.h"

namespace perdure::servers::storage::owned {

/// Whether this is the database of an owned volume.
[[nodiscard]] bool is_in(kit::sqlite::Database& database);

}  // namespace perdure::servers::storage::owned
