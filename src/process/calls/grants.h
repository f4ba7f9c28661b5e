#pragma once

#include <fnmatch.h>

#include <algorithm>
#include <string>

#include "outside/spec.pb.h"

namespace perdure::process {

[[nodiscard]] inline bool is_granted(const outside::Spec& spec, const std::string& server) {
  return std::ranges::any_of(spec.grants(), [&](const std::string& pattern) {
    return ::fnmatch(pattern.c_str(), server.c_str(), 0) == 0;
  });
}

}  // namespace perdure::process
