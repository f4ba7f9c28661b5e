#pragma once

#include "files/saving.h"
#include "kernel/memory/space.h"
#include "kernel/saved.pb.h"

namespace perdure::kernel {

Result<> save_space(const Space& space, SavedSpace& saved, files::Saver& saver);
/// The rest is restored by guest::AddressSpace.
Result<MemoryNotes> restore_notes(const SavedSpace& saved, files::Restorer& restorer);

}  // namespace perdure::kernel
