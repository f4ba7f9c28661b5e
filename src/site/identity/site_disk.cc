#include "site/identity/site_disk.h"

#include <fcntl.h>
#include <mntent.h>
#include <pwd.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <memory>
#include <optional>
#include <set>

#include "base/hash.h"
#include "base/ownership.h"
#include "base/presence.h"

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

bool is_on(const Path& disk, const Path& file) {
  return !file.lexically_relative(disk).native().starts_with("../");
}

Result<> write_note(const Path& note, const Path& disk) {
  const Path before = noted_in(note);
  if (before == disk) return {};
  if (!before.empty()) ::unlink(note.c_str());
  // The note would be gone whenever the site is.
  if (is_on(disk, note)) return {};
  TRY(check_root_may_write(nearest_existing(note.parent_path())));
  TRY(make_folders(note.parent_path()));
  if (::symlink(disk.c_str(), note.c_str()) != 0) return fail_errno("cannot note the site's disk");
  return sync_folder(note.parent_path());
}

/// A link in a folder that all users share. Only its owner or root can replace it there.
struct SharedNote {
  static Path path_of(const Path& folder, uid_t user, const Path& site_file) {
    return folder / (prefix_of(user) + ending_of(site_file));
  }
  static std::string ending_of(const Path& site_file) {
    return fmt::format("{:016x}", hash64(real_path(site_file).native()));
  }
  static std::string prefix_of(uid_t user) { return fmt::format("perdure-disk-{}-", user); }

  /// Nothing unless that user has made it.
  static std::optional<SharedNote> read(const Path& link, uid_t user) {
    struct stat status{};
    if (::lstat(link.c_str(), &status) != 0 || status.st_uid != user) return std::nullopt;
    const std::string text = noted_in(link);
    const std::size_t end = text.find(separator);
    if (end == std::string::npos) return std::nullopt;
    return SharedNote{text.substr(0, end), text.substr(end + separator.size()),
                      std::pair(status.st_mtim.tv_sec, status.st_mtim.tv_nsec)};
  }

  [[nodiscard]] std::string text() const {
    return fmt::format("{}{}{}", disk.string(), separator, own_note.string());
  }

  /// False once its user has removed their own note, or the folder above the mount point is not the
  /// one that was there. The path is then somebody else's.
  [[nodiscard]] bool still_holds() const {
    struct stat own{};
    if (!own_note.empty() && ::lstat(own_note.c_str(), &own) != 0 && errno == ENOENT &&
        ::access(own_note.parent_path().c_str(), F_OK) == 0) {
      return false;
    }
    struct statx above{};
    if (::statx(AT_FDCWD, disk.parent_path().c_str(), 0, STATX_BTIME, &above) != 0) return false;
    return (above.stx_mask & STATX_BTIME) == 0 ||
           Time(above.stx_btime.tv_sec, above.stx_btime.tv_nsec) <= written;
  }

  using Time = std::pair<std::int64_t, std::int64_t>;
  /// No real path has this.
  static constexpr std::string_view separator = "/./";

  Path disk;
  /// Empty if the user has none.
  Path own_note;
  Time written;
};

void drop_stale_notes(const Path& shared) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(shared, error), end; !error && entry != end;
       entry.increment(error)) {
    if (!entry->path().filename().native().starts_with(SharedNote::prefix_of(::geteuid())))
      continue;
    const auto note = SharedNote::read(*entry, ::geteuid());
    if (note && !note->still_holds()) ::unlink(entry->path().c_str());
  }
}

void share_note(const Path& shared, const Path& site_file, const SharedNote& note) {
  const Path link = SharedNote::path_of(shared, ::geteuid(), site_file);
  if (noted_in(link).native() == note.text()) {
    // Old files are cleaned out of that folder.
    ::utimensat(AT_FDCWD, link.c_str(), nullptr, AT_SYMLINK_NOFOLLOW);
    return;
  }
  ::unlink(link.c_str());
  if (is_on(note.disk, real_path(shared) / link.filename())) return;
  drop_stale_notes(shared);
  if (::symlink(note.text().c_str(), link.c_str()) == 0) std::ignore = sync_folder(shared);
}

/// Those who could keep this user from making the site anyway.
std::set<uid_t> users_with_a_say(const Path& site_file) {
  std::set<uid_t> users{0, ::geteuid()};
  for (Path folder = real_path(site_file); folder.has_relative_path();) {
    folder = folder.parent_path();
    struct stat status{};
    if (::stat(folder.c_str(), &status) == 0) users.insert(status.st_uid);
  }
  return users;
}

/// A service or a container may have a mount of its own over a folder such as /tmp.
bool is_public(const Path& folder) {
  struct stat status{};
  return ::stat(folder.c_str(), &status) == 0 && (status.st_mode & S_ISVTX) != 0;
}

std::unexpected<Error> not_mounted(const Path& site_file, const Path& disk, const Path& note) {
  return fail(ENOMEDIUM,
              "the site in {} is on a disk that is not mounted at {}. Mount it. If that site is "
              "gone for good, remove the link {} to make a new one",
              site_file.parent_path().string(), disk.string(), note.string());
}

/// Those who have a note of this site there, and those with a say, since it may not be listable.
std::set<uid_t> users_to_ask(const Path& shared, const Path& site_file, std::set<uid_t> users) {
  const std::string ending = SharedNote::ending_of(site_file);
  std::error_code error;
  for (std::filesystem::directory_iterator entry(shared, error), end; !error && entry != end;
       entry.increment(error)) {
    struct stat status{};
    if (entry->path().native().ends_with(ending) && ::lstat(entry->path().c_str(), &status) == 0)
      users.insert(status.st_uid);
  }
  return users;
}

Result<> check_shared_notes(const Path& shared, const Path& site_file) {
  const std::set<uid_t> trusted = users_with_a_say(site_file);
  for (const uid_t user : users_to_ask(shared, site_file, trusted)) {
    const Path link = SharedNote::path_of(shared, user, site_file);
    const std::optional<SharedNote> note = SharedNote::read(link, user);
    if (!note || !note->still_holds() || !is_on(note->disk, real_path(site_file)) ||
        is_mount_point(note->disk) || is_public(note->disk)) {
      continue;
    }
    if (trusted.contains(user)) return not_mounted(site_file, note->disk, link);
    // Anybody can forge such a note, so the caller needs a way past it that they cannot undo.
    std::error_code error;
    if (std::filesystem::is_empty(note->disk, error)) {
      return fail(ENOMEDIUM,
                  "by the note {} of user {}, the site in {} is on a disk that is not mounted at "
                  "{}. Mount it. If there is no such site, put any file into that empty folder to "
                  "make a new one",
                  link.string(), user, site_file.parent_path().string(), note->disk.string());
    }
  }
  return {};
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

void note_disk(const Path& site_file, const DiskRecords& records) {
  const Path disk = mount_point_of(real_path(site_file).parent_path());
  const Path own = note_of(site_file).value_or("");
  if (!own.empty()) std::ignore = write_note(own, disk);
  share_note(records.shared, site_file,
             {.disk = disk, .own_note = noted_in(own) == disk ? own : Path()});
}

Result<> check_disk_is_mounted(const Path& site_file, const DiskRecords& records) {
  const Path note = note_of(site_file).value_or("");
  if (const Result<bool> found = is_present(note); !found && found.error().code == EIO)
    return std::unexpected(found.error());
  const Path disk = noted_in(note);
  if (!disk.empty() && !is_mount_point(disk)) return not_mounted(site_file, disk, note);
  TRY(check_listed_disks(real_path(site_file).parent_path(), records.fstab));
  return check_shared_notes(records.shared, site_file);
}

}  // namespace perdure::site
