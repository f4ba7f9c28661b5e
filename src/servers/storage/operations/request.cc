#include "servers/storage/operations/request.h"

#include <fcntl.h>

#include <charconv>

namespace perdure::servers::storage {

std::uint32_t rights_of(int flags) {
  if ((flags & O_PATH) != 0) return 0;
  switch (flags & O_ACCMODE) {
    case O_RDONLY:
      return right_to_read;
    case O_WRONLY:
      return right_to_write;
    default:
      return right_to_read | right_to_write;
  }
}

Result<std::optional<ObjectId>> take_start(std::string_view& path, bool is_handle_a_folder) {
  constexpr std::string_view mark = "/@";
  if (!path.starts_with(mark)) return std::nullopt;
  if (!is_handle_a_folder) return fail(ENOTDIR);
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(path.begin() + mark.size(), path.end(), number);
  if (error != std::errc{} || (end != path.end() && *end != '/')) return fail(EINVAL);
  path = std::string_view(end == path.end() ? end : end + 1, path.end());
  return ObjectId{number};
}

Outcome describe_status(std::uint64_t number, const Status& status) {
  return kit::success({static_cast<std::int64_t>(number), status.stx_mode, status.stx_nlink,
                       static_cast<std::int64_t>(status.stx_size), to_ns(status.stx_atime),
                       to_ns(status.stx_mtime), to_ns(status.stx_ctime)});
}

}  // namespace perdure::servers::storage
