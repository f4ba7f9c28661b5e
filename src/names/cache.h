#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/file.h"
#include "base/site_id.h"
#include "io/loop.h"
#include "names/table.h"

// A replica's or a node's copy of the table on its own disk. It lets a site restart without the
// control store, and a node without the replicas.

namespace perdure::names {

/// The files' names, in those parts' folders.
inline constexpr const char* node_cache_name = "names";
inline constexpr const char* replica_cache_name = "cache";

struct Cached {
  using Save = std::function<Result<>(std::vector<Entry>)>;

  /// What `save` was last given.
  std::vector<Entry> entries;
  /// Called off the loop, so it may block.
  Save save;
  /// Whose table it is. It is saved and sent with that ID, and takes nothing that has another.
  SiteIdSource site = no_site_id;
  /// The file had no ID, as releases 0.1.0 and 0.2.0 left it.
  bool lacked_site = false;
};

/// The file holds a checksum, then a Cache message. There are no entries if it is missing or
/// damaged, since all of it can be learnt again. Another format is refused.
///
/// With `site`, a file that has another ID is set aside. Without, it keeps the ID that it has.
Result<Cached> open_cache(const Path& file, SiteIdSource site = nullptr);

/// Renames another site's table to FILE.ID, in case it is that site's last record of its bindings.
Result<> set_cache_aside(const Path& file, SiteId site);

/// Saves a table a while after it has changed, off the loop.
class Saver {
 public:
  Saver(io::Loop& loop, const Table& table, Duration delay, Cached::Save save);

  void save_soon();

 private:
  io::Loop& loop_;
  const Table& table_;
  Duration delay_;
  Cached::Save save_;
  bool unsaved_ = false;
  Instant rested_at_;
  /// Held until the save has finished, so that a slow disk builds no queue.
  Hold timer_;
  std::unique_ptr<io::Worker> worker_;
};

}  // namespace perdure::names
