#include "backup/folders.h"

namespace perdure::backup {

Result<std::vector<std::string>> names_in(const Path& folder) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry->path().filename() != "lost+found") names.push_back(entry->path().filename());
  }
  if (!error || error.value() == ENOENT) return names;
  return fail(error.value(), "cannot list {}: {}", folder.string(), error.message());
}

Hold use_as_scratch(const Path& folder) {
  const auto remove = [folder] {
    std::error_code ignored;
    std::filesystem::remove_all(folder, ignored);
  };
  remove();
  return Hold(remove);
}

}  // namespace perdure::backup
