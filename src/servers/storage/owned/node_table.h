#pragma once

#include <unordered_map>
#include <unordered_set>

#include "kit/sqlite/database.h"
#include "servers/storage/owned/node.h"

namespace perdure::servers::storage::owned {

/// The table `nodes`, with the rows in recent use in memory, so that a write runs no query.
class NodeTable {
 public:
  explicit NodeTable(kit::sqlite::Database& database);

  /// One that was never given out before.
  [[nodiscard]] std::uint64_t draw_number();
  /// None up to this one is given out from now on.
  void skip_numbers(std::uint64_t last);

  [[nodiscard]] std::optional<Attributes> find(ObjectId id);
  void save(ObjectId id, const Attributes& attributes);
  void erase(ObjectId id);

  /// Moves the time of access as Linux's `relatime` does. A read commits nothing, so the time stays
  /// in memory until `save_reads`.
  void note_read(const Node& node, std::int64_t now_ns);
  [[nodiscard]] bool has_unsaved_reads() const { return !reads_.empty(); }
  void save_reads();

  [[nodiscard]] bool has_uncommitted(ObjectId id) const { return uncommitted_.contains(id); }
  [[nodiscard]] const std::unordered_set<ObjectId>& uncommitted() const { return uncommitted_; }
  void after_commit() { uncommitted_.clear(); }

 private:
  struct Cached {
    Attributes attributes;
    /// The statement that last wrote its row.
    kit::sqlite::Ticket ticket;
  };

  Cached& cache(ObjectId id);

  kit::sqlite::Database& database_;
  std::unordered_map<ObjectId, Cached> cache_;
  std::unordered_set<ObjectId> uncommitted_;
  /// The times of access that are not saved yet.
  std::map<ObjectId, std::int64_t> reads_;
  std::optional<std::uint64_t> last_number_;
  kit::sqlite::Ticket last_number_ticket_;
};

}  // namespace perdure::servers::storage::owned
