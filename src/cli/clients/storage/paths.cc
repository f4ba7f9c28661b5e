#include "cli/clients/storage/paths.h"

#include <fcntl.h>

#include <array>
#include <cstring>
#include <deque>

#include "cli/clients/storage/pipeline.h"

namespace perdure::cli::storage {
namespace {

/// The type and the inode that come before each name in a listing.
constexpr std::size_t entry_head_bytes = 9;
/// So many are opened at once, and have their first pages read.
constexpr std::size_t folders_at_once = 64;

calls::Operation ask_for_page(std::string_view after) {
  return calls::make_operation(PERDURE_OP_LIST, {1}, {after});
}

/// Leaves its last name in `name`.
Result<Entries> parse_page(const std::string& folder, const calls::Outcome& page, Depth depth,
                           std::string& name) {
  Entries entries;
  const std::string& names = page.strings(0);
  std::string_view statuses = page.strings(1);
  for (std::size_t at = entry_head_bytes; at < names.size();
       at += name.size() + 1 + entry_head_bytes) {
    name = names.c_str() + at;
    std::string path = folder.empty() ? name : fmt::format("{}/{}", folder, name);
    std::array<std::int64_t, 3> status{};
    statuses.remove_prefix(statuses.copy(reinterpret_cast<char*>(status.data()), sizeof status));
    auto [mode, size, modified_ns] = status;
    if (mode == -ENOENT) continue;  // Removed meanwhile.
    // It is the place of a disk that is missing, and only what lies below it is unknown.
    if (mode == -ENOMEDIUM && depth == Depth::folder) mode = S_IFDIR;
    if (mode < 0) TRY(about(path, calls::unless_refused(calls::refusal(static_cast<int>(-mode)))));
    entries.push_back({{static_cast<mode_t>(mode), size, modified_ns}, std::move(path)});
  }
  return entries;
}

}  // namespace

Path from_root(const Path& path) {
  const Path normal = ("/" / path).lexically_normal();
  return (normal.has_filename() ? normal : normal.parent_path()).relative_path();
}

Result<calls::Outcome> on_path(Connection& storage, std::uint32_t code, std::int64_t number,
                               const Path& path) {
  return about(path, storage.call(storage.root(), code, {number}, {path.native()}));
}

Result<HandleId> open_path(Connection& storage, const Path& path, int flags, mode_t mode) {
  return about(path, storage.open(PERDURE_OP_OPEN, {flags, mode}, {path.native()}));
}

Result<Status> status_of(Connection& storage, const Path& path) {
  return status_from(TRY(on_path(storage, PERDURE_OP_STAT, 0, path)));
}

Status status_from(const calls::Outcome& status) {
  return Status{static_cast<mode_t>(status.numbers(1)), status.numbers(3), status.numbers(5)};
}

Result<mode_t> mode_at(Connection& storage, const Path& path) {
  const Result<Status> status = status_of(storage, path);
  // The call that follows reports these better.
  constexpr std::array out_of_reach{ENOENT, ENOTDIR, EACCES, ELOOP, ENAMETOOLONG};
  if (!status && std::ranges::count(out_of_reach, status.error().code) > 0) return 0;
  return TRY(status).mode;
}

Result<bool> is_folder(Connection& storage, const Path& path) {
  const mode_t mode = TRY(mode_at(storage, path));
  return S_ISDIR(mode);
}

mode_t own_umask() {
  const mode_t mask = ::umask(0);
  ::umask(mask);
  return mask;
}

mode_t mode_of_copy(mode_t original, mode_t replaced) {
  if (!S_ISREG(replaced)) return original & ACCESSPERMS & ~own_umask();
  const mode_t group = (original & S_IRGRP) != 0 ? S_IRWXG : 0;
  const mode_t others = (original & S_IROTH) != 0 ? S_IRWXO : 0;
  const mode_t runs = (original & S_IXUSR) != 0 ? (replaced & 0444) >> 2 : 0;
  return (replaced | runs) & (S_IRWXU | group | others);
}

Result<> list_entries(Connection& storage, const Path& top, Depth depth,
                      const std::function<Result<>(const Entries&)>& visit) {
  struct Folder {
    std::string path;
    HandleId handle;
    calls::Outcome page;
  };
  Pipeline pipeline(storage);
  for (std::deque<std::string> unread{top}; !unread.empty();) {
    std::vector<Folder> folders(std::min(unread.size(), folders_at_once));
    for (Folder& folder : folders) {
      folder.path = std::move(unread.front());
      unread.pop_front();
      TRY(pipeline.add_open(folder.path, folder.path, {O_RDONLY | O_DIRECTORY}, folder.handle));
    }
    TRY(pipeline.finish());
    for (Folder& folder : folders) {
      TRY(pipeline.add(folder.path, {folder.handle, ask_for_page("")}, keep_in(folder.page)));
    }
    TRY(pipeline.finish());
    for (Folder& folder : folders) {
      for (std::string name;;) {
        const Entries entries = TRY(parse_page(folder.path, folder.page, depth, name));
        TRY(visit(entries));
        for (const Entry& entry : entries) {
          if (depth == Depth::tree && S_ISDIR(entry.mode)) unread.push_back(entry.path);
        }
        if (folder.page.numbers(0) == 0) break;
        TRY(pipeline.add(folder.path, {folder.handle, ask_for_page(name)}, keep_in(folder.page)));
        TRY(pipeline.finish());
      }
      TRY(pipeline.add_close(folder.path, folder.handle));
    }
  }
  return pipeline.finish();
}

}  // namespace perdure::cli::storage
