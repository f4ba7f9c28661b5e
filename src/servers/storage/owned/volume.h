#pragma once

#include <functional>
#include <unordered_map>

#include "servers/storage/operations/listing_page.h"
#include "servers/storage/owned/contents.h"
#include "servers/storage/owned/node_table.h"
#include "servers/storage/owned/snapshots.h"

namespace perdure::servers::storage::owned {

/// The tree of an owned volume: its nodes, their names, and who holds them open. It checks no
/// rule. Every change is part of the database's open transaction.
class Volume {
 public:
  /// As a folder's size is on ext4.
  static constexpr std::int64_t folder_bytes = 4096;

  explicit Volume(kit::sqlite::Database& database);

  /// Makes the tables if they are new. They then need a root.
  Result<> declare_tables();
  [[nodiscard]] bool has_root();
  /// `generation` is for the root's handles: see kit::Object.
  void set_root(ObjectId id, std::uint64_t generation);
  [[nodiscard]] Result<Node> root();
  [[nodiscard]] std::uint64_t generation();

  [[nodiscard]] NodeTable& nodes() { return nodes_; }
  [[nodiscard]] Contents& contents() { return contents_; }
  [[nodiscard]] Snapshots& snapshots() { return snapshots_; }

  /// ESTALE if there is none.
  [[nodiscard]] Result<Node> find(ObjectId id);
  /// ENOENT if there is none.
  [[nodiscard]] Result<Node> child(const Node& folder, std::string_view name);
  /// With a caller's rights. `see` is told of each name that is looked up.
  using SeeName = std::function<void(ObjectId folder, std::string_view name)>;
  [[nodiscard]] Result<Place> walk(const Node& start, std::string_view path,
                                   const SeeName& see = nullptr);
  /// From the root, by any of its names. ENOENT if it has none.
  [[nodiscard]] Result<std::string> path_of(const Node& node);
  [[nodiscard]] Result<std::string> path_of(const Place& place);
  [[nodiscard]] bool has_entries(ObjectId folder);
  /// Adds the entries that follow this name, in order. True if more may follow those.
  bool list(ObjectId folder, std::string_view after, ListingPage& page);

  /// An empty one, with no name yet.
  Node make(mode_t mode, std::int64_t now_ns);
  // These two keep the counts of links, and the times of the node and the folder.
  void add_name(const Place& place, const Node& node, std::int64_t now_ns);
  void remove_name(const Place& place, std::int64_t now_ns);
  /// Changes no node.
  void insert_entry(ObjectId folder, std::string_view name, ObjectId node);
  void erase_if_unused(ObjectId id);

  void hold(ProcessId process, ObjectId id);
  [[nodiscard]] bool is_held_by(ProcessId process, ObjectId id);
  void release(ProcessId process, ObjectId id);
  /// Of one process, or of all.
  void release_all(std::optional<ProcessId> process);

 private:
  [[nodiscard]] ObjectId root_id();
  /// For a name that has been added, with 1, or removed, with -1.
  void count_name(ObjectId folder, const Node& node, int step, std::int64_t now_ns);

  kit::sqlite::Database& database_;
  NodeTable nodes_;
  Contents contents_;
  Snapshots snapshots_{database_, *this};
  /// Of some folders. It is emptied when any folder loses its name.
  std::unordered_map<ObjectId, std::string> paths_;
};

}  // namespace perdure::servers::storage::owned
