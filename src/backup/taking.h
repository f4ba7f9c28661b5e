#pragma once

#include "backup/archive.h"
#include "site/context.h"

namespace perdure::backup {

struct Taken {
  Manifest manifest;
  /// No call was held up for longer.
  Duration pause{};
};

/// Backs up a running site, checks the result, and then lets it replace the archive's last backup.
/// If a shard moves or a node fails meanwhile, it begins again with the pieces that it has.
Result<Taken> take_backup(const site::Context& context, Archive& archive,
                          const std::function<void(std::string_view)>& on_progress);

}  // namespace perdure::backup
