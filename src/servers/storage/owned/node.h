#pragma once

#include "servers/storage/operations/request.h"

/// A volume whose files no other program shares: docs/design/servers.md.
namespace perdure::servers::storage::owned {

class Volume;

/// A row of the table `nodes`: a file, folder or link, without its names.
struct Attributes {
  /// What callers see as its inode number.
  std::uint64_t number = 0;
  /// Under which Contents has a file's bytes, or a link's target. Never reused.
  std::uint64_t object = 0;
  mode_t mode = 0;
  /// As stat(2) counts them. With none, it lasts only while a handle holds it.
  std::uint32_t links = 0;
  std::int64_t size = 0;
  std::int64_t accessed_ns = 0;
  std::int64_t modified_ns = 0;
  std::int64_t changed_ns = 0;
};

/// A node as it was when it was looked up. It answers what operations.h asks of an Inode.
struct Node : Attributes {
  /// What a handle names. It differs from `number` and `object` only after a conversion.
  ObjectId id;
  Volume* volume = nullptr;

  [[nodiscard]] bool is_file() const { return S_ISREG(mode); }
  [[nodiscard]] bool is_folder() const { return S_ISDIR(mode); }
  [[nodiscard]] bool is_link() const { return S_ISLNK(mode); }
  [[nodiscard]] bool is(const Node& other) const { return id == other.id; }
  [[nodiscard]] static bool shares_mount_with(const Node& /*other*/) { return true; }
  /// The server's user owns it.
  [[nodiscard]] Result<Status> status() const;
  [[nodiscard]] Result<std::string> link_target() const;
};

using Place = PlaceOf<Node>;

// As in operations/rules.h.
Result<> may_access(const Node& node, int how);
Result<> may_grow(const Node& folder);
Result<> may_have_size(const Node& file, std::int64_t size);
Result<bool> has_entries(const Node& folder);
/// As on ext4.
[[nodiscard]] inline std::int64_t links_max(const Node& /*file*/) { return 65'000; }

}  // namespace perdure::servers::storage::owned
