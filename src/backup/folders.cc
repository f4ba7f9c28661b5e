#include "backup/folders.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <memory>

#include "base/presence.h"

namespace perdure::backup {

Result<std::vector<std::string>> names_in(const Path& folder) {
  std::vector<std::string> names = TRY(list_folder(folder));
  std::erase(names, "lost+found");
  return names;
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
