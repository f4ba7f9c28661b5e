#pragma once

#include "servers/storage/pinned/log/intent_log.h"
#include "servers/storage/pinned/shared/attempts.h"

namespace perdure::servers::storage {

/// Gives an edit what a start needs in order to tell a crash's work from another program's.
void record_found(Intent& edit, const Inode& file, const Status& status);

/// For bytes that were new to their file: whether a crash can have left the start of `present` of
/// them. A power cut leaves zeros where it took a page.
[[nodiscard]] bool is_part_of(std::string_view present, std::string_view written);

/// Whether the place of this edit holds only what was there before, or what the edit puts there.
[[nodiscard]] bool fits_a_crash(const Intent& edit, const Inode& file);

/// Finishes one file's unanswered edits at a start. No two of them overlap.
///
/// Their calls are still open, so an edit that is missing may be made now. But if it may have been
/// made, and another program has since written in its place, neither is true of both histories. Its
/// effect is then unknown, and the file stays as it is.
class EditRedo {
 public:
  /// The offset at which an edit is in the file. Empty if its effect is unknown.
  using Landed = Result<std::optional<std::int64_t>>;

  /// `last` is the number of the file's last edit.
  EditRedo(const Inode& file, const Attempts& attempts, std::int64_t last);

  /// Call it for each in order. Without `may_make`, it only finds out whether the edit is there.
  /// ERESTART for one that is missing and `must_be_sent_back`.
  Landed finish(const Edit& edit, bool may_make);

 private:
  Landed finish_write(const Edit& edit, std::int64_t offset, bool may_make);
  Landed finish_append(const Edit& edit, bool may_make);
  Landed make(const Intent& edit, bool may_make);
  Landed send_back();
  /// For bytes that the file has.
  Landed refresh(const Intent& write, std::int64_t offset);

  const Inode& file_;
  const Attempts& attempts_;
  /// Another program is known to have written to the file after the last edit.
  bool is_overtaken_ = false;
  /// An earlier edit was sent back, so the file may be shorter than later ones found it.
  bool may_be_short_ = false;
  /// The end of the last append.
  std::int64_t floor_ = 0;
};

}  // namespace perdure::servers::storage
