#include "cli/replicated/moving.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <ranges>

#include "base/presence.h"
#include "host/private_links.h"
#include "kit/copies/losses.h"
#include "kit/sqlite/object_files.h"
#include "kit/sqlite/open.h"

namespace perdure::cli {
namespace {

namespace fs = std::filesystem;

Result<> rename_to_new(const Path& from, const Path& to) {
  const bool is_taken = TRY(is_present(to));
  errno = EEXIST;
  if (!is_taken && ::rename(from.c_str(), to.c_str()) == 0) return {};
  return fail_errno("cannot rename {} to {}", from.string(), to.string());
}

/// `stem`, or that with a number.
Path unused_path(const Path& stem) {
  std::error_code ignored;
  Path path = stem;
  for (int number = 2; exists(fs::symlink_status(path, ignored)); ++number) {
    path = fmt::format("{}-{}", stem.string(), number);
  }
  return path;
}

/// It belongs to the part and not to its data, or is a command's own.
bool stays_with_part(const std::string& name) {
  return std::ranges::any_of(
      std::initializer_list<std::string_view>{"lock", "log", "part.json", "format-", "manifest",
                                              "creating", "replicated", "stopped",
                                              site::intent_name, "pinned", "lost+found"},
      [&](std::string_view stem) { return name.starts_with(stem); });
}

bool is_mount_point(const Path& path) {
  struct statx status{};
  return ::statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, 0, &status) == 0 &&
         (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

/// A server's database is the last.
Result<std::vector<Path>> files_in(const Path& folder) {
  std::vector<Path> files;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error), end; !error && entry != end;
       entry.increment(error)) {
    files.push_back(entry->path());
  }
  if (error) return fail(error.value(), "cannot list {}: {}", folder.string(), error.message());
  std::ranges::partition(
      files, [&](const Path& file) { return file != kit::sqlite::database_file(folder); });
  return files;
}

}  // namespace

void Draft::clear() const {
  std::error_code ignored;
  fs::remove_all(path_, ignored);
}

Result<> move_data(const Path& from, const Path& to,
                   const std::function<bool(const std::string& name)>& stays) {
  for (const Path& file : TRY(files_in(from))) {
    if (stays(file.filename()) || is_mount_point(file)) continue;
    TRY(rename_to_new(file, to / file.filename()));
    TRY(sync_folder(to));
  }
  return sync_folder(from);
}

Result<> remove_data(const Path& folder) {
  const std::string database = kit::sqlite::database_file(folder).filename();
  const std::vector<Path> files = TRY(files_in(folder));
  for (const Path& file : files | std::views::reverse) {
    if (!file.filename().native().starts_with(database) &&
        file.filename() != kit::copies::Losses::file_name &&
        file != kit::sqlite::ObjectFiles::folder_in(folder)) {
      continue;
    }
    std::error_code error;
    fs::remove_all(file, error);
    if (error) return fail(error.value(), "cannot remove {}: {}", file.string(), error.message());
    TRY(sync_folder(folder));
  }
  return {};
}

Result<Path> set_data_aside(const site::Part& server, site::Intent intent,
                            const std::function<Result<>()>& confirm) {
  Path inside = unused_path(server.dir() / "pinned");
  intent.set_aside(inside.filename());
  TRY(site::IntentFile(server).save(std::move(intent)));
  TRY(make_folders(inside));
  TRY(move_data(server.dir(), inside, [](const std::string& name) { return name != "files"; }));
  TRY(confirm());
  TRY(move_data(server.dir(), inside, stays_with_part));

  Path beside = unused_path(server.dir() += ".pinned");
  TRY(host::make_private(server.machine->dir, beside));
  const Result<> renamed = rename_to_new(inside, beside);
  if (!renamed && renamed.error().code == EXDEV) return inside;
  TRY(renamed);
  TRY(sync_folder(beside.parent_path()));
  return beside;
}

Result<std::optional<site::Intent>> resume_intent(const site::Part& server) {
  std::optional<site::Intent> intent = TRY(site::IntentFile(server).read());
  if (!intent || intent->aside().empty()) return intent;
  const Path inside = server.dir() / intent->aside();
  if (::access(inside.c_str(), F_OK) == 0 || errno != ENOENT) {
    TRY(move_data(inside, server.dir(), [](const std::string&) { return false; }));
    ::rmdir(inside.c_str());
  }
  return intent;
}

}  // namespace perdure::cli
