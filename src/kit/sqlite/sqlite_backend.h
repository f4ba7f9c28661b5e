#pragma once

#include <memory>

#include "kit/backend.h"
#include "kit/sqlite/database.h"

namespace perdure::kit::sqlite {

/// Keeps the kit's records in `database`, making their tables if they are new.
Result<std::unique_ptr<Backend>> make_backend(std::unique_ptr<Database> database);

}  // namespace perdure::kit::sqlite
