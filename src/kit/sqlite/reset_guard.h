#pragma once

struct sqlite3_file;

namespace perdure::kit::sqlite {

/// Keeps a connection from starting its write-ahead log over while any other is in a checkpoint.
///
/// SQLite 3.7.0 to 3.51.2 has the "WAL-reset bug". A checkpoint that misses such a reset marks the
/// new frames as copied, and the commits in them are then lost. So the locks for a reset are given
/// only together with the checkpoint lock. A commit that is refused them does not wait: SQLite
/// appends to the log, as it does when a reader is in the way. The lock is SQLite's own, so this
/// holds against the checkpoints of other programs too.
class ResetGuard {
 public:
  /// Stands for `xShmLock` of `main`, which is one connection's database file.
  int lock(sqlite3_file* main, int first, int count, int flags);

 private:
  /// The connection holds the checkpoint lock itself.
  bool is_checkpointing_ = false;
};

}  // namespace perdure::kit::sqlite
