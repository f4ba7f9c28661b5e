#pragma once

#include <map>
#include <optional>
#include <set>
#include <unordered_map>
#include <vector>

#include "kit/sqlite/database.h"
#include "servers/storage/files/inode.h"

namespace perdure::servers::storage {

using ObjectId = Id<struct ObjectTag>;

/// What is recorded of an object's file.
struct ObjectState {
  /// It has lost its last path, and has a link in kept/.
  bool is_kept = false;
  bool is_folder = false;
  /// The inode number that it had when it was opened, which passes to a copy.
  std::uint64_t number = 0;
  /// As it was last seen. Version 3 stored none.
  std::optional<Stamp> stamp;
  /// `digest_of` the file when it had that stamp, or 0.
  std::uint64_t digest = 0;
  /// Its time of change when it was last synced, and when a snapshot was first found in its place.
  /// 0 for never.
  std::int64_t synced_ns = 0;
  std::int64_t missed_ns = 0;
  /// For that, if a copy of the server's files has another version in its place.
  static constexpr std::int64_t missed_in_copy = INT64_MAX;

  friend bool operator==(const ObjectState&, const ObjectState&) = default;
};

/// The tables `objects`, `paths` and `holds`, in memory. Each change is a deferred statement, so no
/// call waits for the database. When a change is undone, all is read again.
class ObjectTable {
 public:
  struct Object {
    std::string identity;
    ObjectState state;
    std::vector<std::string> paths;
    /// How many processes hold it.
    std::size_t holders = 0;
    /// Its row has the identity with a suffix, since another's has it bare.
    bool is_twin = false;
  };

  explicit ObjectTable(kit::sqlite::Database& database);

  /// Call it before any other method, and again after each undo. True if it has read the tables.
  bool refresh();
  [[nodiscard]] bool is_fresh() const { return is_fresh_; }
  void after_commit() { has_uncommitted_ = false; }

  /// Null if there is none. It lasts until the object is erased, or the next `refresh`.
  [[nodiscard]] const Object* find(ObjectId id) const;
  [[nodiscard]] std::size_t size() const { return objects_.size(); }
  [[nodiscard]] std::vector<ObjectId> ids() const;
  [[nodiscard]] std::vector<ObjectId> ids_of(const std::string& identity) const;

  // These do nothing to an object that does not exist.
  void insert(ObjectId id, const std::string& identity, const ObjectState& state);
  void update(ObjectId id, const ObjectState& state);
  void set_identity(ObjectId id, const std::string& identity);
  void erase(ObjectId id);

  void add_path(ObjectId id, const std::string& path);
  void remove_path(ObjectId id, const std::string& path);
  /// Those that are `folder`, or lie below it.
  [[nodiscard]] std::vector<std::pair<std::string, ObjectId>> paths_within(
      const std::string& folder) const;

  /// How many handles the process has to it.
  [[nodiscard]] std::int64_t handles(ProcessId process, ObjectId id) const;
  void set_handles(ProcessId process, ObjectId id, std::int64_t count);
  /// Of one process, or of all.
  [[nodiscard]] std::vector<std::pair<ProcessId, ObjectId>> holds(
      std::optional<ProcessId> process) const;

 private:
  template <typename... Args>
  void change(const char* sql, const Args&... args) {
    has_uncommitted_ = true;
    database_.defer(sql, args...);
  }
  /// Gives the object this identity in memory, and gives it as its row is to hold it.
  std::string index(ObjectId id, Object& object, const std::string& identity);

  kit::sqlite::Database& database_;
  bool is_fresh_ = false;
  bool has_uncommitted_ = false;
  std::unordered_map<ObjectId, Object> objects_;
  std::set<std::pair<std::string, ObjectId>> by_identity_;
  std::set<std::pair<std::string, ObjectId>> by_path_;
  std::map<std::pair<ProcessId, ObjectId>, std::int64_t> handles_;
};

}  // namespace perdure::servers::storage
