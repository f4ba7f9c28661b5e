#pragma once

#include "store/log/change.pb.h"
#include "store/log/entry.h"

// Entries as release 0.1.0 stored them.
namespace perdure::store {

[[nodiscard]] Result<std::vector<Entry>> entries_in(const disk::EntryColumns& columns);

}  // namespace perdure::store
