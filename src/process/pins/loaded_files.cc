#include "process/pins/loaded_files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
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

/// Python only asks for a module's status, and then loads its cached bytecode.
bool stands_for_a_cache(std::string_view path) { return path.ends_with(".py"); }

/// Each machine may have compiled its own.
bool is_such_a_cache(std::string_view path) { return path.contains("/__pycache__/"); }

}  // namespace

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
  if (pinned) file->set_content(content_hash(*pinned));
  files_[path] = std::move(*file);
}

bool LoadedFiles::follows(std::uint32_t code) {
  return code == PERDURE_OP_OPEN || code == PERDURE_OP_STAT || code == PERDURE_OP_REMOVE ||
         code == PERDURE_OP_RENAME;
}

void LoadedFiles::on_mount_answer(HandleId folder, const calls::Operation& operation,
                                  const Entry::Answered& answered) {
  if (std::ranges::none_of(operation.strings(), is_code) || operation.numbers().empty()) return;
  const bool is_open = operation.code() == PERDURE_OP_OPEN;
  if (is_open ? (operation.numbers(0) & O_ACCMODE) != O_RDONLY
              : operation.code() != PERDURE_OP_STAT) {
    // The program knows of its own changes.
    for (const std::string& path : operation.strings()) mounted_.erase({folder, path});
    return;
  }
  const std::string& path = operation.strings(0);
  // Only the process itself may start a path at an object that it has open.
  if (path.starts_with('/') || (!is_open && !stands_for_a_cache(path))) return;
  const bool is_new = !mounted_.contains({folder, path});
  if (is_new ? mounted_.size() == loaded_files_max : !is_open) return;
  calls::Outcome outcome;
  calls::decode_outcome(answered.outcome(), outcome);
  std::optional<LoadedFile> file = describe_file(outcome);
  if (const auto link = link_hash(outcome)) file.emplace().set_content(*link);
  if (file) {
    file->set_folder(folder.value());
    file->set_path(path);
    mounted_[{folder, path}] = std::move(*file);
  }
}

void LoadedFiles::on_closed(HandleId folder) {
  mounted_.erase(mounted_.lower_bound({folder, ""}), mounted_.lower_bound({folder.next(), ""}));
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
