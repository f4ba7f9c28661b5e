#include "kit/sqlite/reset_guard.h"

#include <sqlite3.h>

namespace perdure::kit::sqlite {
namespace {

// These are from SQLite's format of the log's index. Only a reset takes the locks of read marks 1
// to 4 in one call.
constexpr int checkpoint_lock = 1;
constexpr int first_reset_lock = 4;
constexpr int reset_lock_count = 4;

}  // namespace

int ResetGuard::lock(sqlite3_file* main, int first, int count, int flags) {
  const auto lock_shared_memory = main->pMethods->xShmLock;
  const bool takes = (flags & SQLITE_SHM_LOCK) != 0;
  if (first != first_reset_lock || count != reset_lock_count || is_checkpointing_) {
    const int code = lock_shared_memory(main, first, count, flags);
    if (code == SQLITE_OK && first <= checkpoint_lock && checkpoint_lock < first + count) {
      is_checkpointing_ = takes;
    }
    return code;
  }
  if (takes) {
    const int code = lock_shared_memory(main, checkpoint_lock, 1, flags);
    if (code != SQLITE_OK) return code;
  }
  const int code = lock_shared_memory(main, first, count, flags);
  if (!takes || code != SQLITE_OK) {
    lock_shared_memory(main, checkpoint_lock, 1, SQLITE_SHM_UNLOCK | SQLITE_SHM_EXCLUSIVE);
  }
  return code;
}

}  // namespace perdure::kit::sqlite
