#pragma once

#include <memory>

#include "kit/backend.h"
#include "kit/copies/primary.h"
#include "kit/sqlite/database_room.h"

namespace perdure::kit::sqlite {

/// Keeps the kit's records in `database`, making their tables if they are new. One that no server
/// runs on needs no `room`, and then keeps its format and logs nothing. One on a copy of a
/// replicated volume needs that `primary`.
Result<std::unique_ptr<Backend>> make_backend(std::unique_ptr<Database> database,
                                              std::unique_ptr<DatabaseRoom> room = nullptr,
                                              std::unique_ptr<copies::Primary> primary = nullptr);

}  // namespace perdure::kit::sqlite
