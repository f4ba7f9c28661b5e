#pragma once

#include "servers/storage/files/tree.h"
#include "servers/storage/log/intent_log.h"
#include "servers/storage/shared/attempts.h"

namespace perdure::servers::storage {

/// Whether the last incarnation made an unanswered change of names.
enum class Verdict : std::uint8_t {
  never_made,
  /// It is not there, and nothing suggests that it was. If it cannot be made now, it may have been.
  not_made,
  made,
  unknown,
};

/// By when a change of names that is logged now is to be made, by the kernel's clock.
[[nodiscard]] std::int64_t next_due_ns();

/// For the one at `index` in its batch, whose folder is that of `place`.
///
/// A file system keeps no author. So this goes by the marks around the system call, and between
/// those by the draft or the Witness. Times decide only where a power cut has taken all of these.
[[nodiscard]] Verdict judge_name_change(std::span<const Edit> batch, std::size_t index,
                                        const Place& place, const Tree& tree,
                                        const Attempts& attempts);

}  // namespace perdure::servers::storage
