#pragma once

#include "site/site.h"

namespace perdure::site {

/// Ends this process, as a crash would, as soon as a mount or an unmount makes the part's folder
/// another one. It would otherwise write what it holds of the first folder into the second. A part
/// that executes another program is no longer watched.
Result<> exit_if_folder_is_remounted(const Part& part);

}  // namespace perdure::site
