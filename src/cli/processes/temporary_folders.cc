#include "cli/processes/temporary_folders.h"

#include <unistd.h>

#include <algorithm>
#include <array>

#include "host/paths.h"

namespace perdure::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::array temporary_folders{"/tmp", "/var/tmp"};

}  // namespace

std::vector<outside::Mount> mounts_of_temporary_folders() {
  std::vector<outside::Mount> mounts;
  for (const char* path : temporary_folders) {
    std::error_code absent;
    const Path real = fs::canonical(path, absent);
    if (absent) continue;
    outside::Mount& mount = mounts.emplace_back();
    mount.set_path(path);
    mount.set_server("storage-0");
    mount.set_folder(real.string().substr(1));
    mount.set_has_private_temporaries(true);
  }
  return mounts;
}

std::vector<Path> temporary_files_named(const outside::Spec& spec, std::vector<Path> passed_over) {
  passed_over.emplace_back(spec.executable_path());
  for (const outside::Mount& mount : spec.mounts()) {
    if (mount.path() != "/") passed_over.emplace_back(mount.path());
  }
  std::vector<Path> found;
  for (const std::string& argument : spec.arguments()) {
    if (!argument.starts_with('/')) continue;
    std::error_code absent;
    const Path path = Path(argument).lexically_normal();
    const Path real = fs::canonical(path, absent);
    const auto holds = [&](const Path& folder) {
      return host::is_within(path.native(), folder.native()) ||
             host::is_within(real.native(), folder.native());
    };
    if (std::ranges::any_of(temporary_folders, holds) && std::ranges::none_of(passed_over, holds) &&
        fs::is_regular_file(fs::symlink_status(path, absent)) &&
        ::access(path.c_str(), R_OK) == 0) {
      passed_over.push_back(found.emplace_back(path));
    }
  }
  return found;
}

}  // namespace perdure::cli
