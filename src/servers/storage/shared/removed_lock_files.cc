#include "servers/storage/shared/removed_lock_files.h"

namespace perdure::servers::storage {
namespace {

constexpr Duration close_patience = 10s;

}  // namespace

bool RemovedLockFiles::must_stay_locked(ObjectId id) {
  const Instant now = Instant::clock::now();
  return has_only_kept_link(id) && now < due_.try_emplace(id, now + close_patience).first->second;
}

bool RemovedLockFiles::has_only_kept_link(ObjectId id) const {
  const Result<Inode> file = objects_.is_kept(id) ? objects_.open_kept(id) : fail(ENOENT);
  return file && file->is_file() && file->first_status().stx_nlink == 1;
}

void RemovedLockFiles::do_chores() {
  std::erase_if(due_, [&](const auto& one) { return !objects_.is_kept(one.first); });
}

}  // namespace perdure::servers::storage
