#include "cli/replicated/moving.h"

#include <fcntl.h>

#include <algorithm>
#include <cstdio>

#include "host/private_links.h"
#include "kit/sqlite/open.h"

namespace perdure::cli {
namespace {

namespace fs = std::filesystem;

Result<> rename_to_new(const Path& from, const Path& to) {
  std::error_code ignored;
  errno = EEXIST;
  if (!exists(fs::symlink_status(to, ignored)) && ::rename(from.c_str(), to.c_str()) == 0)
    return {};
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

}  // namespace

void Draft::clear() const {
  std::error_code ignored;
  fs::remove_all(path_, ignored);
}

Result<> move_data(const Path& from, const Path& to,
                   const std::function<bool(const std::string& name)>& stays) {
  std::vector<Path> files;
  std::error_code error;
  for (fs::directory_iterator entry(from, error), end; !error && entry != end;
       entry.increment(error)) {
    if (!stays(entry->path().filename())) files.push_back(entry->path());
  }
  if (error) return fail(error.value(), "cannot list {}: {}", from.string(), error.message());
  std::ranges::partition(
      files, [&](const Path& file) { return file != kit::sqlite::database_file(from); });
  for (const Path& file : files) {
    TRY(rename_to_new(file, to / file.filename()));
    TRY(sync_folder(to));
  }
  return sync_folder(from);
}

Result<Path> set_folder_aside(const site::Part& server) {
  Path beside = unused_path(server.dir() += ".pinned");
  TRY(host::make_private(server.machine->dir, beside));
  const Result<> renamed = rename_to_new(server.dir(), beside);
  if (renamed || renamed.error().code != EBUSY) {
    TRY(renamed);
    TRY(sync_folder(beside.parent_path()));
    return beside;
  }
  // One that an interrupted move began has no database yet.
  Path inside = server.dir() / "pinned";
  if (::access(kit::sqlite::database_file(inside).c_str(), F_OK) == 0) inside = unused_path(inside);
  TRY(make_folders(inside));
  TRY(move_data(server.dir(), inside, [](const std::string& name) {
    return name.starts_with("pinned") || name == "lock" || name == "lost+found";
  }));
  return inside;
}

}  // namespace perdure::cli
