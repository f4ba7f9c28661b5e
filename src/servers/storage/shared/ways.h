#pragma once

#include <map>
#include <set>
#include <string>

#include "kit/sqlite/database.h"
#include "servers/storage/files/tree.h"

namespace perdure::servers::storage {

/// Which folder or link callers last found at each path that they went through. A file's own times
/// do not show that its path has come to lead elsewhere, and a folder's cannot tell that from work
/// within it.
class Ways {
 public:
  Ways(kit::sqlite::Database& database, const Tree& tree) : database_(database), tree_(tree) {}

  /// In a copy of the root, no folder is the one that it was, but links keep their targets.
  Result<> start(bool is_copy);
  /// The ways of locks' holders are the last to be forgotten.
  void note(const Place& place, bool is_holders);
  void note_rename(const std::string& from, const std::string& to, bool is_exchange);
  void note_removal(const std::string& path) { std::ignore = take(path); }

  /// For each path whose entry has a time of change after `since_ns`: what it now leads to, and
  /// whether that is the way that callers went.
  void each_changed_since(std::int64_t since_ns,
                          const std::function<void(const Inode& end, bool is_same)>& visit) const;

  void before_commit();
  void after_commit();
  void after_rollback() { is_saving_ = false; }

 private:
  struct Way {
    /// A folder's identity, or a link's target.
    std::string sign;
    bool is_holders = false;
  };
  using Table = std::map<std::string, Way>;

  /// False if it knew as much.
  bool set(const std::string& path, Way way);
  /// Removes those at and below `path`, and gives them by the rest of their paths.
  Table take(const std::string& path);
  void make_room();

  kit::sqlite::Database& database_;
  const Tree& tree_;
  Table ways_;
  /// Also a read or a failed call goes a way, so the rows wait for the next commit.
  std::set<std::string> unsaved_;
  bool is_saving_ = false;
};

}  // namespace perdure::servers::storage
