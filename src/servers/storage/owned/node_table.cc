#include "servers/storage/owned/node_table.h"

#include <algorithm>

namespace perdure::servers::storage::owned {
namespace {

/// About 2 MiB. The cache then starts over.
constexpr std::size_t cached_max = 16'384;
constexpr Duration access_time_lag_max = 24h;

}  // namespace

NodeTable::NodeTable(kit::sqlite::Database& database) : database_(database) {
  database_.on_undo([this] {
    cache_.clear();
    last_number_.reset();
    last_number_ticket_ = {};
  });
}

std::uint64_t NodeTable::draw_number() {
  if (!last_number_)
    last_number_ = database_.value<std::uint64_t>("SELECT last_number FROM volume");
  skip_numbers(last_number_.value_or(0) + 1);
  return *last_number_;
}

void NodeTable::skip_numbers(std::uint64_t last) {
  last_number_ = last;
  database_.replace(last_number_ticket_,
                    database_.defer("UPDATE volume SET last_number = ?", last));
}

NodeTable::Cached& NodeTable::cache(ObjectId id) {
  if (cache_.size() >= cached_max) cache_.clear();
  return cache_[id];
}

std::optional<Attributes> NodeTable::find(ObjectId id) {
  std::optional<Attributes> found;
  if (const auto cached = cache_.find(id); cached != cache_.end()) {
    found = cached->second.attributes;
  } else {
    database_.each<std::uint64_t, std::uint64_t, mode_t, std::uint32_t, std::int64_t, std::int64_t,
                   std::int64_t, std::int64_t>(
        "SELECT number, object, mode, links, size, accessed, modified, changed FROM nodes "
        "WHERE id = ?",
        [&](auto... columns) { found = cache(id).attributes = {columns...}; }, id);
  }
  if (const auto read = reads_.find(id); found && read != reads_.end()) {
    found->accessed_ns = read->second;
  }
  return found;
}

void NodeTable::save(ObjectId id, const Attributes& attributes) {
  Cached& cached = cache(id);
  cached.attributes = attributes;
  const auto& [number, object, mode, links, size, accessed, modified, changed] = attributes;
  database_.replace(
      cached.ticket,
      database_.defer("REPLACE INTO nodes VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)", id, number, object,
                      mode, links, size, accessed, modified, changed));
  uncommitted_.insert(id);
  reads_.erase(id);
}

void NodeTable::erase(ObjectId id) {
  database_.replace(cache(id).ticket, database_.defer("DELETE FROM nodes WHERE id = ?", id));
  cache_.erase(id);
  uncommitted_.insert(id);
  reads_.erase(id);
}

void NodeTable::note_read(const Node& node, std::int64_t now_ns) {
  if (node.accessed_ns <=
      std::max({node.modified_ns, node.changed_ns, now_ns - access_time_lag_max.count()})) {
    reads_[node.id] = now_ns;
  }
}

void NodeTable::save_reads() {
  for (const auto& [id, accessed_ns] : std::exchange(reads_, {})) {
    std::optional<Attributes> attributes = find(id);
    if (!attributes) continue;
    attributes->accessed_ns = accessed_ns;
    save(id, *attributes);
  }
}

}  // namespace perdure::servers::storage::owned
