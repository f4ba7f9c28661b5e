#pragma once

#include <map>
#include <set>
#include <vector>

#include "kit/sqlite/database.h"
#include "servers/storage/pinned/holders/observation.h"

namespace perdure::servers::storage {

/// The tables `sights` and `seen_blocks`, in memory. A call that fails has seen something too, and
/// its statements are undone. So changes are saved only as their batch commits.
class ReadSetTable {
 public:
  struct Key {
    /// From the root, or "/@" and the number of an object.
    std::string path;
    ProcessId process;
    friend auto operator<=>(const Key&, const Key&) = default;
  };
  struct Holder {
    std::set<std::string> paths;
    std::size_t blocks = 0;
  };

  explicit ReadSetTable(kit::sqlite::Database& database) : database_(database) {}

  Result<> start();
  /// Also after a rollback.
  void load();
  [[nodiscard]] bool has_unsaved() const {
    return !unsaved_.empty() || !erased_.empty() || !erased_holders_.empty();
  }
  void save();

  [[nodiscard]] const std::map<Key, Observation>& observations() const { return read_set_; }
  [[nodiscard]] const Observation* find(const Key& key) const;
  /// Null for a process that has no observations.
  [[nodiscard]] const Holder* holder(ProcessId process) const;
  /// Every holder's.
  [[nodiscard]] std::vector<Key> at(const std::string& path) const;
  [[nodiscard]] std::vector<Key> within(const std::string& path) const;
  [[nodiscard]] std::vector<Key> of_file(const std::string& identity) const;
  [[nodiscard]] const std::set<Key>& with_unfinished_edits() const { return edited_; }

  /// It makes the observation if need be. Says whether anything that is saved has changed.
  bool update(const Key& key, const std::function<void(Observation&)>& change);
  void erase(const Key& key);
  void erase_all(ProcessId process);

 private:
  void index(const Key& key, const Observation& observation);
  void unindex(const Key& key, const Observation& observation);

  kit::sqlite::Database& database_;
  std::map<Key, Observation> read_set_;
  std::map<ProcessId, Holder> holders_;
  /// By the file's identity.
  std::map<std::string, std::set<Key>> files_;
  std::set<Key> edited_;
  std::set<Key> unsaved_;
  std::set<Key> erased_;
  std::set<ProcessId> erased_holders_;
};

}  // namespace perdure::servers::storage
