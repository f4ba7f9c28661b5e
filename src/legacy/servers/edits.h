#pragma once

#include <set>
#include <span>
#include <vector>

#include "legacy/servers/progress.h"
#include "servers/storage/pinned/log/apply.h"
#include "servers/storage/pinned/log/intent_log.h"

// What one file's logged edits say about the bytes that a crash can have left in it.
namespace perdure::servers::storage {

/// Bytes of a write that no later edit replaces or cuts off.
struct Piece {
  const Intent* write = nullptr;
  std::int64_t offset = 0;
  std::string_view bytes;

  /// Whether a crash can have left `present` in their place, if they were new to the file.
  [[nodiscard]] bool can_leave(std::string_view present) const;
};
/// By offset.
std::vector<Piece> surviving_pieces(Edits edits);

struct Sizes {
  /// Of those that the file had before, between and after the edits.
  std::int64_t least = INT64_MAX;
  std::int64_t most = 0;
  /// The first byte that an edit cuts off.
  std::int64_t cut = INT64_MAX;

  [[nodiscard]] bool has_cut() const { return cut != INT64_MAX; }
};
Sizes sizes_in(Edits edits);

/// About bytes that the log cannot vouch for, and that a crash alone may have left.
enum class Doubt : std::uint8_t { counts_as_foreign, counts_as_lost };
/// Where the edits' places hold bytes that none of them wrote or replaced, and that are not the
/// zeros of a lost page. Each offset starts such a stretch, which ends within its sector.
Result<std::set<std::int64_t>> find_foreign(Edits edits, const Inode& file, Doubt doubt);

/// As in Intent.found.
std::optional<std::uint64_t> digest_if_small(const Inode& file, std::int64_t size);

}  // namespace perdure::servers::storage
