#pragma once

#include <functional>
#include <vector>

#include "base/file.h"
#include "outside/spec.pb.h"

namespace perdure::cli {

struct PackedBundles {
  /// Gives the archive's descriptor. A large one is made only at the first call, if it is known.
  std::function<Result<int>()> archive;
  outside::Bundles description;
};

/// Packs these absolute, normal folders into one archive, as outside/spec.proto describes it. The
/// same trees give the same bytes. It leaves out `hidden`, and all but files, folders and links.
Result<PackedBundles> pack_bundles(const std::vector<Path>& folders, const std::vector<Path>& files,
                                   const std::vector<Path>& hidden);

}  // namespace perdure::cli
