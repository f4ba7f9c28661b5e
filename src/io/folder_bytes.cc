#include "io/folder_bytes.h"

#include <sys/stat.h>

namespace perdure::io {

Result<std::uint64_t> bytes_in(const std::filesystem::path& folder) {
  std::uint64_t bytes = 0;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(folder, error), end;
       !error && entry != end; entry.increment(error)) {
    struct stat status{};
    if (::lstat(entry->path().c_str(), &status) != 0 && errno != ENOENT) {
      return fail_errno("cannot look at {}", entry->path().string());
    }
    bytes += status.st_blocks * S_BLKSIZE;
  }
  if (error) return fail(error.value(), "cannot list {}: {}", folder.string(), error.message());
  return bytes;
}

}  // namespace perdure::io
