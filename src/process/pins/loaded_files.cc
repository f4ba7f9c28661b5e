#include "process/pins/loaded_files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <climits>
#include <string_view>

#include "base/hash.h"
#include "calls/protocol.h"
#include "host/query.h"
#include "process/calls/call_table.h"

namespace perdure::process {
namespace {

/// The places of the numbers in a STAT of host/query.h.
enum StatNumber : std::uint8_t { inode = 0, mode = 1, size = 3, modified = 5, changed = 6 };

/// These differ between machines, or change with any package, and libc reads them afresh.
bool describes_the_machine(std::string_view path) {
  constexpr auto files = std::to_array<std::string_view>(
      {"/etc/ld.so.cache", "/etc/hosts", "/etc/hostname", "/etc/machine-id", "/etc/resolv.conf",
       "/etc/passwd", "/etc/group"});
  return path.starts_with("/run/") || std::ranges::count(files, path) > 0;
}

/// Each machine may have compiled its own.
bool is_such_a_cache(std::string_view path) { return path.contains("/__pycache__/"); }

}  // namespace

bool stands_for_a_cache(std::string_view path) { return path.ends_with(".py"); }

bool is_code(std::string_view path) {
  constexpr auto endings =
      std::to_array<std::string_view>({".py", ".so", ".js", ".mjs", ".cjs", ".node", ".rb", ".pl",
                                       ".pm", ".php", ".lua", ".sh", ".jar", ".class"});
  return path.contains(".so.") ||
         std::ranges::any_of(endings, [&](std::string_view end) { return path.ends_with(end); });
}

std::optional<LoadedFile> describe_file(const calls::Outcome& outcome) {
  if (outcome.error() != 0 || outcome.numbers_size() <= changed ||
      !S_ISREG(outcome.numbers(mode))) {
    return std::nullopt;
  }
  std::uint64_t version = 0;
  for (const StatNumber number : {inode, size, modified, changed}) {
    version = hash64(outcome.numbers(number), version);
  }
  LoadedFile file;
  file.set_size(outcome.numbers(size));
  file.set_version(version);
  file.set_modified_ns(outcome.numbers(modified));
  return file;
}

std::optional<std::uint64_t> link_hash(const calls::Outcome& outcome) {
  if (outcome.error() != ELOOP || outcome.strings().empty()) return std::nullopt;
  return hash64(outcome.strings(0));
}

std::uint64_t content_hash(FileId id) { return hash64(id.bytes()); }

void LoadedFiles::restore(const Image& image) {
  for (const OpenedFolder& folder : image.opened_folders())
    folders_[HandleId{folder.handle()}] = {HandleId{folder.root()}, folder.path()};
  for (LoadedFile file : image.loaded_files()) {
    if (file.folder() != 0) {
      mounted_[{HandleId{file.folder()}, file.path()}] = file;
      continue;
    }
    std::string path = std::exchange(*file.mutable_path(), {});
    files_.emplace_hint(files_.end(), std::move(path), std::move(file));
  }
}

void LoadedFiles::save(Image& image) const {
  for (LoadedFile& file : all()) *image.add_loaded_files() = std::move(file);
  for (const auto& [key, file] : mounted_) *image.add_loaded_files() = file;
  for (const auto& [handle, place] : folders_) {
    OpenedFolder& folder = *image.add_opened_folders();
    folder.set_handle(handle.value());
    folder.set_root(place.first.value());
    folder.set_path(place.second);
  }
}

void LoadedFiles::on_answer(const calls::Operation& query, const Entry::Answered& answered) {
  const std::string& path = query.strings(0);
  const std::optional<FileId> pinned = FileId::parse(answered.pinned().id());
  if (!pinned && (query.code() != host::query_stat || !stands_for_a_cache(path))) return;
  calls::Outcome outcome;
  calls::decode_outcome(answered.outcome(), outcome);
  std::optional<LoadedFile> file = describe_file(outcome);
  if (!file || describes_the_machine(path) || is_such_a_cache(path)) return;
  const bool is_new = !files_.contains(path);
  // A later look at a module's status, as for a traceback, does not load it again.
  if (is_new ? files_.size() == loaded_files_max : !pinned) return;
  const std::optional<FileId> id =
      pinned || outcome.strings_size() < 2 ? pinned : FileId::parse(outcome.strings(1));
  if (id) file->set_content(content_hash(*id));
  files_[path] = std::move(*file);
}

bool LoadedFiles::follows(std::uint32_t code) {
  return code == PERDURE_OP_OPEN || code == PERDURE_OP_STAT || code == PERDURE_OP_REMOVE ||
         code == PERDURE_OP_RENAME;
}

void LoadedFiles::on_mount_answer(HandleId folder, const calls::Operation& operation,
                                  const calls::Outcome& outcome, std::optional<HandleId> opened) {
  if (operation.strings().empty() || operation.numbers().empty()) return;
  const bool is_open = operation.code() == PERDURE_OP_OPEN;
  if (is_open ? (operation.numbers(0) & O_ACCMODE) != O_RDONLY
              : operation.code() != PERDURE_OP_STAT) {
    if (outcome.error() != 0) return;
    for (const std::string& path : operation.strings()) forget({folder, path});
    return;
  }
  const std::string& path = operation.strings(0);
  // Only the process itself may start a path at an object that it has open.
  if (path.starts_with('/')) return;
  if (opened && outcome.numbers_size() > mode && S_ISDIR(outcome.numbers(mode))) {
    Place place = from_root({folder, path});
    if (place.second.size() < PATH_MAX) folders_[*opened] = std::move(place);
    return;
  }
  if (is_open ? !is_code(path) : !stands_for_a_cache(path)) return;
  const bool is_new = !mounted_.contains({folder, path});
  if (is_new ? mounted_.size() == loaded_files_max : !is_open) return;
  std::optional<LoadedFile> file = describe_file(outcome);
  if (const auto link = link_hash(outcome)) file.emplace().set_content(*link);
  if (file) {
    file->set_folder(folder.value());
    file->set_path(path);
    mounted_[{folder, path}] = std::move(*file);
  }
}

LoadedFiles::Place LoadedFiles::from_root(const Place& place) const {
  const auto folder = folders_.find(place.first);
  if (folder == folders_.end()) return place;
  const auto& [root, path] = folder->second;
  return {root, path + (path.empty() || place.second.empty() ? "" : "/") + place.second};
}

void LoadedFiles::forget(const Place& place) {
  const auto erase = [&](HandleId folder, const std::string& path) {
    mounted_.erase({folder, path});
    // '0' follows '/'.
    mounted_.erase(mounted_.lower_bound({folder, path + '/'}),
                   mounted_.lower_bound({folder, path + '0'}));
  };
  erase(place.first, place.second);
  const auto [root, path] = from_root(place);
  erase(root, path);
  for (auto next = folders_.begin(); next != folders_.end();) {
    const auto& [its_root, its_path] = next->second;
    const std::string start = its_path.empty() ? "" : its_path + '/';
    if (its_root == root && path.starts_with(start)) erase(next->first, path.substr(start.size()));
    const bool has_left = its_root == root && start.starts_with(path + '/');
    next = has_left ? folders_.erase(next) : std::next(next);
  }
}

void LoadedFiles::on_closed(HandleId folder) {
  for (auto next = mounted_.lower_bound({folder, ""});
       next != mounted_.end() && next->first.first == folder;) {
    auto entry = mounted_.extract(next++);
    if (!folders_.contains(folder)) continue;
    entry.key() = from_root(entry.key());
    entry.mapped().set_folder(entry.key().first.value());
    entry.mapped().set_path(entry.key().second);
    mounted_.insert(std::move(entry));
  }
  folders_.erase(folder);
}

LoadedCode LoadedFiles::code(const CallTable& table) const {
  LoadedCode code;
  for (LoadedFile& file : all()) {
    if (is_code(file.path())) *code.add_host_files() = std::move(file);
  }
  LoadedCode::Folder* folder = nullptr;
  for (const auto& [key, file] : mounted_) {
    if (folder == nullptr || folder->handle() != file.folder()) {
      const auto found = table.handles().find(key.first);
      calls::Capability capability;
      if (found == table.handles().end() || found->second.is_stale ||
          !capability.ParseFromString(found->second.capability)) {
        continue;
      }
      folder = code.add_folders();
      folder->set_handle(file.folder());
      folder->set_server(found->second.server->name);
      *folder->mutable_capability() = std::move(capability);
    }
    *folder->add_files() = file;
  }
  return code;
}

std::vector<LoadedFile> LoadedFiles::all() const {
  std::vector<LoadedFile> files;
  files.reserve(files_.size());
  for (const auto& [path, file] : files_) files.emplace_back(file).set_path(path);
  return files;
}

}  // namespace perdure::process
