#include "servers/storage/pinned/holders/read_set_check.h"

#include <algorithm>
#include <cstdio>

namespace perdure::servers::storage {
namespace {

struct Check {
  ProcessId holder;
  const Observation& observation;
  const Lookout& lookout;
  const Evidence& evidence;

  [[nodiscard]] bool fits(const std::string& path, const Found& found) const {
    const Seen& seen = observation.seen;
    if (found.entry != seen.entry()) return false;
    if (!found.inode) return true;
    if (!evidence.is_copy && lookout.replaces_open(found, seen.identity(), holder)) return false;
    // Not even a shorter size counts: a power cut takes back the others' unsynced appends.
    if (observation.ignores_growth()) return true;
    // The other program may have written the very bytes that the unfinished edit has.
    if (observation.has_unfinished_edits() && evidence.is_written_since(*found.inode) == true)
      return false;
    if (seen.is_whole_folder() && found.inode->is_folder() &&
        evidence.has_time_in_gap(*found.inode)) {
      return false;
    }
    if (seen.has_listing()) return seen.listing() == lookout.listing_of(*found.inode, path);
    return !observation.has_file() || fits_file(*found.inode);
  }

  [[nodiscard]] bool fits_file(const Inode& file) const {
    // A writer can put the time of modification back, but not the time of change.
    const Result<Status> status = file.status();
    const bool is_untouched = status && file.identity() == observation.seen.identity() &&
                              to_ns(status->stx_ctime) <= observation.seen.changed_ns();
    const bool time_vouches =
        is_untouched && !evidence.is_copy && evidence.is_written_since(file).has_value();
    const std::optional<FileView> redone =
        evidence.may_be_torn(file) ? std::optional(lookout.view(file)) : std::nullopt;
    return observation.fits_time(file, evidence.may_be_made, evidence.is_copy) &&
           observation.fits_bytes(file, evidence.may_have_written, redone) &&
           (time_vouches || observation.fits_extents(file, evidence.may_have_written));
  }

  [[nodiscard]] bool fits_at(const std::optional<std::string>& path) const {
    const Result<Found> found = path ? lookout.find(*path) : fail(ENOENT);
    return found && fits(*path, *found);
  }

  [[nodiscard]] bool is_free(const std::string& path) const {
    const Result<Found> found = lookout.find(path);
    return found && found->entry == Found::nothing;
  }

  [[nodiscard]] bool is_explained_by_rename(const Intent& rename, const std::string& path) const {
    const bool looks_made = rename.flags() == RENAME_EXCHANGE || is_free(rename.source());
    if (is_within(path, rename.source()))
      return looks_made && fits_at(renamed(path, rename.source(), rename.path()));
    if (!is_within(path, rename.path())) return false;
    // It was seen there after the rename, which a power cut has undone. Or it has been replaced.
    return fits_at(renamed(path, rename.path(), rename.source())) ||
           (looks_made && rename.flags() != RENAME_EXCHANGE);
  }

  [[nodiscard]] bool is_explained_by(const Intent& change, const std::string& path,
                                     const Found& found) const {
    if (change.kind() == Intent::RENAME) return is_explained_by_rename(change, path);
    if (!is_within(path, change.path())) return false;
    if (change.kind() == Intent::REMOVE) return found.entry == Found::nothing;
    if (observation.seen.entry() != Found::nothing) return false;
    if (change.kind() == Intent::CREATE)
      return found.entry == Found::file && found.inode->stamp().size == 0;
    return change.kind() != Intent::MAKE_FOLDER || path == change.path();
  }
};

}  // namespace

Result<bool> is_as_seen(ProcessId holder, const std::string& path, const Observation& observation,
                        const Lookout& lookout, const Evidence& evidence) {
  const Check check{holder, observation, lookout, evidence};
  const Found found = TRY(lookout.find(path));
  // It has been closed. If it was locked, Locks has the say.
  if (names_object(path) && !found.inode) return true;
  return check.fits(path, found) ||
         std::ranges::any_of(lookout.name_changes, [&](const Edit& change) {
           return evidence.may_be_made(change.number) &&
                  check.is_explained_by(change.intent, path, found);
         });
}

}  // namespace perdure::servers::storage
