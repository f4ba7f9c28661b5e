#include "servers/storage/files/object_table.h"

#include <algorithm>

namespace perdure::servers::storage {
namespace {

using kit::sqlite::Blob;

/// In a row, it comes between a twin's identity and its object's ID.
constexpr char twin_mark = '#';

}  // namespace

ObjectTable::ObjectTable(kit::sqlite::Database& database) : database_(database) {
  database.on_undo([this] { is_fresh_ &= !has_uncommitted_; });
}

bool ObjectTable::refresh() {
  if (is_fresh_) return false;
  objects_.clear();
  by_identity_.clear();
  by_path_.clear();
  handles_.clear();
  using Number = std::int64_t;
  database_.each<ObjectId, std::string_view, bool, bool, std::uint64_t, bool, Number, Number,
                 std::uint64_t, Number, Number>(
      "SELECT id, identity, kept, is_folder, number, size NOT NULL, size, modified, digest, synced,"
      " missed FROM objects",
      [&](ObjectId id, std::string_view identity, bool is_kept, bool is_folder,
          std::uint64_t number, bool has_stamp, Number size, Number modified, std::uint64_t digest,
          Number synced, Number missed) {
        const auto stamp = has_stamp ? std::optional(Stamp{size, modified}) : std::nullopt;
        const Object& object =
            objects_[id] = {.identity = std::string(identity.substr(0, identity.find(twin_mark))),
                            .state = {is_kept, is_folder, number, stamp, digest, synced, missed},
                            .is_twin = identity.contains(twin_mark)};
        by_identity_.emplace(object.identity, id);
      });
  database_.each<std::string, ObjectId>(
      "SELECT path, object FROM paths WHERE object IN (SELECT id FROM objects)",
      [&](const std::string& path, ObjectId id) {
        objects_[id].paths.push_back(path);
        by_path_.emplace(path, id);
      });
  database_.each<ProcessId, ObjectId, Number>(
      "SELECT process, object, handles FROM holds WHERE object IN (SELECT id FROM objects)",
      [&](ProcessId process, ObjectId id, Number count) {
        ++objects_[id].holders;
        handles_[{process, id}] = count;
      });
  // A database that has failed finds no rows.
  is_fresh_ = database_.status().has_value();
  return true;
}

const ObjectTable::Object* ObjectTable::find(ObjectId id) const {
  const auto found = objects_.find(id);
  return found == objects_.end() ? nullptr : &found->second;
}

std::vector<ObjectId> ObjectTable::ids() const {
  std::vector<ObjectId> ids;
  ids.reserve(objects_.size());
  for (const auto& [identity, id] : by_identity_) ids.push_back(id);
  return ids;
}

std::vector<ObjectId> ObjectTable::ids_of(const std::string& identity) const {
  std::vector<ObjectId> ids;
  for (auto next = by_identity_.lower_bound({identity, ObjectId{}});
       next != by_identity_.end() && next->first == identity; ++next) {
    ids.push_back(next->second);
  }
  return ids;
}

std::string ObjectTable::index(ObjectId id, Object& object, const std::string& identity) {
  by_identity_.erase({object.identity, id});
  object.is_twin =
      std::ranges::any_of(ids_of(identity), [&](ObjectId other) { return !find(other)->is_twin; });
  object.identity = identity;
  by_identity_.emplace(identity, id);
  return object.is_twin ? fmt::format("{}{}{}", identity, twin_mark, id.value()) : identity;
}

void ObjectTable::insert(ObjectId id, const std::string& identity, const ObjectState& state) {
  change("INSERT INTO objects (id, identity) VALUES (?, ?)", id, index(id, objects_[id], identity));
  update(id, state);
}

void ObjectTable::update(ObjectId id, const ObjectState& state) {
  const auto found = objects_.find(id);
  if (found == objects_.end() || std::exchange(found->second.state, state) == state) return;
  const Stamp stamp = state.stamp.value_or(Stamp{});
  change(
      "UPDATE objects SET kept = ?, is_folder = ?, number = ?, size = iif(?, ?, NULL), modified = "
      "?,"
      " digest = ?, synced = ?, missed = ? WHERE id = ?",
      state.is_kept, state.is_folder, state.number, state.stamp.has_value(), stamp.size,
      stamp.modified_ns, state.digest, state.synced_ns, state.missed_ns, id);
}

void ObjectTable::set_identity(ObjectId id, const std::string& identity) {
  const auto found = objects_.find(id);
  if (found == objects_.end() || found->second.identity == identity) return;
  change("UPDATE objects SET identity = ? WHERE id = ?", index(id, found->second, identity), id);
}

void ObjectTable::erase(ObjectId id) {
  const auto entry = objects_.extract(id);
  if (!entry) return;
  by_identity_.erase({entry.mapped().identity, id});
  for (const std::string& path : entry.mapped().paths) by_path_.erase({path, id});
  change("DELETE FROM objects WHERE id = ?", id);
  change("DELETE FROM paths WHERE object = ?", id);
}

void ObjectTable::add_path(ObjectId id, const std::string& path) {
  const auto found = objects_.find(id);
  if (found == objects_.end() || std::ranges::count(found->second.paths, path) > 0) return;
  found->second.paths.push_back(path);
  by_path_.emplace(path, id);
  change("INSERT OR IGNORE INTO paths VALUES (?, ?)", Blob{path}, id);
}

void ObjectTable::remove_path(ObjectId id, const std::string& path) {
  if (by_path_.erase({path, id}) == 0) return;
  std::erase(objects_.at(id).paths, path);
  change("DELETE FROM paths WHERE path = ? AND object = ?", Blob{path}, id);
}

std::vector<std::pair<std::string, ObjectId>> ObjectTable::paths_within(
    const std::string& folder) const {
  const auto from = [&](std::string path) {
    return by_path_.lower_bound({std::move(path), ObjectId{}});
  };
  std::vector<std::pair<std::string, ObjectId>> found(from(folder), from(folder + '\0'));
  // '0' is the byte after '/'.
  found.insert(found.end(), from(folder + '/'), from(folder + '0'));
  return found;
}

std::int64_t ObjectTable::handles(ProcessId process, ObjectId id) const {
  const auto found = handles_.find({process, id});
  return found == handles_.end() ? 0 : found->second;
}

void ObjectTable::set_handles(ProcessId process, ObjectId id, std::int64_t count) {
  const auto found = objects_.find(id);
  if (found == objects_.end()) return;
  if (count > 0) {
    found->second.holders += handles_.insert_or_assign({process, id}, count).second ? 1 : 0;
    change("REPLACE INTO holds VALUES (?, ?, ?)", process, id, count);
  } else if (handles_.erase({process, id}) > 0) {
    --found->second.holders;
    change("DELETE FROM holds WHERE process = ? AND object = ?", process, id);
  }
}

std::vector<std::pair<ProcessId, ObjectId>> ObjectTable::holds(
    std::optional<ProcessId> process) const {
  std::vector<std::pair<ProcessId, ObjectId>> found;
  for (auto next = process ? handles_.lower_bound({*process, ObjectId{}}) : handles_.begin();
       next != handles_.end() && (!process || next->first.first == *process); ++next) {
    found.push_back(next->first);
  }
  return found;
}

}  // namespace perdure::servers::storage
