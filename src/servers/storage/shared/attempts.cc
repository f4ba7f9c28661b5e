#include "servers/storage/shared/attempts.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

#include "base/hash.h"
#include "base/time.h"

namespace perdure::servers::storage {
namespace {

/// From the note of a holder's write, and from a batch's mark, until a write takes its time.
constexpr std::int64_t begins_within_ns = 5'000'000;
constexpr std::int64_t batch_ns_max = 2'000'000'000;

template <typename Record>
std::string_view bytes_of(const Record& record) {
  return {reinterpret_cast<const char*>(&record), sizeof record};
}

bool is_later(const Marks& marks, std::int64_t last_issued) {
  return std::max(marks.edits_begun, marks.batch) > last_issued;
}

}  // namespace

std::int64_t kernel_time_ns() {
  timespec now{};
  ::syscall(SYS_clock_gettime, CLOCK_REALTIME, &now);
  return Duration(std::chrono::seconds(now.tv_sec)).count() + now.tv_nsec;
}

template <typename Part>
Result<> Attempts::write(const Part& place, const Part& record) {
  return write_at(file_.get(), bytes_of(place).data() - bytes_of(found_).data(), bytes_of(record));
}

// A server must start on a full disk.
Result<> Attempts::sync(const Result<>& written) const {
  const Result<> synced = written ? checked(::fdatasync(file_.get())) : written;
  return synced || synced.error().code == ENOSPC ? Result<>() : synced;
}

Result<> Attempts::start(const Inode& home, std::int64_t last_issued, const Path& configured_root,
                         bool is_new_volume) {
  const Path path = Path(home.alias()) / "attempts";
  file_ = TRY(open_file(path, O_RDWR | O_CREAT));
  const Inode own = TRY(Inode::at(path));
  device_ = own.device();
  cache_ = hash64(own.identity(), own.cache_epoch());
  last_issued_ = marks_.edits_begun = last_issued;
  witness_.emplace(home);
  TRY(markers_.start(own, configured_root, is_new_volume));
  marks_.ended = markers_.ended();

  const std::string bytes = TRY(read_at(file_.get(), 0, sizeof found_));
  bytes.copy(reinterpret_cast<char*>(&found_), sizeof found_);
  // It takes its room now. The records must not outlive the intents of a database from a backup.
  if (bytes.size() == sizeof found_ && !is_later(found_.header.marks, last_issued)) return {};
  found_ = {};
  TRY(sync(write(found_, found_)));
  return home.sync();
}

void Attempts::prepare(Intent& intent, const Inode& file) {
  intent.set_is_unanswered(true);
  intent.set_cache_epoch(file.cache_epoch());
  intent.set_marker(markers_.id_for(file, marks_));
}

void Attempts::mark(std::span<const Inode> files, bool has_ended) {
  if (has_ended) ++marks_.ended;
  marks_.time_ns = kernel_time_ns();
  for (const Inode& file : files) lacks_marker_ |= !markers_.set(file, marks_, has_ended);
  if (!write(found_.header, {marks_, cache_, announced_, lacks_marker_ ? 1 : 0})) {
    std::ignore = ::ftruncate(file_.get(), 0);
  }
}

void Attempts::begin_edits(std::span<const Inode> files, std::int64_t last) {
  marks_.edits_begun = std::max(marks_.edits_begun, last);
  ++marks_.editing;
  mark(files);
}

void Attempts::end_edits(std::span<const Inode> files) {
  --marks_.editing;
  mark(files, true);
}

void Attempts::note_writing(std::int64_t number, std::int64_t time_ns) {
  if (!write(found_.writing, {number, time_ns})) std::ignore = ::ftruncate(file_.get(), 0);
}

void Attempts::note_landing(std::int64_t number, std::int64_t offset, const Inode& file,
                            const Status& left) {
  std::ignore =
      write(found_.landings[number % landings_max],
            {number, offset, to_ns(left.stx_mtime), hash64(file.identity()), file.cache_epoch()});
}

void Attempts::forget_landings() {
  if (!write(found_.landings, {})) std::ignore = ::ftruncate(file_.get(), 0);
}

void Attempts::announce(std::int64_t first) {
  announced_ = first;
  std::ignore = write(found_.header.announced, first);
}

void Attempts::begin_batch(std::int64_t first) {
  marks_.batch = first;
  marks_.made = 0;
}

Result<> Attempts::try_change(std::size_t index, Marks::Way way, const Inode& folder,
                              const std::string& name, const NameCall& system_call) {
  const bool is_direct = way == Marks::Way::direct;
  const Witness::Name given =
      is_direct ? witness_->begin(folder, name) : Witness::Name{folder.anchor(), name};
  marks_.trying = index + 1;
  marks_.way = way;
  mark({&folder, 1});
  Result<> made = system_call(given);
  if (made) marks_.made |= std::uint64_t{1} << index;
  marks_.trying = 0;
  mark({&folder, 1}, true);
  if (is_direct) witness_->end();
  return made;
}

std::optional<Attempts::Landing> Attempts::landing_of(std::int64_t number,
                                                      const Inode& file) const {
  const Landing& landing = found_.landings[number % landings_max];
  if (landing.number != number || landing.file != hash64(file.identity())) return std::nullopt;
  return landing;
}

std::optional<Marks> Attempts::trusted(std::optional<Marks> marker) const {
  if (!marker || found_.header.lacks_marker != 0 || is_later(*marker, last_issued_)) {
    return std::nullopt;
  }
  return marker;
}

bool Attempts::was_never_tried(std::int64_t number, const Intent& edit, const Inode& file) const {
  if (edit.is_in_copy()) return false;
  if (is_exact()) return number > found_.header.marks.edits_begun;
  // Bytes that replace others reach the disk in no order with its journal.
  if (edit.kind() == Intent::WRITE && edit.offset() < edit.found().size()) return false;
  const std::optional<Marks> marks = trusted(markers_.found(file, edit.marker()));
  return marks && number > marks->edits_begun;
}

bool Attempts::has_changed_since_last_edit(const Inode& file) const {
  std::optional<Marks> marks = trusted(markers_.found(file));
  // Any other file may have its times from another clock.
  if (is_exact() && (marks || file.device() == device_)) marks = found_.header.marks;
  const Status status = file.status().value_or(Status{});
  const std::int64_t modified_ns = to_ns(status.stx_mtime);
  return marks && marks->time_ns != 0 && marks->editing == 0 && modified_ns > marks->time_ns &&
         modified_ns <= to_ns(status.stx_ctime);
}

bool Attempts::has_changed_since_write(std::int64_t number, const Inode& file) const {
  std::optional<Marks> marks = trusted(markers_.found(file));
  if (is_exact() && (marks || file.device() == device_)) marks = found_.header.marks;
  if (!marks || marks->time_ns == 0) return false;
  const Status status = file.status().value_or(Status{});
  const std::int64_t modified_ns = to_ns(status.stx_mtime);
  const bool is_noted = is_exact() && found_.writing.number == number;
  return modified_ns <= to_ns(status.stx_ctime) &&
         (modified_ns - batch_ns_max > marks->time_ns ||
          (is_noted && modified_ns - begins_within_ns > found_.writing.time_ns));
}

// A write takes its time as it begins. Nothing that can block comes between that and the note, and
// another program gets the lock only once the server's whole process has been torn down.
bool Attempts::is_not_their_author(std::int64_t number, const Intent& write,
                                   const Inode& file) const {
  if (!is_exact() || write.is_in_copy() || write.cache_epoch() != file.cache_epoch() ||
      number < found_.writing.number || landing_of(number, file)) {
    return false;
  }
  const bool has_own_clock = file.device() == device_ || trusted(markers_.found(file));
  return number > found_.writing.number ||
         (has_own_clock && file.stamp().modified_ns - begins_within_ns > found_.writing.time_ns);
}

std::optional<Marks> Attempts::exact_marks(const Intent& change, const Inode& folder) const {
  if (is_exact() && change.cache_epoch() == folder.cache_epoch()) return found_.header.marks;
  return trusted(markers_.found(folder, change.marker()));
}

std::optional<Marks> Attempts::likely_marks(std::int64_t batch) const {
  const Header& header = found_.header;
  if (header.announced < batch && header.marks.batch != batch) return std::nullopt;
  return header.marks;
}

Attempts::Verdicts Attempts::verdicts_on(std::int64_t batch) const {
  return found_.verdicts.batch == batch ? found_.verdicts : Verdicts{batch};
}

Result<> Attempts::save(const Verdicts& verdicts, std::span<const Inode> folders) {
  TRY(sync(write(found_.verdicts, verdicts)));
  announced_ = verdicts.batch;
  mark(folders);
  return {};
}

Result<> Attempts::note_stand_in(std::size_t index, const Inode& file) {
  found_.stand_ins[index] = hash64(file.identity());
  return sync(write(found_.stand_ins, found_.stand_ins));
}

bool Attempts::is_stand_in(std::size_t index, const Inode& file) const {
  return found_.stand_ins[index] == hash64(file.identity());
}

}  // namespace perdure::servers::storage
