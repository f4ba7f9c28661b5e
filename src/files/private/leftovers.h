#pragma once

#include <string>

#include "files/memo.h"
#include "files/private/inodes.h"

namespace perdure::files {

/// For an image that ends: appends the private files that hold any bytes, as a tar archive, to
/// outside::leftovers. It fails with EDQUOT past the process's limit.
Result<> archive_leftovers(Memo& memo, Inodes& inodes, outside::Outside& outside);

/// The paths of the first few of those files, for the user. Empty if there are none.
[[nodiscard]] std::string name_leftovers(Inodes& inodes);

}  // namespace perdure::files
