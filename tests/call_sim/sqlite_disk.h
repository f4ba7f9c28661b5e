#pragma once

#include "base/file.h"
#include "base/lifetime.h"
#include "io/disk.h"

namespace perdure::call_sim {

/// While the Hold lasts, SQLite finds the files of `folder` on `disk`. It finds no others in this
/// program. There are no locks, so a database may have only one connection that writes.
Hold serve_sqlite_from(io::Disk& disk, const Path& folder);

}  // namespace perdure::call_sim
