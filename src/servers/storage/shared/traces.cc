#include "servers/storage/shared/traces.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstddef>

#include "base/hash.h"
#include "base/time.h"
#include "servers/storage/shared/edits.h"

namespace perdure::servers::storage {
namespace {

/// From a note to the system call that it announces, and a tick of the file system's clock.
constexpr std::int64_t delay_ns_max = Duration(5ms).count();
/// The same for a change of names, whose note has the exact time.
constexpr std::int64_t naming_ns_max = Duration(2ms).count();
/// Twice as long as a commit usually takes at worst, and shorter than a reboot.
constexpr std::int64_t patience_ns = Duration(1s).count();

/// The flag among the times of access.
constexpr std::int64_t changing_s = 1;

void set_accessed(const Fd& file, timespec time) {
  const std::array<timespec, 2> times{time, {.tv_sec = 0, .tv_nsec = UTIME_OMIT}};
  ::futimens(file.get(), times.data());
}

std::int64_t changed_ns(const Inode& inode) {
  return to_ns(inode.status().value_or(Status{}).stx_ctime);
}

}  // namespace

std::int64_t kernel_time_ns() {
  timespec now{};
  ::syscall(SYS_clock_gettime, CLOCK_REALTIME, &now);
  return Duration(std::chrono::seconds(now.tv_sec)).count() + now.tv_nsec;
}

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
  if (was_changing || found_.is_changing != 0) end_changing();
  // A redo may follow.
  note_begun(last_issued);
  return {};
}

void Traces::note_begun(std::int64_t number) {
  noted_ = std::max(noted_, number);
  if (!write(found_.begun, {noted_, cache_})) std::ignore = ::ftruncate(file_.get(), 0);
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

void Traces::begin_reserving(const Reservation& reservation, bool stamps_death) {
  if (stamps_death && write(found_.reserver, static_cast<std::uint32_t>(::gettid()))) {
    death_stamp_.emplace(file_, offsetof(Contents, reserver));
  }
  std::ignore = write(found_.reserving, reservation);
}

void Traces::begin_changing() {
  if (write(found_.is_changing, 1U)) set_accessed(file_, {.tv_sec = changing_s, .tv_nsec = 0});
}

void Traces::end_changing() {
  set_accessed(file_, {.tv_sec = 0, .tv_nsec = UTIME_NOW});
  std::ignore = write(found_.is_changing, 0U);
}

void Traces::end_reserving() {
  death_stamp_.reset();
  std::ignore = write(found_.reserving, {});
}

void Traces::undo_reserving(Objects& objects) {
  const Reservation& last = found_.reserving;
  if (last.object == 0) return;
  const Result<Inode> file = objects.open(ObjectId{last.object});
  // Until it died the server held the locks. In a copy, this file's time is the copier's.
  const bool knows_death = DeathStamp::has_died(found_.reserver) && begun_ != INT64_MAX;
  const std::int64_t alive_ns =
      std::max(knows_death ? last_note_ns_ : 0, last.began_ns + delay_ns_max);
  if (file && file->cache_epoch() == last.cache_epoch && file->stamp().size == last.found.size &&
      (file->stamp().modified_ns <= alive_ns ||
       digest_if_small(*file, last.found.size) == last.digest)) {
    std::ignore = file->set_times(INT64_MIN, last.found.modified_ns);
  }
  std::ignore = write(found_.reserver, {});
  end_reserving();
}

std::int64_t Traces::next_due_ns() { return kernel_time_ns() + patience_ns; }

void Traces::put_off(std::int64_t due_ns) {
  for (std::int64_t delay_ns = 2 * patience_ns;
       kernel_time_ns() + patience_ns / 2 > std::max(due_ns, put_off_until_ns_); delay_ns *= 2) {
    put_off_until_ns_ = kernel_time_ns() + delay_ns;
    if (write(found_.due_ns, put_off_until_ns_)) ::fdatasync(file_.get());
  }
}

void Traces::note_trying(std::int64_t number, const Inode& folder, std::int64_t due_ns) {
  put_off(due_ns);
  std::ignore =
      write(found_.trying, {number, folder.cache_epoch(), changed_ns(folder), kernel_time_ns()});
}

void Traces::note_failed() { std::ignore = write(found_.trying, {}); }

std::optional<std::int64_t> Traces::died_trying(std::int64_t number) const {
  if (found_.trying.number != number) return std::nullopt;
  return found_.trying.began_ns + naming_ns_max;
}

bool Traces::may_have_made(std::int64_t number, const Inode& folder) const {
  const Attempt& last = found_.trying;
  return last.number == number && last.cache_epoch == folder.cache_epoch() &&
         last.changed_ns != changed_ns(folder);
}

void Traces::note_made(std::int64_t number, const Inode& folder) {
  std::ignore = write(found_.made[number % slots], {number, folder.cache_epoch()});
}

bool Traces::was_made(std::int64_t number, const Inode& folder) const {
  return was_made(number) && found_.made[number % slots].value == folder.cache_epoch();
}

Result<> Traces::note_entry(std::int64_t number, std::string_view identity) {
  TRY(write(found_.entries[number % slots], {number, hash64(identity)}));
  return checked(::fdatasync(file_.get()));
}

bool Traces::has_entry(std::int64_t number) const {
  return found_.entries[number % slots].number == number;
}

bool Traces::has_entry(std::int64_t number, std::string_view identity) const {
  return has_entry(number) && found_.entries[number % slots].value == hash64(identity);
}

void Traces::note_verdict(std::int64_t number, bool is_doubted) {
  Record& record = found_.verdicts[number % slots];
  record = {number, is_doubted ? 1U : 0U};
  std::ignore = write(record, record);
}

Result<> Traces::sync_verdicts() {
  const Result<> synced = checked(::fdatasync(file_.get()));
  // A server must start on a full disk.
  return synced || synced.error().code == ENOSPC ? Result<>() : synced;
}

}  // namespace perdure::servers::storage
