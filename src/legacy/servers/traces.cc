#include "legacy/servers/traces.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <unistd.h>

#include <algorithm>
#include <cstddef>

#include "base/hash.h"
#include "base/time.h"
#include "legacy/servers/edits.h"

namespace perdure::servers::storage {
namespace {

/// From a note to the system call that it announces, and a tick of the file system's clock.
constexpr std::int64_t delay_ns_max = Duration(5ms).count();

/// The flag among the times of access.
constexpr std::int64_t changing_s = 1;

}  // namespace

template <typename Part>
Result<> Traces::write(const Part& place, const Part& record) {
  const auto offset =
      reinterpret_cast<const char*>(&place) - reinterpret_cast<const char*>(&found_);
  return write_at(file_.get(), offset, {reinterpret_cast<const char*>(&record), sizeof record});
}

Result<> Traces::start(std::int64_t last_issued, Objects& objects) {
  file_ = TRY(open_file(path_, O_RDWR | O_CREAT));
  const Inode inode = TRY(Inode::at(path_));
  last_note_ns_ = inode.stamp().modified_ns;
  cache_ = hash64(inode.identity(), inode.cache_epoch());
  const std::string bytes = TRY(read_at(file_.get(), 0, sizeof found_));
  bytes.copy(reinterpret_cast<char*>(&found_), sizeof found_);
  if (found_.begun.value == cache_) begun_ = found_.begun.number;
  const bool was_changing = inode.first_status().stx_atime.tv_sec == changing_s;
  if (was_changing && found_.is_changing == 0) interrupted_ns_ = last_note_ns_;
  // It takes its room now. The records must not outlive the intents of a database from a backup.
  if (bytes.size() < sizeof found_ || found_.begun.number > last_issued) {
    found_ = {};
    const Result<> written =
        write_at(file_.get(), 0, {reinterpret_cast<const char*>(&found_), sizeof found_});
    // A server must start on a full disk.
    if (!written && written.error().code != ENOSPC) return written;
    TRY(sync_folder(path_.parent_path()));
  }
  undo_reserving(objects);
  // A redo may follow.
  if (!write(found_.begun, {last_issued, cache_})) std::ignore = ::ftruncate(file_.get(), 0);
  return {};
}

bool Traces::is_after_death(std::int64_t modified_ns) const {
  return modified_ns > last_note_ns_ + delay_ns_max;
}

void Traces::note_landing(std::int64_t number, std::int64_t offset) {
  std::ignore =
      write(found_.landings[number % slots], {number, static_cast<std::uint64_t>(offset)});
}

std::optional<std::int64_t> Traces::landing_of(std::int64_t number) const {
  const Record& record = found_.landings[number % slots];
  if (record.number != number) return std::nullopt;
  return static_cast<std::int64_t>(record.value);
}

void Traces::undo_reserving(Objects& objects) {
  const Reservation& last = found_.reserving;
  if (last.object == 0) return;
  const Result<Inode> file = objects.open(ObjectId{last.object});
  // Until it died the server held the locks. In a copy, this file's time is the copier's.
  const bool knows_death = (found_.reserver & FUTEX_OWNER_DIED) != 0 && begun_ != INT64_MAX;
  const std::int64_t alive_ns =
      std::max(knows_death ? last_note_ns_ : 0, last.began_ns + delay_ns_max);
  if (file && file->cache_epoch() == last.cache_epoch && file->stamp().size == last.found.size &&
      (file->stamp().modified_ns <= alive_ns ||
       digest_if_small(*file, last.found.size) == last.digest)) {
    std::ignore = file->set_times(INT64_MIN, last.found.modified_ns);
  }
  std::ignore = write(found_.reserver, {});
  std::ignore = write(found_.reserving, {});
}

bool Traces::was_made(std::int64_t number, const Inode& folder) const {
  const Record& record = found_.made[number % slots];
  return record.number == number && record.value == folder.cache_epoch();
}

bool Traces::has_entry(std::int64_t number, std::string_view identity) const {
  const Record& record = found_.entries[number % slots];
  return record.number == number && record.value == hash64(identity);
}

bool Traces::is_doubted(std::int64_t number) const {
  const Record& record = found_.verdicts[number % slots];
  return record.number == number && record.value != 0;
}

}  // namespace perdure::servers::storage
