#pragma once

#include <map>
#include <vector>

#include "servers/storage/files/inode.h"
#include "servers/storage/files/job.h"

namespace perdure::servers::storage {

/// Syncs what the host's programs have changed and a lock's holder has seen. A power cut could
/// otherwise take it back, which would cost the holder its lock.
class HostSyncs {
 public:
  /// With `is_awaited`, the batch's commit waits for it, unless it is large.
  void add(const Inode& inode, bool is_awaited);
  /// The server has synced it, as it is now.
  void note_synced(const Inode& inode);
  /// Call it before each commit.
  void run();

 private:
  using Key = std::pair<std::uint64_t, std::uint64_t>;

  /// False if it had that time of change when it was last given.
  bool is_new(const Inode& inode, const Status& status);

  /// By device and number, the time of change at the last sync.
  std::map<Key, std::int64_t> synced_;
  std::map<Key, Fd> awaited_;
  std::map<Key, Fd> others_;
  Waker no_wake_;
  Job job_{no_wake_};
};

}  // namespace perdure::servers::storage
