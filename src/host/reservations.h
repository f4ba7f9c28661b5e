#pragma once

#include <optional>

#include "base/file.h"
#include "base/id.h"
#include "base/result.h"

/// A **reservation** keeps others from taking a name in the host's /tmp while a process has a
/// private file of that name. It is a symbolic link that leads nowhere, and whose target names the
/// process. So it is made in one step, not even root can write to it, and it needs no other record.
///
/// These block, and sync nothing.
namespace perdure::host {

/// EBUSY if another process has reserved the name, and EEXIST if anything else has it. A process
/// shares the reservation of the one that it is an upgrade of, since only one of them will run on.
Result<> reserve(const Path& name, ProcessId process, std::optional<ProcessId> predecessor);
/// Does nothing unless this process has reserved it. The link goes with its last process.
void unreserve(const Path& name, ProcessId process);
/// The same for every name in the folder.
void unreserve_all(const Path& folder, ProcessId process);

}  // namespace perdure::host
