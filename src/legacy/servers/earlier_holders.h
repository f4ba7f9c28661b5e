#pragma once

#include <set>

#include "kit/sqlite/database.h"
#include "servers/storage/files/objects.h"

// Frozen: for the holders that release 0.2.0 has left, whose reads it did not record.
namespace perdure::servers::storage {

/// Judges them, once, by what that release did record, and drops those tables. A file whose ends
/// differ from what a holder last saw at its path gets a row in `missed_files`, by its identity.
/// If a folder or link that holders went through is another now, this gives them all, to be
/// revoked.
std::set<ProcessId> judge_earlier_holders(kit::sqlite::Database& database, const Tree& tree,
                                          Objects& objects, std::int64_t gap_began_ns,
                                          bool is_copy);

}  // namespace perdure::servers::storage
