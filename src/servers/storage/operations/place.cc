#include "servers/storage/operations/place.h"

#include "base/deep_paths.h"

namespace perdure::servers::storage {

bool is_within(std::string_view path, std::string_view folder) {
  return folder.empty() ||
         (path.starts_with(folder) && (path.size() == folder.size() || path[folder.size()] == '/'));
}

std::string join_path(std::string_view folder, std::string_view name) {
  return folder.empty() ? std::string(name) : fmt::format("{}/{}", folder, name);
}

Result<> check_form(std::string_view path) {
  if (path.size() >= deep_path_bytes_max) return fail(ENAMETOOLONG);
  if (path.starts_with('/') || path.contains('\0') || fmt::format("/{}/", path).contains("/../")) {
    return fail(EINVAL, "a path must be relative to its handle, and hold no \"..\" or zero byte");
  }
  return {};
}

}  // namespace perdure::servers::storage
