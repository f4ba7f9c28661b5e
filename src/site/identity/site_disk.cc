#include "site/identity/site_disk.h"

#include <fcntl.h>
#include <mntent.h>
#include <pwd.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <memory>

#include "base/hash.h"
#include "base/ownership.h"

namespace perdure::site {
namespace {

Path real_path(const Path& path) {
  std::error_code error;
  const Path real = std::filesystem::weakly_canonical(path, error);
  return error ? path : real;
}

bool is_mount_point(const Path& folder) {
  struct statx status{};
  return ::statx(AT_FDCWD, folder.c_str(), 0, 0, &status) == 0 &&
         (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

Path mount_point_of(Path folder) {
  while (folder.has_relative_path() && !is_mount_point(folder)) folder = folder.parent_path();
  return folder;
}

Path nearest_existing(Path path) {
  while (path.has_relative_path() && ::access(path.c_str(), F_OK) != 0) path = path.parent_path();
  return path;
}

Result<Path> note_of(const Path& site_file) {
  const Path folder = real_path(TRY(state_folder())) / "perdure-disks";
  return folder / fmt::format("{:016x}", hash64(real_path(site_file).native()));
}

/// Empty if there is no note.
Path noted_in(const Path& note) {
  std::error_code ignored;
  return std::filesystem::read_symlink(note, ignored);
}

Result<> write_note(const Path& site_file) {
  const Path note = TRY(note_of(site_file));
  const Path disk = mount_point_of(real_path(site_file).parent_path());
  const Path before = noted_in(note);
  if (before == disk) return {};
  if (!before.empty()) ::unlink(note.c_str());
  // The note would be gone whenever the site is.
  if (!note.lexically_relative(disk).native().starts_with("../")) return {};
  TRY(check_root_may_write(nearest_existing(note.parent_path())));
  TRY(make_folders(note.parent_path()));
  if (::symlink(disk.c_str(), note.c_str()) != 0) return fail_errno("cannot note the site's disk");
  return sync_folder(note.parent_path());
}

Result<> check_listed_disks(const Path& folder, const Path& fstab) {
  const std::unique_ptr<FILE, int (*)(FILE*)> table(::setmntent(fstab.c_str(), "re"), ::endmntent);
  if (!table) return {};
  mntent entry{};
  std::array<char, 4UL * PATH_MAX> text;
  while (::getmntent_r(table.get(), &entry, text.data(), text.size()) != nullptr) {
    if (entry.mnt_dir[0] != '/') continue;
    const Path disk = real_path(entry.mnt_dir) / "";
    if (disk == "/" || !(folder / "").native().starts_with(disk.native()) || is_mount_point(disk))
      continue;
    return fail(ENOMEDIUM,
                "{} is on a disk that is not mounted at {}, and may hold a site. Mount it. If that "
                "disk is gone for good, take it out of {}",
                folder.string(), entry.mnt_dir, fstab.string());
  }
  return {};
}

}  // namespace

Result<Path> state_folder() {
  const char* state = std::getenv("XDG_STATE_HOME");
  if (state != nullptr && Path(state).is_absolute()) return Path(state);
  const char* given = std::getenv("HOME");
  Path home = given == nullptr ? "" : given;
  if (const passwd* user = home.empty() ? ::getpwuid(::getuid()) : nullptr) home = user->pw_dir;
  if (home.empty()) return fail(ENOENT, "HOME is not set; name a site's folder with --dir");
  return home / ".local/state";
}

void note_disk(const Path& site_file) { std::ignore = write_note(site_file); }

Result<> check_disk_is_mounted(const Path& site_file, const Path& fstab) {
  const Path note = note_of(site_file).value_or("");
  const Path disk = noted_in(note);
  if (disk.empty() || is_mount_point(disk))
    return check_listed_disks(real_path(site_file).parent_path(), fstab);
  return fail(ENOMEDIUM,
              "the site in {} is on a disk that is not mounted at {}. Mount it. If that site is "
              "gone for good, remove the link {} to make a new one",
              site_file.parent_path().string(), disk.string(), note.string());
}

}  // namespace perdure::site
