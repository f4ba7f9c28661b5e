#include "files/write_behind/guards.h"

#include <sys/stat.h>

#include "files/mounts/mount.h"
#include "files/write_behind/write_behind.h"
#include "outside/quirks.h"

namespace perdure::files {

Result<> LostWriteGuards::wait_for_preceding(Memo& memo) {
  if (services_.write_behind == nullptr) return {};
  return services_.write_behind->wait_for_preceding(memo, device_);
}

Result<bool> LostWriteGuards::is_any_write_lost(Memo& memo) {
  if (services_.write_behind == nullptr || services_.has(quirk::authorless_writes)) return false;
  TRY(wait_for_preceding(memo));
  return memo.first(Key("any lost"), services_.write_behind->lost().empty() ? 0 : 1) != 0;
}

Result<std::optional<Status>> LostWriteGuards::stat_if_any_lost(Place& place) {
  if (!TRY(is_any_write_lost(place.caller.memo))) return std::nullopt;
  const Result<Status> status = mount_.stat(place);
  if (!status && status.error().code > 0) return std::nullopt;
  return TRY(status);
}

// Each is passed for good, so that a later loss cannot fail a call that has been made.
Result<> LostWriteGuards::check_not_spoiled(Place& place) {
  const std::optional<Status> status = TRY(stat_if_any_lost(place));
  const Key passed("not spoiled");
  // A folder or a link may have the number of a spoiled file that another has removed.
  if (!status || !S_ISREG(status->mode) || place.caller.memo.note(passed) != nullptr) return {};
  TRY(services_.write_behind->lost().check(MountedInode::of(*status)));
  place.caller.memo.set_note(passed, {});
  return {};
}

Result<> LostWriteGuards::allow_shortening(Memo& memo, const Status& status, std::uint64_t size) {
  const Key passed("may destroy");
  if (status.size <= size || memo.note(passed) != nullptr) return {};
  TRY(services_.write_behind->lost().allow_destroying(MountedInode::of(status), services_.author));
  memo.set_note(passed, {});
  return {};
}

Result<std::optional<Status>> LostWriteGuards::allow_destroying(Place& place, std::uint64_t size) {
  const std::optional<Status> status = TRY(stat_if_any_lost(place));
  if (status) TRY(allow_shortening(place.caller.memo, *status, size));
  return status;
}

Result<bool> LostWriteGuards::before_opening(Place& place, int flags) {
  if ((flags & O_TRUNC) != 0) TRY(allow_destroying(place));
  // No answer says that the file is new, and it may get the number of a spoiled one that is gone.
  if ((flags & (O_CREAT | O_EXCL | O_TRUNC)) != O_CREAT ||
      !TRY(is_any_write_lost(place.caller.memo))) {
    return false;
  }
  const Result<Status> existing = mount_.stat(place);
  if (!existing && existing.error().code < 0) return std::unexpected(existing.error());
  return !existing && existing.error().code == ENOENT;
}

void LostWriteGuards::on_opened(const Status& status, int flags, bool is_new) {
  if (services_.write_behind == nullptr) return;
  // A new file may also have the number of one that somebody else has removed.
  const bool starts_empty = (is_new || (flags & (O_TRUNC | O_EXCL)) != 0) && status.size == 0;
  if (!S_ISREG(status.mode) || starts_empty) {
    services_.write_behind->lost().on_emptied(MountedInode::of(status));
  }
}

void LostWriteGuards::on_removed(const std::optional<Status>& victim) {
  if (victim && victim->links == 1) {
    services_.write_behind->lost().on_removed(MountedInode::of(*victim));
  }
}

}  // namespace perdure::files
