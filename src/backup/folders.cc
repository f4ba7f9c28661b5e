#include "backup/folders.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <memory>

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

Result<Hold> reserve_for_restore(const Path& folder) {
  TRY(make_folders(folder));
  const auto opened = std::make_shared<Fd>(TRY(open_file(folder, O_RDONLY | O_DIRECTORY)));
  // Some network file systems have no locks on folders.
  const bool is_locked = ::flock(opened->get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK;
  const auto is_in_place = [folder, opened] {
    std::error_code ignored;
    return equivalent(folder, Path(fmt::format("/proc/self/fd/{}", opened->get())), ignored);
  };
  if (is_locked || !is_in_place())
    return fail(EBUSY, "another restore is under way, and holds {}; wait for it, or kill it",
                folder.string());
  return Hold([folder, is_in_place] {
    if (is_in_place()) ::rmdir(folder.c_str());
  });
}

}  // namespace perdure::backup
