#pragma once

#include <string>

#include "files/memo.h"
#include "files/private/inodes.h"

namespace perdure::files {

/// For an image that ends: appends the private files, links and folders, as a tar archive, to
/// outside::leftovers. Folders alone make no archive. It fails with EDQUOT past the process's
/// limit.
Result<> archive_leftovers(Memo& memo, Inodes& inodes, const Services& services);

/// The same archive in one piece. Empty if there is none, or if it would be larger than that.
[[nodiscard]] std::string pack_leftovers(Inodes& inodes, std::uint64_t bytes_max);

/// A quick test, which also counts those that have no name.
[[nodiscard]] bool has_files(Inodes& inodes);

/// The paths of the first few of those files, for the user. Empty if there are none.
[[nodiscard]] std::string name_leftovers(Inodes& inodes, const Services& services);

}  // namespace perdure::files
