#pragma once

#include <string>

#include "files/memo.h"
#include "files/private/inodes.h"

namespace perdure::files {

/// For an image that ends: appends the private files, links and folders, as a tar archive, to
/// outside::leftovers. Folders alone make no archive.
Result<> archive_leftovers(Memo& memo, Inodes& inodes, const Services& services);

/// The size of such an archive, for one that is made in memory. 0 if there is none.
[[nodiscard]] std::uint64_t weigh_leftovers(Inodes& inodes);
/// Adds to `archive`, which has its start, until that has this size or is complete.
void pack_leftovers(Inodes& inodes, std::string& archive, std::uint64_t size);

/// A quick test, which also counts those that have no name.
[[nodiscard]] bool has_files(Inodes& inodes);

/// The paths of the first few of those files, for the user. Empty if there are none.
[[nodiscard]] std::string name_leftovers(Inodes& inodes, const Services& services);

}  // namespace perdure::files
