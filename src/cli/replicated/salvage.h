#pragma once

#include "site/context.h"

namespace perdure::cli {

/// Makes one sound copy in `folder`, out of whatever the nodes have of a volume whose log ends at
/// `last`. Gives its last record, or 0 if every node says that it has no copy with `index_min`.
/// One that lacks the end of the log will do only if every node has answered.
Result<std::uint64_t> salvage(const site::Context& context, VolumeId volume, const Path& folder,
                              std::uint64_t index_min, std::uint64_t last);

/// Whether that node has a copy with more records than that of any other node that answers.
[[nodiscard]] bool has_best_copy(const site::Context& context, VolumeId volume,
                                 std::string_view node);

}  // namespace perdure::cli
