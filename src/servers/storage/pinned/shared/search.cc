#include "servers/storage/pinned/shared/search.h"

#include <dirent.h>
#include <fcntl.h>

#include <deque>

namespace perdure::servers::storage {

std::optional<Inode> find_file_below(const Inode& top, const Search& search) {
  std::optional<Inode> found;
  std::size_t left = search.entries_max;
  // By their paths from the top, since descriptors are few.
  for (std::deque<Path> folders(1); !folders.empty() && left > 0 && !found; folders.pop_front()) {
    const Path path = folders.front();
    Result<Inode> folder = top;
    for (const Path& name : path) {
      if (folder) folder = folder->child(name);
    }
    if (!folder || !folder->shares_mount_with(top)) continue;
    const Result<Fd> descriptor = folder->reopen(O_RDONLY | O_DIRECTORY);
    if (!descriptor) continue;
    const auto visit = [&](std::string_view name, std::uint64_t number, unsigned char type) {
      if (type == DT_DIR || type == DT_UNKNOWN) folders.push_back(path / name);
      if (type != DT_DIR && number == search.number.value_or(number)) {
        const Result<Inode> file = folder->child(std::string(name));
        if (file && file->is_file() && search.matches(*file)) found = *file;
      }
      return --left > 0 && !found;
    };
    std::ignore = read_folder(*descriptor, visit);
  }
  return found;
}

}  // namespace perdure::servers::storage
