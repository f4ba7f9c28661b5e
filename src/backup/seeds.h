#pragma once

#include "backup/archive.h"
#include "site/context.h"
#include "volumes/volumes.pb.h"

namespace perdure::backup {

/// Fetches those chunks of one of the volume's whole copies that the archive lacks. `status` is
/// from the shard's owner, whose log is being followed. Each `turn` begins with another copy.
/// `between` is called between requests.
Result<Seed> fetch_seed(const site::Context& context, Archive& archive,
                        const volumes::VolumeStatus& status, int turn,
                        const std::function<Result<>()>& between);

/// Writes the seed's files into that folder.
Result<> unpack_seed(const Archive& archive, const Seed& seed, const Path& folder);

}  // namespace perdure::backup
