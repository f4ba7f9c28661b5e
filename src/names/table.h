#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "names/names.pb.h"

namespace perdure::names {

[[nodiscard]] inline bool same_incarnation(const Position& a, const Position& b) {
  return a.incarnation() == b.incarnation() && a.nonce() == b.nonce();
}

/// On one lineage.
[[nodiscard]] inline bool is_later(const Position& a, const Position& b) {
  return std::pair(a.incarnation(), a.commit()) > std::pair(b.incarnation(), b.commit());
}

/// Counting former volumes. No two sites' entries do.
[[nodiscard]] bool share_a_volume(const std::vector<Entry>& one, const std::vector<Entry>& other);

/// The latest entry for each name, gathered from several sources in any order. An entry is running
/// while any source says so of that incarnation.
class Table {
 public:
  /// Below 32.
  using Source = std::size_t;

  struct Row {
    Entry entry;
    /// A bit for each source that says that it runs.
    std::uint32_t witnesses = 0;
  };

  /// What the source now says of one name.
  void merge(const Entry& entry, Source source);
  /// The same for a source that knows nothing of what runs.
  void learn(const Entry& entry);
  /// The source no longer vouches for anything.
  void forget(Source source);
  /// For an entry that was never this site's.
  void erase(const std::string& name);

  [[nodiscard]] const Entry* find(const std::string& name) const;
  [[nodiscard]] const std::map<std::string, Row>& rows() const { return rows_; }
  [[nodiscard]] std::vector<Entry> entries() const;
  /// Tables with the same one name the same starts, at the same addresses.
  [[nodiscard]] std::uint64_t digest() const;
  /// The names changed since the last call. A later commit alone is no change.
  [[nodiscard]] std::vector<std::string> take_changes();
  [[nodiscard]] bool has_changes() const { return !changed_.empty(); }

  /// The servers that have reached a later commit, or left a testament, since this was last taken.
  std::set<std::string> take_progress() { return std::exchange(progressed_, {}); }
  [[nodiscard]] bool has_progress() const { return !progressed_.empty(); }

 private:
  /// Null if the entry is out of date.
  Row* absorb(const Entry& entry);
  void set_witnesses(Row& row, std::uint32_t witnesses);

  std::map<std::string, Row> rows_;
  std::set<std::string> changed_;
  std::set<std::string> progressed_;
};

}  // namespace perdure::names
