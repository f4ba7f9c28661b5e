#include "serving/served_folder.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/anchor.h"
#include "kit/sqlite/open.h"

namespace perdure::serving {
namespace {

Path note_in(const Path& folder) { return folder / "served"; }

/// It leaves out the device, whose number may change at a boot.
Result<std::string> describe(const Path& folder, VolumeId volume) {
  const Path database = kit::sqlite::database_file(folder);
  struct statx status{};
  if (::statx(AT_FDCWD, anchored(database).c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0)
    return fail_errno("cannot look up {}", database.string());
  if ((status.stx_mask & STATX_BTIME) == 0) status.stx_btime = {};
  return fmt::format("{} {} {}.{:09}\n", volume.hex(), status.stx_ino, status.stx_btime.tv_sec,
                     status.stx_btime.tv_nsec);
}

}  // namespace

Result<bool> is_unserved_copy(const Path& folder, VolumeId volume) {
  const Result<std::string> noted = read_file(note_in(folder));
  if (!noted && noted.error().code == ENOENT) return false;
  if (!noted) return std::unexpected(noted.error());
  // A rebind has accepted the data that it gave another volume.
  return noted->starts_with(volume.hex()) && *noted != TRY(describe(folder, volume));
}

Result<> note_served(const Path& folder, VolumeId volume) {
  const std::string text = TRY(describe(folder, volume));
  return read_file(note_in(folder)) == text ? Result<>() : replace_file(note_in(folder), text);
}

}  // namespace perdure::serving
