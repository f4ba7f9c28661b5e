#include "servers/storage/pinned/holders/lookout.h"

#include <algorithm>

#include "base/hash.h"
#include "servers/storage/operations/rules.h"

namespace perdure::servers::storage {
namespace {

// More values of Found::entry.
constexpr std::int64_t folder_entry = 2;
constexpr std::int64_t special_entry = 3;
constexpr std::int64_t unreachable_entry = 4;

constexpr std::string_view object_mark = "/@";

/// The server's drafts and kept links come and go.
std::uint64_t share_of_name(std::string_view name) {
  return name.starts_with(".perdure-") ? 0 : hash64(name);
}

}  // namespace

Found Found::of(const std::optional<Inode>& inode) {
  if (!inode) return {};
  if (inode->is_link())
    return {static_cast<std::int64_t>(hash64(inode->link_target().value_or(""))), inode};
  return {inode->is_file() ? file : inode->is_folder() ? folder_entry : special_entry, inode};
}

std::string path_of_object(ObjectId id) { return fmt::format("{}{}", object_mark, id.value()); }

Result<Found> Lookout::find(const std::string& path) const {
  if (names_object(path)) {
    const ObjectId id{std::strtoull(path.c_str() + object_mark.size(), nullptr, 10)};
    const Result<Inode> inode = objects_.open(id);
    if (inode) return Found::of(*inode);
    if (disks_.is_on_missing_disk(id)) return fail(ENOMEDIUM);
    if (is_fault(inode.error())) return std::unexpected(inode.error());
    return Found{};
  }
  const Result<Place> place = tree_.find(path);
  if (place) return Found::of(place->entry);
  const int error = place.error().code;
  if (error == ENOENT || error == ENOTDIR) return Found{};
  if (error == ENOMEDIUM || is_fault(place.error())) return std::unexpected(place.error());
  return Found{unreachable_entry};
}

FileView Lookout::view(const Inode& file) const {
  const std::optional<ObjectId> id = objects_.id_of(file);
  if (!id || !has_intents_(*id)) return {file, {}};
  return {file, log_.load(id).value_or(std::vector<Edit>{})};
}

bool Lookout::replaces_open(const Found& found, const std::string& identity,
                            ProcessId process) const {
  return found.inode && found.inode->identity() != identity &&
         std::ranges::any_of(objects_.ids_of(identity),
                             [&](ObjectId id) { return objects_.is_held_by(process, id); });
}

std::uint64_t Lookout::listing_of(const Inode& folder, const std::string& path) const {
  std::set<std::string> changing;
  for (const Edit& change : name_changes) {
    for (const Path changed : changed_paths(change.intent)) {
      if (changed.parent_path() == path) changing.insert(changed.filename());
    }
  }
  auto entries = folder.entries();
  if (!entries && is_fault(entries.error())) entries = folder.entries();
  // A listing that the disk fails to read must equal no other, or it could hide a change.
  if (!entries && is_fault(entries.error())) return hash64(random_bytes(sizeof(std::uint64_t)));
  std::uint64_t listing = 0;
  for (const FolderEntry& entry : std::move(entries).value_or(std::vector<FolderEntry>{})) {
    if (!changing.contains(entry.name)) listing += share_of_name(entry.name);
  }
  return listing;
}

std::uint64_t Lookout::share_of(const std::string& path) const {
  return find(path).value_or(Found{}).inode ? share_of_name(Path(path).filename().native()) : 0;
}

bool Lookout::is_moving(const std::string& path) const {
  return std::ranges::any_of(name_changes, [&](const Edit& change) {
    return std::ranges::any_of(changed_paths(change.intent),
                               [&](const std::string& top) { return is_within(path, top); });
  });
}

std::vector<std::string> changed_paths(const Intent& change) {
  if (change.kind() == Intent::RENAME) return {change.path(), change.source()};
  return {change.path()};
}

std::optional<std::string> renamed(const std::string& path, const std::string& from,
                                   const std::string& to) {
  if (!is_within(path, from)) return std::nullopt;
  return to + path.substr(from.size());
}

}  // namespace perdure::servers::storage
