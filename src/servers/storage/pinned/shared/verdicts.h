#pragma once

#include "servers/storage/files/tree.h"
#include "servers/storage/pinned/log/intent_log.h"
#include "servers/storage/pinned/shared/attempts.h"

namespace perdure::servers::storage {

/// Whether the last incarnation made an unanswered change of names.
enum class Verdict : std::uint8_t {
  never_made,
  /// It is not there, and nothing suggests that it was. If it cannot be made now, it may have been.
  not_made,
  made,
  unknown,
};

/// For the one at `index` in its batch, whose folder is that of `place`.
///
/// A file system keeps no author. So this goes by the marks around the system call, and between
/// those by the draft or the Witness. Where all of those are lacking, a change is the server's only
/// if it came before its Death.
[[nodiscard]] Verdict judge_name_change(std::span<const Edit> batch, std::size_t index,
                                        const Place& place, const Tree& tree,
                                        const Attempts& attempts);

/// For one of a file's unanswered `edits`. Any edit but an append may be made over another
/// program's equal one, since both orders leave the same file. But one that is missing is in doubt
/// if the file has changed since the Death, which may have undone it. Two appends leave more than
/// one, so bytes that look like an append's count as its own only if nobody has written since then.
[[nodiscard]] Attempts::Finding judge_edit(const Edit& edit, Edits edits, const Inode& file,
                                           const Attempts& attempts);

/// More than other programs can append between a commit and its apply.
inline constexpr std::size_t search_bytes_max = 16 << 20;

}  // namespace perdure::servers::storage
