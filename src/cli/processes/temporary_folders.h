#pragma once

#include <vector>

#include "base/file.h"
#include "outside/spec.pb.h"

/// What a process sees of /tmp and /var/tmp on the machine of the command.
namespace perdure::cli {

/// The mounts by which a personal site shows them.
[[nodiscard]] std::vector<outside::Mount> mounts_of_temporary_folders();

/// The files in them that the arguments name, and that the process would not find in its private
/// ones. None is under a path in `passed_over`.
[[nodiscard]] std::vector<Path> temporary_files_named(const outside::Spec& spec,
                                                      std::vector<Path> passed_over);

}  // namespace perdure::cli
