#include "files/systems/made_up_system.h"

#include <dirent.h>
#include <linux/magic.h>
#include <sys/stat.h>

#include <charconv>

#include "files/systems/devices.h"
#include "files/systems/kernel_file.h"
#include "files/systems/kernel_tree.h"
#include "files/systems/made_up_texts.h"
#include "files/tree/fixed_file.h"
#include "files/tree/status.h"
#include "host/paths.h"
#include "outside/quirks.h"

namespace perdure::files {
namespace {

constexpr std::string_view descriptors_folder = "/proc/PID/fd/";
static_assert(descriptors_folder.starts_with(own_folder));

std::optional<int> descriptor_named(std::string_view key) {
  if (!key.starts_with(descriptors_folder)) return std::nullopt;
  key.remove_prefix(descriptors_folder.size());
  int number = 0;
  const auto [end, error] = std::from_chars(key.begin(), key.end(), number);
  return error == std::errc{} && end == key.end() ? std::optional(number) : std::nullopt;
}

bool has_path(const File& file) {
  const auto* named = dynamic_cast<const NamedFile*>(&file);
  return named != nullptr && !named->path().removed();
}

/// A stream has no cursor of its own, so a second description would add nothing.
Result<FileRef> reopen(const FileRef& file, int flags) {
  if (auto* named = dynamic_cast<NamedFile*>(file.get())) return named->reopen(flags);
  if ((flags & O_DIRECTORY) != 0) return fail(ENOTDIR);
  const int needed = access_needed(flags);
  if (((needed & R_OK) != 0 && !file->readable()) || ((needed & W_OK) != 0 && !file->writable())) {
    return fail(EACCES);
  }
  return file;
}

}  // namespace

struct MadeUpSystem::Node {
  /// Its path, with `own_folder` in place of the caller's number.
  std::string key;
  MadeUpNode made_up;
  /// For a link to an open file, such as those in /proc/self/fd.
  FileRef descriptor;
  /// If this is set, `made_up` has only the type.
  std::optional<KernelTree::Node> of_kernel;

  [[nodiscard]] Status status() const {
    if (made_up.type == S_IFCHR) return device_status(key);
    const std::uint32_t rights = made_up.type == S_IFLNK   ? 0777
                                 : made_up.type == S_IFDIR ? 0555
                                                           : 0444;
    Status status = made_up_status(made_up_device, key, made_up.type | rights);
    if (of_kernel) status.size = of_kernel->size;
    return status;
  }
};

Result<MadeUpSystem::Node> MadeUpSystem::describe(const Caller& caller, std::string key) const {
  const bool is_kernels = !host::is_within(key, "/dev") && !host::is_within(key, "/perdure");
  if (is_kernels && services_.kernel_tree != nullptr && !services_.has(quirk::small_proc)) {
    std::optional<KernelTree::Node> found = services_.kernel_tree->find(key);
    if (!found) return fail(ENOENT);
    return Node{key, {found->type}, found->open_file, found};
  }
  if (key == own_folder) return fail(ENOENT);
  if (key == fmt::format("/proc/{}", caller.process.pid())) key = own_folder;
  if (const std::optional<int> number = descriptor_named(key)) {
    const Result<FileRef> file = caller.file(*number);
    if (!file) return fail(ENOENT);
    return Node{key, {S_IFLNK}, *file};
  }
  const auto found = made_up_nodes().find(key);
  if (found == made_up_nodes().end()) return fail(ENOENT);
  return Node{key, found->second};
}

/// Sets `place.open_file` if the path ends at an open file that has no path of its own.
Result<MadeUpSystem::Node> MadeUpSystem::find(Place& place) const {
  Node node{"", {S_IFDIR}};
  std::size_t size = 0;
  for (const std::string_view name : host::split(place.path, '/')) {
    if (node.made_up.type != S_IFDIR) return fail(ENOTDIR);
    size += 1 + name.size();
    node = TRY(describe(place.caller, fmt::format("{}/{}", node.key, name)));

    if (node.made_up.type != S_IFLNK || (size == place.path.size() && !place.follow)) continue;
    const auto named = services_.has(quirk::paths_by_name)
                           ? nullptr
                           : std::dynamic_pointer_cast<NamedFile>(node.descriptor);
    if (named && named->anchors_paths()) return place.through_link(size, named);
    const bool is_pinned = named && named->mapping().kind == Mapping::Kind::pinned;
    if (!node.descriptor || (has_path(*node.descriptor) && !is_pinned)) {
      return place.through_link(size, text_of(place.caller, node));
    }
    place.open_file = node.descriptor;
  }
  return node;
}

std::string MadeUpSystem::text_of(const Caller& caller, const Node& node) const {
  if (node.descriptor) return node.descriptor->name();
  if (node.of_kernel) return node.of_kernel->text();
  if (node.made_up.type == S_IFDIR) return entries_of(caller, node);
  return node.made_up.text(
      {caller, services_.spec, services_.outside, services_.memory_bytes_max()});
}

std::string MadeUpSystem::entries_of(const Caller& caller, const Node& folder) {
  const std::string prefix = folder.key + "/";
  std::string list;
  const auto add = [&](std::string name, const std::string& key, std::uint32_t type) {
    const Status status = Node{key, {type}}.status();
    host::append_entry(
        list, {std::move(name), static_cast<std::uint8_t>(IFTODT(status.mode)), status.inode});
  };
  if (prefix == descriptors_folder) {
    for (const auto& [number, entry] : caller.descriptors.entries()) {
      add(std::to_string(number), prefix + std::to_string(number), S_IFLNK);
    }
  }
  for (const auto& [key, node] : made_up_nodes()) {
    if (!key.starts_with(prefix) || key.find('/', prefix.size()) != std::string::npos) continue;
    add(key == own_folder ? std::to_string(caller.process.pid()) : key.substr(prefix.size()), key,
        node.type);
  }
  return list;
}

Result<Status> MadeUpSystem::stat(Place& place) {
  const Node node = TRY(find(place));
  return place.open_file ? place.open_file->stat(place.caller.memo) : node.status();
}

Result<FileRef> MadeUpSystem::open(Place& place, int flags, std::uint32_t) {
  const Result<Node> found = find(place);
  if (!found && found.error().code == ENOENT && (flags & O_CREAT) != 0) return fail(EACCES);
  const Node node = TRY(found);
  if (place.open_file) return reopen(place.open_file, flags);

  const Status status = node.status();
  TRY(check_existing(status, flags));
  TRY(check_owner_access(status, access_needed(flags)));
  if (node.made_up.type == S_IFCHR) return open_device(services_, node.key, flags);
  if (node.of_kernel)
    return std::make_shared<KernelFile>(Opening{services_, flags, place.path, status});
  return std::make_shared<FixedFile>(Opening{services_, flags, place.path, status},
                                     text_of(place.caller, node));
}

Result<Space> MadeUpSystem::space(Memo&) { return Space{.magic = PROC_SUPER_MAGIC}; }

Result<std::string> MadeUpSystem::read_link(Place& place) {
  const Node node = TRY(find(place));
  if (node.made_up.type != S_IFLNK) return fail(EINVAL);
  if (node.descriptor && !services_.has(quirk::paths_by_name)) {
    return current_name(*node.descriptor, place.caller.memo);
  }
  return text_of(place.caller, node);
}

Result<> MadeUpSystem::change(Place& place, const Change& change) {
  TRY(find(place));
  if (!place.open_file) return fail(EPERM);
  return place.open_file->change(place.caller.memo, change);
}

}  // namespace perdure::files
