#pragma once

#include "calls/call.pb.h"
#include "process/life/image.pb.h"

namespace perdure::process {

/// Who answers a call. Images and logs hold these numbers.
using Target = SavedCall::Target;

/// What a replay must know of a kind of target, since it has no CallTarget to ask. What is logged
/// depends on these, so a change needs a new version of the emulation.
struct TargetTraits {
  /// Its calls, other than reads, can be noticed outside the process. Each is logged first.
  bool has_effects = false;
  bool can_cancel = false;
  /// The operation's effect is harmless to repeat, or undone when the process ends.
  bool (*leaves_no_trace)(const calls::Operation&) = [](const calls::Operation&) { return false; };
};

[[nodiscard]] const TargetTraits& traits_of(Target target);

}  // namespace perdure::process
