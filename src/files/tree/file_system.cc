#include "files/tree/file_system.h"

#include <unistd.h>

#include "files/tree/status.h"
#include "files/tree/walk.h"

namespace perdure::files {

std::unexpected<Error> Place::through_link(std::size_t size, std::string_view target) {
  TRY(walk.replace_link(size, target));
  return fail(redirected_code);
}

std::unexpected<Error> Place::through_link(std::size_t size,
                                           const std::shared_ptr<NamedFile>& target) {
  TRY(walk.replace_link(size, target));
  return fail(redirected_code);
}

Result<> FileSystem::access(Place& place, int mode) {
  return check_owner_access(TRY(stat(place)), mode);
}

Result<std::string> FileSystem::read_link(Place& place) {
  TRY(stat(place));
  return fail(EINVAL);
}

Result<> FileSystem::change(Place& place, const Change&) { return refuse_to_change(place); }
Result<> FileSystem::make_folder(Place& place, std::uint32_t) { return refuse_to_create(place); }
Result<Status> FileSystem::make_special(Place&, std::uint32_t) { return fail(EPERM); }

Result<> FileSystem::make_symlink(Place& place, std::string_view) {
  return refuse_to_create(place);
}
Result<> FileSystem::remove(Place& place, bool) { return refuse_to_change(place); }

Result<> FileSystem::rename(Place& from, Place&, unsigned) { return refuse_to_change(from); }

Result<> FileSystem::link(Place& from, Place& to) {
  TRY(stat(from));
  return refuse_to_create(to);
}

Result<> FileSystem::link_open_file(File&, Place&) { return fail(EXDEV); }

bool FileSystem::writes(int flags) {
  return (access_needed(flags) & W_OK) != 0 || (flags & (O_CREAT | O_EXCL)) == (O_CREAT | O_EXCL);
}

// Each refusal looks first, since a link may lead on to a file system that can be written.

std::unexpected<Error> FileSystem::refuse_to_write(Place& place, int flags) {
  const Result<Status> status = stat(place);
  if (!status && status.error().code == ENOENT && (flags & O_CREAT) != 0) return fail(EROFS);
  if ((flags & O_TMPFILE) != O_TMPFILE || !status) TRY(check_existing(TRY(status), flags));
  return fail(EROFS);
}

std::unexpected<Error> FileSystem::refuse_to_create(Place& place) {
  return refuse_to_write(place, O_CREAT | O_EXCL);
}

std::unexpected<Error> FileSystem::refuse_to_change(Place& place) {
  TRY(stat(place));
  return fail(EROFS);
}

}  // namespace perdure::files
