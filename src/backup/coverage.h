#pragma once

#include <map>
#include <string>
#include <unordered_set>

#include "backup/archive.h"
#include "site/context.h"

namespace perdure::backup {

/// Adds the bindings of the servers' names to the manifest. Call it just after the cut.
Result<> add_bindings(const site::Context& context, Manifest& manifest);

/// Adds the servers whose data the logs do not hold, once those are copied, and the bindings that
/// only the logs know of. It fails with EAGAIN if the bindings do not agree with the logs.
Result<> add_omissions(const site::Site& site, const Archive& archive, Manifest& manifest);

/// These fail if the `last` backup in a folder may be all that is left of a site, of a shard's
/// work or of a server or its files, that the next would not have.
Result<> check_is_same_site(const Manifest& last, SiteId next);
Result<> check_keeps_history(const Manifest& last, const Manifest& next);
Result<> check_keeps_servers(const Manifest& last, const Manifest& next);
Result<> check_keeps_files(const Manifest& last, const Manifest& next);
Result<> check_keeps_blobs(const Manifest& last, const Manifest& next);

[[nodiscard]] std::unordered_set<BlobId> lost_blobs_of(const Manifest& manifest);

/// For an operator: what it lacks, by the name of each server or process that has lost anything.
[[nodiscard]] std::map<std::string, std::string> losses_in(const Manifest& manifest);

}  // namespace perdure::backup
