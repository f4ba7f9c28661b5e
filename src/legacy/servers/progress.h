#pragma once

#include <cstdint>
#include <vector>

#include "servers/storage/files/inode.h"
#include "servers/storage/pinned/log/intent_log.h"

namespace perdure::servers::storage {

/// The file `applied`: what has happened since the last commit. It holds `Marks`, and then some
/// `TimesLeft`. It is synced only before a redo, so a start may find it behind, and then knows
/// less.
class Progress {
 public:
  /// Each is the number of an intent.
  struct Marks {
    /// Every edit up to this one has been applied.
    std::int64_t applied = 0;
    /// Every edit up to this one is synced in its file, but for the stranded.
    std::int64_t synced = 0;
    /// Every change of names up to this one is made and synced.
    std::int64_t named = 0;
    /// A redo of the edits up to this one has begun, and the times that it leaves are not known.
    std::int64_t redoing = 0;
  };

  /// What the last incarnation left.
  struct Found : Marks {
    std::vector<TimesLeft> times;
    /// Of the file itself.
    Status status{};
    /// Release 0.1.0 wrote only one number.
    bool is_old = false;
  };

  explicit Progress(Path file) : path_(std::move(file)) {}

  /// `last_issued` is the highest number that the log has given an intent.
  Result<> start(std::int64_t last_issued);
  [[nodiscard]] const Found& found() const { return found_; }

  void end_redo(std::int64_t last);
  /// A redo changes the times of files, which after a crash must not be taken for another
  /// program's doing.
  Result<> begin_redo(std::int64_t last);

 private:
  Result<> write();

  Path path_;
  Fd file_;
  Found found_;
  Marks marks_;
};

}  // namespace perdure::servers::storage
