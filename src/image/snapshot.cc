#include "image/snapshot.h"

#include <algorithm>

#include "base/file.h"

namespace perdure::image {

Result<std::string> PinnedFile::read(std::uint64_t offset, std::size_t count) const {
  if (offset >= size) return "";
  count = std::min<std::uint64_t>(count, size - offset);
  return reader ? reader(offset, count) : read_at(fd, offset, count);
}

}  // namespace perdure::image
