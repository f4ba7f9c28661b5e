#include "servers/storage/pinned/holders/host_syncs.h"

#include <fcntl.h>
#include <unistd.h>

#include <ranges>

#include "base/time.h"
#include "servers/storage/operations/rules.h"

namespace perdure::servers::storage {
namespace {

/// Linux has written back anything older, with much to spare.
constexpr Duration unsynced_age_max = 10min;
constexpr std::uint64_t awaited_bytes_max = 4 << 20;
constexpr std::size_t remembered_max = 65536;

}  // namespace

bool HostSyncs::is_new(const Inode& inode, const Status& status) {
  if (synced_.size() >= remembered_max) synced_.clear();
  // The server's own marker may change a folder's status.
  const std::int64_t changed_ns = to_ns(inode.is_folder() ? status.stx_mtime : status.stx_ctime);
  return std::exchange(synced_[{inode.device(), inode.number()}], changed_ns) != changed_ns;
}

void HostSyncs::add(const Inode& inode, bool is_awaited) {
  const Status status = inode.status().value_or(Status{});
  const Duration now = std::chrono::system_clock::now().time_since_epoch();
  if (now - Duration(to_ns(status.stx_ctime)) > unsynced_age_max) return;
  auto& files = is_awaited && status.stx_size <= awaited_bytes_max ? awaited_ : others_;
  if (files.size() >= within_descriptor_limit(128) || !is_new(inode, status)) return;
  if (Result<Fd> file = inode.reopen(O_RDONLY))
    files[{inode.device(), inode.number()}] = std::move(*file);
}

void HostSyncs::note_synced(const Inode& inode) {
  std::ignore = is_new(inode, inode.status().value_or(Status{}));
}

// A failure is that of the program which wrote, and Linux tells it too.
void HostSyncs::run() {
  const auto sync = [](const std::map<Key, Fd>& files) -> Result<> {
    for (const Fd& file : std::views::values(files)) ::fsync(file.get());
    return {};
  };
  std::ignore = sync(std::exchange(awaited_, {}));
  if (others_.empty() || job_.is_running()) return;
  if (job_.is_started()) std::ignore = job_.take();
  job_.start([sync, files = std::exchange(others_, {})] { return sync(files); });
}

}  // namespace perdure::servers::storage
