#pragma once

#include "backup/archive.h"
#include "volumes/volume_log.h"

namespace perdure::backup {

[[nodiscard]] inline bool is_volume_shard(const SavedLog& log) {
  return log.span().config().shard() >= log.span().config().shard_count();
}

/// Whether the nodes have all of its data. `era` is its shard's.
[[nodiscard]] bool can_cover(const volumes::Volume& volume, std::uint64_t era);

/// What a volume shard's log says at the cut.
Result<volumes::Contents> read_volumes(const Archive& archive, const SavedLog& log);

/// Makes a whole copy of each of the shard's replicated volumes as of the cut, in `folder`/VOLUME,
/// and checks its every page and block.
Result<> rebuild_copies(const Archive& archive, const Manifest& manifest, const SavedLog& log,
                        const Path& folder);

/// Fails unless all that a restore needs is sound. It rebuilds one shard's copies at a time in
/// `scratch`, which it removes.
Result<> verify(const Archive& archive, const Manifest& manifest, const Path& scratch);

}  // namespace perdure::backup
