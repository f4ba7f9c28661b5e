#include "servers/storage/shared/removed_lock_files.h"

namespace perdure::servers::storage {
namespace {

constexpr Duration close_patience = 1s;
constexpr std::int64_t lock_file_bytes_max = 1024;

}  // namespace

bool RemovedLockFiles::must_stay_locked(ObjectId id) {
  if (originals_.contains(id) || !has_only_kept_link(id)) return false;
  due_.try_emplace(id, Instant::clock::now() + close_patience);
  return true;
}

bool RemovedLockFiles::has_only_kept_link(ObjectId id) const {
  const Result<Inode> file = objects_.is_kept(id) ? objects_.open_kept(id) : fail(ENOENT);
  return file && file->is_file() && file->first_status().stx_nlink == 1;
}

Result<Inode> RemovedLockFiles::as_the_host_has(ObjectId id) {
  const auto original = originals_.find(id);
  return original == originals_.end() ? objects_.open(id) : original->second;
}

void RemovedLockFiles::do_chores() {
  std::erase_if(originals_, [&](const auto& one) { return !objects_.is_kept(one.first); });
  std::erase_if(due_, [&](const auto& one) {
    const auto& [id, due] = one;
    if (!has_only_kept_link(id)) return true;
    const Result<Inode> file = objects_.open_kept(id);
    if (Instant::clock::now() < due || !file) return false;
    if (file->stamp().size <= lock_file_bytes_max && !objects_.keep_copy_instead(id)) return false;
    originals_.emplace(id, *file);
    return true;
  });
}

}  // namespace perdure::servers::storage
