// Copying one version of a file that other programs may be writing.
#pragma once

#include <span>

#include "servers/storage/files/object_table.h"

namespace perdure::servers::storage {

struct StillCopy {
  /// A hash of the file's identity, size and times; and of its bytes, where times miss changes.
  FileId version;
  /// Synced, and with no name. Empty if the server has that version already.
  std::optional<Inode> draft;
};

[[nodiscard]] inline ObjectId object_of(FileId version) { return ObjectId{version.high >> 1}; }

/// Times are coarse, so a file that changed just now could change again and look the same.
void wait_for_next_tick(const Status& status);

/// With its identity and size. A power cut can take back a file's times and keep its bytes, so the
/// times of one boot and mount never equal those of another.
[[nodiscard]] std::string times_of(const Inode& file);
/// Fails unless their bytes before `end` are the same. It blocks, on any thread.
Result<> compare_with_copy(const Fd& source, const Fd& copy, std::int64_t end,
                           const std::function<bool()>& is_unwanted);

/// Empty where only the bytes can tell.
[[nodiscard]] std::optional<FileId> version_by_times(const Inode& file);

/// Makes the draft in `folder`, unless the version's object is among `kept`. It shares the file's
/// blocks where the file system can, and keeps its holes. EAGAIN if the file keeps changing.
///
/// It blocks, on any thread.
Result<StillCopy> copy_while_still(const Fd& source, const Path& folder,
                                   std::span<const ObjectId> kept);

}  // namespace perdure::servers::storage
