#include "base/presence.h"

#include <fcntl.h>

#include <algorithm>

namespace perdure {
namespace {

bool means_absent(int code) { return code == ENOENT || code == ENOTDIR; }

}  // namespace

Result<bool> is_present(const Path& path) {
  return TRY(status_if_present(path, 0, AT_SYMLINK_NOFOLLOW)).has_value();
}

Result<std::optional<std::string>> read_if_present(const Path& path) {
  Result<std::string> bytes = read_file(path);
  if (!bytes && means_absent(bytes.error().code)) return std::nullopt;
  return TRY(std::move(bytes));
}

Result<std::optional<struct statx>> status_if_present(const Path& path, unsigned mask, int flags) {
  struct statx status{};
  if (::statx(AT_FDCWD, path.c_str(), flags, mask, &status) == 0) return status;
  if (means_absent(errno)) return std::nullopt;
  return fail_errno("cannot examine {}", path.string());
}

Result<std::vector<std::string>> list_folder(const Path& folder) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error), end; !error && entry != end;
       entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error && error.value() != ENOENT) {
    return fail(error.value(), "cannot list {}: {}", folder.string(), error.message());
  }
  std::ranges::sort(names);
  return names;
}

}  // namespace perdure
