#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>

#include "files/caller.h"
#include "outside/outside.h"
#include "outside/spec.pb.h"

namespace perdure::files {

/// In the paths below, this stands for the caller's own folder in /proc.
inline constexpr std::string_view own_folder = "/proc/PID";

/// What a made-up text may depend on. The host is not part of it.
struct Facts {
  const Caller& caller;
  const outside::Spec& spec;
  const outside::Outside& outside;
  std::uint64_t memory_bytes_max;
};

struct MadeUpNode {
  /// S_IFREG, S_IFLNK, S_IFDIR, or S_IFCHR for anything in devices.h.
  std::uint32_t type = 0;
  /// A file's text, or a link's target.
  std::function<std::string(const Facts&)> text;
};

/// Everything in /dev and /perdure by its path. It also has the old emulation's /proc and /sys,
/// except the links to descriptors.
[[nodiscard]] const std::map<std::string, MadeUpNode, std::less<>>& made_up_nodes();

}  // namespace perdure::files
