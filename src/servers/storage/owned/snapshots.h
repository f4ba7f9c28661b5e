#pragma once

#include <optional>
#include <set>
#include <vector>

#include "kit/sqlite/database.h"
#include "servers/storage/owned/node.h"

namespace perdure::servers::storage::owned {

/// The snapshots of an owned volume's files. Each is a node with no name.
///
/// To take one copies nothing: it reads its file's object, the **base**. Before a block of that is
/// changed, it is saved in the snapshot's own object. A base outlasts its file while a snapshot
/// needs it. The snapshot of a small file is a plain copy.
class Snapshots {
 public:
  /// The most that one call may save for each snapshot.
  static constexpr std::int64_t saved_bytes_max = 2 << 20;

  Snapshots(kit::sqlite::Database& database, Volume& volume);

  /// Gives the last one again, if the file has not changed since.
  Result<Node> take(const Node& file, std::int64_t now_ns);
  /// As Contents::read, for any file.
  [[nodiscard]] Result<std::string> read(const Node& node, std::int64_t offset,
                                         std::int64_t count_max);

  [[nodiscard]] bool has_any(const Attributes& file);
  /// Before these bytes are written or cleared, or the file grows to them.
  Result<> before_change(const Attributes& file, std::int64_t offset, std::int64_t count);
  /// As Contents::resize. It may give the file another object. ETXTBSY if it could copy neither
  /// what is cut off nor what is left.
  Result<> resize(Attributes& file, std::int64_t size);
  /// As Contents::remove, for any file.
  void remove(ObjectId id, const Attributes& node);

 private:
  [[nodiscard]] const std::set<std::uint64_t>& bases();
  [[nodiscard]] std::optional<std::uint64_t> base_of(ObjectId id, const Attributes& node);
  [[nodiscard]] std::vector<std::tuple<ObjectId>> snapshots_of(const Attributes& file);
  [[nodiscard]] std::set<std::int64_t> saved_blocks(ObjectId snapshot, std::int64_t from,
                                                    std::int64_t to);
  void leave_base(const Attributes& file);

  kit::sqlite::Database& database_;
  Volume& volume_;
  /// Read again after any change.
  std::optional<std::set<std::uint64_t>> bases_;
};

}  // namespace perdure::servers::storage::owned
