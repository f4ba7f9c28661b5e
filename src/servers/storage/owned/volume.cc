#include "servers/storage/owned/volume.h"

#include <unistd.h>

#include <climits>

#include "base/deep_paths.h"

namespace perdure::servers::storage::owned {
namespace {

using kit::sqlite::Blob;

constexpr int format_version = 1;
/// A converted volume brings the last three tables with it.
constexpr const char* schema = R"(
  CREATE TABLE volume (
    id INTEGER PRIMARY KEY, root INTEGER NOT NULL, generation INTEGER NOT NULL,
    last_number INTEGER NOT NULL);
  INSERT INTO volume VALUES (1, 0, 0, 0);
  CREATE TABLE nodes (
    id INTEGER PRIMARY KEY, number INTEGER NOT NULL, object INTEGER NOT NULL,
    mode INTEGER NOT NULL, links INTEGER NOT NULL, size INTEGER NOT NULL,
    accessed INTEGER NOT NULL, modified INTEGER NOT NULL, changed INTEGER NOT NULL);
  CREATE TABLE entries (
    folder INTEGER, name BLOB, node INTEGER NOT NULL, PRIMARY KEY (folder, name)) WITHOUT ROWID;
  CREATE INDEX entries_of_node ON entries (node);
  CREATE TABLE pieces (key INTEGER PRIMARY KEY, bytes BLOB NOT NULL);
  CREATE TABLE snapshots (
    node INTEGER PRIMARY KEY, base INTEGER NOT NULL, is_current INTEGER NOT NULL,
    has_lost_file INTEGER NOT NULL);
  CREATE INDEX snapshots_of_base ON snapshots (base);
  CREATE TABLE saved_blocks (node INTEGER, start INTEGER, PRIMARY KEY (node, start)) WITHOUT ROWID;
  CREATE TABLE inherited_gaps (
    id INTEGER PRIMARY KEY, process BLOB NOT NULL, began INTEGER NOT NULL, ended INTEGER NOT NULL);
  CREATE TABLE IF NOT EXISTS holds (
    process BLOB, object INTEGER, handles INTEGER NOT NULL, PRIMARY KEY (process, object))
    WITHOUT ROWID;
  CREATE INDEX IF NOT EXISTS holds_of_object ON holds (object);
  CREATE TABLE IF NOT EXISTS stale_handles (
    process BLOB, handle INTEGER, object INTEGER, PRIMARY KEY (process, handle, object))
    WITHOUT ROWID;
  CREATE TABLE IF NOT EXISTS visitors (process BLOB PRIMARY KEY, visitor BLOB NOT NULL)
    WITHOUT ROWID;
)";

constexpr std::size_t cached_paths_max = 1024;

}  // namespace

Volume::Volume(kit::sqlite::Database& database)
    : database_(database), nodes_(database), contents_(database) {
  database_.on_undo([this] { paths_.clear(); });
}

Result<> Volume::declare_tables() {
  return database_.declare("owned storage", format_version, schema);
}

ObjectId Volume::root_id() {
  return database_.value<ObjectId>("SELECT root FROM volume").value_or(ObjectId{});
}

bool Volume::has_root() { return root_id() != ObjectId{}; }

void Volume::set_root(ObjectId id, std::uint64_t generation) {
  database_.defer("UPDATE volume SET root = ?, generation = ?", id, generation);
}

Result<Node> Volume::root() { return find(root_id()); }

std::uint64_t Volume::generation() {
  return database_.value<std::uint64_t>("SELECT generation FROM volume").value_or(0);
}

Result<Node> Volume::find(ObjectId id) {
  const std::optional<Attributes> attributes = nodes_.find(id);
  if (!attributes) return fail(ESTALE, "this handle's file is gone; open it again");
  return Node{*attributes, id, this};
}

Result<Node> Volume::child(const Node& folder, std::string_view name) {
  const auto id = database_.value<ObjectId>(
      "SELECT node FROM entries WHERE folder = ? AND name = ?", folder.id, Blob{name});
  return id ? find(*id) : fail(ENOENT);
}

Result<Place> Volume::walk(const Node& start, std::string_view path, const SeeName& see) {
  const auto step = [&](const Node& folder, const std::string& name, bool) -> Result<Node> {
    TRY(may_access(folder, X_OK));
    if (name == ".") return folder;
    if (name.size() > NAME_MAX) return fail(ENAMETOOLONG);
    if (see) see(folder.id, name);
    return child(folder, name);
  };
  return walk_path(start, path, step);
}

Result<std::string> Volume::path_of(const Node& node) {
  if (node.links == 0) return fail(ENOENT);
  if (const auto known = paths_.find(node.id); known != paths_.end()) return known->second;
  std::string path;
  ObjectId id = node.id;
  while (const auto entry = database_.row<ObjectId, std::string>(
             "SELECT folder, name FROM entries WHERE node = ? LIMIT 1", id)) {
    const auto& [folder, name] = *entry;
    path = path.empty() ? name : join_path(name, path);
    if (path.size() >= deep_path_bytes_max) return fail(ENAMETOOLONG);
    id = folder;
  }
  if (paths_.size() >= cached_paths_max) paths_.clear();
  if (node.is_folder()) paths_[node.id] = path;
  return path;
}

Result<std::string> Volume::path_of(const Place& place) {
  std::string path = TRY(path_of(place.folder));
  if (place.name != ".") path = join_path(path, place.name);
  if (path.size() >= deep_path_bytes_max) return fail(ENAMETOOLONG);
  return path;
}

bool Volume::has_entries(ObjectId folder) {
  return database_.value<int>("SELECT 1 FROM entries WHERE folder = ? LIMIT 1", folder).has_value();
}

bool Volume::list(ObjectId folder, std::string_view after, ListingPage& page) {
  bool has_more = false;
  database_.each<std::string_view, std::uint64_t, mode_t, std::int64_t, std::int64_t>(
      "SELECT name, number, mode, size, modified FROM entries CROSS JOIN nodes ON id = node "
      "WHERE folder = ? AND name > ? ORDER BY name LIMIT ?",
      [&](std::string_view name, std::uint64_t number, mode_t mode, std::int64_t size,
          std::int64_t modified_ns) {
        has_more = page.is_full();
        if (!has_more) page.add(name, number, IFTODT(mode), {mode, size, modified_ns});
      },
      folder, Blob{after}, ListingPage::entries_max + 1);
  return has_more;
}

Node Volume::make(mode_t mode, std::int64_t now_ns) {
  const std::uint64_t number = nodes_.draw_number();
  const Node node{{.number = number,
                   .object = number,
                   .mode = mode,
                   .size = S_ISDIR(mode) ? folder_bytes : 0,
                   .accessed_ns = now_ns,
                   .modified_ns = now_ns,
                   .changed_ns = now_ns},
                  ObjectId{number},
                  this};
  nodes_.save(node.id, node);
  return node;
}

void Volume::insert_entry(ObjectId folder, std::string_view name, ObjectId node) {
  database_.defer("REPLACE INTO entries VALUES (?, ?, ?)", folder, Blob{name}, node);
}

void Volume::add_name(const Place& place, const Node& node, std::int64_t now_ns) {
  insert_entry(place.folder.id, place.name, node.id);
  count_name(place.folder.id, node, 1, now_ns);
}

void Volume::remove_name(const Place& place, std::int64_t now_ns) {
  database_.defer("DELETE FROM entries WHERE folder = ? AND name = ?", place.folder.id,
                  Blob{place.name});
  if (place.entry->is_folder()) paths_.clear();
  count_name(place.folder.id, *place.entry, -1, now_ns);
}

// A folder's "." counts as a link to it, and its ".." as one to its parent.
void Volume::count_name(ObjectId folder, const Node& node, int step, std::int64_t now_ns) {
  Attributes parent = nodes_.find(folder).value_or(Attributes{});
  if (node.is_folder()) parent.links += step;
  parent.modified_ns = parent.changed_ns = now_ns;
  nodes_.save(folder, parent);

  Attributes named = nodes_.find(node.id).value_or(Attributes{});
  named.links += node.is_folder() ? 2 * step : step;
  named.changed_ns = now_ns;
  nodes_.save(node.id, named);
}

void Volume::erase_if_unused(ObjectId id) {
  const std::optional<Attributes> node = nodes_.find(id);
  if (!node || node->links > 0 ||
      database_.value<int>("SELECT 1 FROM holds WHERE object = ? LIMIT 1", id)) {
    return;
  }
  if (!S_ISDIR(node->mode)) snapshots_.remove(id, *node);
  nodes_.erase(id);
}

void Volume::hold(ProcessId process, ObjectId id) {
  database_.defer(
      "INSERT INTO holds VALUES (?, ?, 1) ON CONFLICT DO UPDATE SET handles = handles + 1", process,
      id);
}

bool Volume::is_held_by(ProcessId process, ObjectId id) {
  return database_.value<int>("SELECT 1 FROM holds WHERE process = ? AND object = ?", process, id)
      .has_value();
}

void Volume::release(ProcessId process, ObjectId id) {
  database_.defer("DELETE FROM holds WHERE process = ? AND object = ? AND handles <= 1", process,
                  id);
  database_.defer("UPDATE holds SET handles = handles - 1 WHERE process = ? AND object = ?",
                  process, id);
  erase_if_unused(id);
}

void Volume::release_all(std::optional<ProcessId> process) {
  if (!process) {
    for (const auto& [each] : database_.rows<ProcessId>("SELECT DISTINCT process FROM holds")) {
      release_all(each);
    }
    return;
  }
  const auto held =
      database_.rows<ObjectId>("SELECT object FROM holds WHERE process = ?", *process);
  if (!held.empty()) database_.defer("DELETE FROM holds WHERE process = ?", *process);
  for (const auto& [id] : held) erase_if_unused(id);
}

}  // namespace perdure::servers::storage::owned
