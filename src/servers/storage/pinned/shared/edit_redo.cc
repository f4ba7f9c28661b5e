#include "servers/storage/pinned/shared/edit_redo.h"

#include <algorithm>

#include "base/hash.h"
#include "servers/storage/files/set_ids.h"
#include "servers/storage/files/sound_reads.h"
#include "servers/storage/operations/rules.h"
#include "servers/storage/pinned/log/apply.h"
#include "servers/storage/pinned/shared/verdicts.h"

namespace perdure::servers::storage {
namespace {

/// A power cut keeps all or none of what one write put into one sector.
constexpr std::int64_t sector_bytes = 512;

/// Cuts bytes that stand at this offset at the borders of sectors.
std::vector<std::string_view> sectors_of(std::string_view bytes, std::int64_t offset) {
  std::vector<std::string_view> sectors;
  for (std::size_t size = sector_bytes - offset % sector_bytes; !bytes.empty();
       size = sector_bytes) {
    bytes.remove_prefix(sectors.emplace_back(bytes.substr(0, size)).size());
  }
  return sectors;
}

/// How many of a write's bytes replace others.
std::size_t replaced_by(const Intent& write) {
  if (write.kind() == Intent::APPEND) return 0;
  return std::clamp<std::int64_t>(write.found().size() - write.offset(), 0,
                                  std::ssize(write.data()));
}

bool write_fits_a_crash(const Intent& write, std::int64_t offset, const Inode& file,
                        bool may_be_short = false) {
  const std::int64_t size_before = write.kind() == Intent::APPEND ? offset : write.found().size();
  Result<std::string> bytes = file.peek(offset, write.data().size());
  const std::size_t replaced = replaced_by(write);
  if (file.stamp().size < size_before && !may_be_short) return false;
  if (may_be_short && bytes && bytes->size() < replaced) bytes->resize(replaced);
  // Another program may have written there since.
  if (!bytes && is_fault(bytes.error())) return false;
  // The server may be allowed only to write to it.
  if (!bytes) return write.kind() == Intent::WRITE || file.stamp().size == offset;
  if (bytes->size() < replaced) return false;

  const std::string_view present = *bytes;
  const std::string_view written = write.data();
  const auto sectors = sectors_of(present.substr(0, replaced), offset);
  const auto wanted = sectors_of(written.substr(0, replaced), offset);
  for (int index = 0; index < write.found().sectors_size(); ++index) {
    if (sectors[index] != wanted[index] && hash64(sectors[index]) != write.found().sectors(index))
      return false;
  }
  return is_part_of(present.substr(replaced), written.substr(replaced));
}

}  // namespace

bool is_part_of(std::string_view present, std::string_view written) {
  present = present.substr(0, written.size());
  return std::equal(present.begin(), present.end(), written.begin(),
                    [](char found, char wanted) { return found == wanted || found == 0; });
}

void record_found(Intent& edit, const Inode& file, const Status& status) {
  Intent::Found& found = *edit.mutable_found();
  found.set_size(Stamp::of(status).size);
  found.set_modified_ns(to_ns(status.stx_mtime));
  found.set_changed_ns(to_ns(status.stx_ctime));
  found.set_mode(status.stx_mode);
  found.set_links(status.stx_nlink);
  if (replaced_by(edit) == 0) return;
  const std::string old = file.peek(edit.offset(), replaced_by(edit)).value_or("");
  for (const std::string_view sector : sectors_of(old, edit.offset())) {
    found.add_sectors(hash64(sector));
  }
}

bool fits_a_crash(const Intent& edit, const Inode& file) {
  const Status status = file.status().value_or(Status{});
  const Stamp stamp = Stamp::of(status);
  const Intent::Found& found = edit.found();
  // A copy need not keep times and modes.
  const bool has_old_time = edit.is_in_copy() || stamp.modified_ns == found.modified_ns();
  switch (edit.kind()) {
    case Intent::TRUNCATE:
      return stamp.size == edit.offset() || (stamp.size == found.size() && has_old_time);
    case Intent::ALLOCATE:
      return stamp.size >= found.size();
    case Intent::SET_MODE:
      return edit.is_in_copy() || status.stx_mode == found.mode() ||
             (shown_mode(file, status.stx_mode) & ACCESSPERMS) == (edit.mode() & ACCESSPERMS);
    case Intent::SET_TIMES:
      // The file system may have rounded it. A later write would have left two equal times.
      return has_old_time || edit.is_touch() || edit.mtime_ns() == INT64_MIN ||
             stamp.modified_ns != to_ns(status.stx_ctime) || stamp.modified_ns == edit.mtime_ns();
    default:
      return write_fits_a_crash(edit, edit.offset(), file);
  }
}

EditRedo::EditRedo(const Inode& file, const Attempts& attempts, std::int64_t last)
    : file_(file), attempts_(attempts) {
  const auto landing = attempts.landing_of(last, file);
  is_overtaken_ = landing && file.stamp().modified_ns > landing->modified_ns;
}

EditRedo::Landed EditRedo::finish(const Edit& edit, bool may_make) {
  const Intent& intent = edit.intent;
  if (attempts_.was_never_tried(edit.number, intent, file_)) return make(intent, may_make);
  const auto landing = attempts_.landing_of(edit.number, file_);
  // Whoever took its caller's lock may have written the same bytes.
  if (!may_make && !landing) return std::nullopt;
  if (attempts_.finding_on(edit.number).is_in_doubt != 0) return std::nullopt;
  if (intent.kind() == Intent::WRITE || (intent.kind() == Intent::APPEND && landing)) {
    return finish_write(edit, landing ? landing->offset : intent.offset(), may_make);
  }
  if (intent.kind() == Intent::APPEND) return finish_append(edit, may_make);
  if (landing && landing->cache_epoch == file_.cache_epoch()) return intent.offset();
  if (intent.kind() == Intent::TRUNCATE && file_.stamp().size == intent.offset() &&
      intent.found().size() != intent.offset()) {
    return intent.offset();
  }
  return make(intent, may_make && fits_a_crash(intent, file_));
}

EditRedo::Landed EditRedo::finish_write(const Edit& edit, std::int64_t offset, bool may_make) {
  const Intent& write = edit.intent;
  if (file_.peek(offset, write.data().size()) == write.data()) return refresh(write, offset);
  const auto landing = attempts_.landing_of(edit.number, file_);
  const bool is_append = write.kind() == Intent::APPEND;
  if (write_fits_a_crash(write, offset, file_, may_be_short_ && !is_append) &&
      !(landing && is_overtaken_)) {
    if (!may_make) return std::nullopt;
    // A torn append has had its place since before the crash, and a new call would get another.
    if (must_be_sent_back(write) && (!is_append || file_.stamp().size <= offset))
      return send_back();
    TRY(check_reads());
    if (is_append) floor_ = offset + std::ssize(write.data());
    return TRY(write_whole(file_, offset, write.data()));
  }
  // No crash has taken it from that cache, so another program saw it, and has replaced it.
  if (landing && landing->cache_epoch == file_.cache_epoch()) return offset;
  return write.kind() == Intent::APPEND && !is_overtaken_ ? finish_append(edit, may_make)
                                                          : std::nullopt;
}

// Other programs may have appended before it, and after.
EditRedo::Landed EditRedo::finish_append(const Edit& edit, bool may_make) {
  const Intent& append = edit.intent;
  const std::string& bytes = append.data();
  const std::int64_t from =
      std::max({floor_, append.offset(), attempts_.finding_on(edit.number).floor});
  const std::int64_t rest = file_.stamp().size - from;
  if (rest < 0 && !may_be_short_) return std::nullopt;
  if (rest <= 0) return make(append, may_make);

  const Result<std::string> present =
      file_.peek(from, std::min<std::size_t>(rest, search_bytes_max + bytes.size()));
  if (!present) return std::nullopt;
  if (const auto found = find_whole(*present, bytes)) return refresh(append, from + *found);
  if (is_part_of(*present, bytes)) {
    if (!may_make) return std::nullopt;
    TRY(check_reads());
    floor_ = from + std::ssize(bytes);
    return TRY(write_whole(file_, from, bytes));
  }
  return make(append, may_make && !present->contains(bytes));
}

EditRedo::Landed EditRedo::make(const Intent& edit, bool may_make) {
  if (!may_make) return std::nullopt;
  if (must_be_sent_back(edit)) return send_back();
  TRY(check_reads());
  const std::int64_t offset = TRY(apply_edit(edit, file_));
  if (edit.kind() == Intent::APPEND) floor_ = offset + std::ssize(edit.data());
  return offset;
}

EditRedo::Landed EditRedo::send_back() {
  may_be_short_ = true;
  return fail(ERESTART);
}

// After a failed write, Linux may keep the page as if it were on the disk, and tells only one
// caller. So even bytes that are there are written again, for the next sync to save.
EditRedo::Landed EditRedo::refresh(const Intent& write, std::int64_t offset) {
  if (write.kind() == Intent::APPEND) floor_ = offset + std::ssize(write.data());
  // It may be a program that is running by now.
  const Result<int> writer = file_.writer();
  if (!writer && !is_fault(writer.error())) return offset;
  const Stamp found = file_.stamp();
  TRY(check_reads());
  TRY(write_at(TRY(writer), offset, write.data()));
  std::ignore = file_.set_times(INT64_MIN, found.modified_ns);
  return offset;
}

}  // namespace perdure::servers::storage
