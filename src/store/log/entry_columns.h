#pragma once

#include "store/log/entry.h"
#include "store/wire.pb.h"

// Entries as release 0.1.0 stores and sends them.
namespace perdure::store {

[[nodiscard]] Result<std::vector<Entry>> entries_in(const wire::EntryColumns& columns);

void add_entry(const Entry& entry, wire::EntryColumns& columns);

}  // namespace perdure::store
