#pragma once

#include <span>

#include "store/log/log.h"
#include "store/open.h"
#include "store/wal/files.h"

namespace perdure::store {

struct Recovered {
  std::vector<SavedLog> logs;
  wire::Lineage lineage;
  WalLayout layout;
  /// It can be read, but its sync may have failed or never have run. So it is written again.
  disk::Batch last_batch;
  /// Files that were found damaged, now or earlier, lie aside. They may name blobs that no other
  /// node has, so those are left too.
  std::vector<std::string> damaged_files;
  /// As in DiskStatus.
  std::string dropped_write;
};

/// Reads the write-ahead log, given the disk's `files`. It changes nothing.
///
/// Only the last batch can be torn, as each is synced before the next is written. So an unsound
/// frame with a sound one after it, a missing batch, or an end that is not torn, is damage. That is
/// an error where no other node can repair it. Elsewhere the series is set aside, as is one that
/// cannot be read, and it is tried again later.
[[nodiscard]] Result<Recovered> recover(io::Disk& disk, std::span<const std::string> files,
                                        const Options& options);

/// The logs of the series among `files`, which were set aside, as far as they can be read now.
[[nodiscard]] std::vector<SavedLog> read_set_aside(io::Disk& disk,
                                                   std::span<const std::string> files,
                                                   const Options& options);

/// What a batch takes for all of it.
[[nodiscard]] std::uint64_t bytes_of(const SavedLog& log);

/// Fails with EIO unless the disk has this file's header, and its batches before `end`.
[[nodiscard]] Result<> check_file(io::Disk& disk, const WalFile& file, std::uint64_t end,
                                  NodeId self);

}  // namespace perdure::store
