#pragma once

#include <vector>

#include "files/tracked_path.h"
#include "files/tree/mount_table.h"
#include "outside/outside.h"
#include "outside/spec.pb.h"

namespace perdure::files {

/// What all of one image's file systems and files share.
struct Services {
  outside::Outside& outside;
  const outside::Spec& spec;
  PathTracker paths;
  MountTable mounts;
  /// Left by destructors, for Vfs::tidy.
  std::vector<HandleId> released_handles;
  std::vector<CallId> released_calls;

  /// Good enough to stamp a file with.
  [[nodiscard]] Duration now() const { return outside.last_clocks().wall; }
  /// The Spec's limit, or 1 GiB if it gives none.
  [[nodiscard]] std::uint64_t memory_bytes_max() const {
    return spec.memory_bytes_max() > 0 ? spec.memory_bytes_max() : 1 << 30;
  }
};

/// The outcome, or its error.
[[nodiscard]] inline Result<const calls::Outcome*> outcome_of(const outside::Answer& answer) {
  if (answer.outcome.error() != 0) return fail(answer.outcome.error());
  return &answer.outcome;
}

[[nodiscard]] inline calls::Operation make_operation(
    std::uint32_t code, std::initializer_list<std::int64_t> numbers = {},
    std::initializer_list<std::string_view> strings = {}) {
  calls::Operation operation;
  operation.set_code(code);
  for (const std::int64_t number : numbers) operation.add_numbers(number);
  for (const std::string_view text : strings) operation.add_strings()->assign(text);
  return operation;
}

}  // namespace perdure::files
