#pragma once

#include <memory>

#include "kit/backend.h"
#include "kit/sqlite/database_room.h"

namespace perdure::kit::sqlite {

/// Keeps the kit's records in `database`, making their tables if they are new. One that no server
/// runs on needs no `room`, and then keeps its format and logs nothing.
Result<std::unique_ptr<Backend>> make_backend(std::unique_ptr<Database> database,
                                              std::unique_ptr<DatabaseRoom> room = nullptr);

}  // namespace perdure::kit::sqlite
