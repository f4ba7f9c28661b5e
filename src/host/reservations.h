#pragma once

#include "base/file.h"
#include "base/id.h"
#include "base/result.h"

/// A **reservation** keeps others from taking a name in the host's /tmp while a process has a
/// private file of that name. It is a symbolic link that leads nowhere, and whose target names the
/// process. So it is made in one step, not even root can write to it, and it needs no other record.
///
/// These block, and sync nothing.
namespace perdure::host {

/// EEXIST if the name is taken, other than by a reservation of this process.
Result<> reserve(const Path& name, ProcessId process);
/// Does nothing unless this process has reserved it.
void unreserve(const Path& name, ProcessId process);
/// The same for every name in the folder.
void unreserve_all(const Path& folder, ProcessId process);

}  // namespace perdure::host
