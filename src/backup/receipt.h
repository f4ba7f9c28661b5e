#pragma once

#include "backup/archive.h"
#include "site/context.h"
#include "volumes/volumes.pb.h"

// A site that was put back from an old copy soon has logs as long as before, and their old entries
// are trimmed, so the logs cannot show that it lacks a backup's work. So each backup leaves a
// receipt in the site after its cut, and the next one into that folder looks for it.
//
// A receipt is the position of a volume that has no server. Each folder has one such volume.

namespace perdure::backup {

[[nodiscard]] bool is_receipt(const volumes::Volume& volume);

/// Returns once the receipt is committed, and is in the manifest.
Result<> leave_receipt(const site::Context& context, const Archive& archive, Manifest& manifest);

/// Fails unless the logs of `next` have the receipt of the archive's last backup, or a later one.
Result<> check_has_receipt(const Archive& archive, const Manifest& next);

}  // namespace perdure::backup
