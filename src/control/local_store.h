#pragma once

#include <memory>

#include "base/file.h"
#include "control/store.h"
#include "io/loop.h"

namespace perdure::control {

/// The control store of a site on one host: a file for each key, shared through file locks. A lease
/// lasts as long as its Store, whatever its term.
std::unique_ptr<Store> open_local_store(io::Loop& loop, Path folder);

}  // namespace perdure::control
