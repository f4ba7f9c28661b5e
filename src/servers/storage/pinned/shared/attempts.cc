#include "servers/storage/pinned/shared/attempts.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

#include "base/hash.h"
#include "servers/storage/operations/rules.h"
#include "servers/storage/pinned/log/apply.h"

namespace perdure::servers::storage {
namespace {

/// For Death::latest_ns: cutting or allocating many gigabytes.
constexpr Duration usual_resize = 60s;

template <typename Record>
std::string_view bytes_of(const Record& record) {
  return {reinterpret_cast<const char*>(&record), sizeof record};
}

bool is_later(const Marks& marks, std::int64_t last_issued) {
  return std::max(marks.edits_begun, marks.batch) > last_issued;
}

}  // namespace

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
  boot_ = hash64(read_file("/proc/sys/kernel/random/boot_id").value_or(random_bytes(8)));
  mount_namespace_ = TRY(Inode::at("/")).cache_epoch();
  last_issued_ = marks_.edits_begun = last_issued;
  witness_.emplace(home);
  if (const Result<> started = death_.start(home); !started && !lacks_room(started.error()))
    return started;
  TRY(markers_.start(own, configured_root, is_new_volume));
  marks_.ended = markers_.ended();

  const std::string bytes = TRY(read_at(file_.get(), 0, sizeof found_));
  bytes.copy(reinterpret_cast<char*>(&found_), sizeof found_);
  is_clock_behind_ =
      kernel_time_ns() < std::max(found_.header.marks.time_ns, found_.writing.time_ns);
  // It takes its room now. The records must not outlive the intents of a database from a backup.
  if (bytes.size() == sizeof found_ && !is_later(found_.header.marks, last_issued)) return {};
  found_ = {};
  TRY(sync(write(found_, found_)));
  return home.sync();
}

void Attempts::prepare(Intent& intent, const Inode& file) {
  intent.set_is_unanswered(true);
  intent.mutable_before()->set_due_ns(kernel_time_ns() + usual_commit.count());
  intent.set_cache_epoch(file.cache_epoch());
  intent.set_marker(markers_.id_for(file, marks_));
}

void Attempts::mark(std::span<const Inode> files, bool has_ended) {
  if (has_ended) ++marks_.ended;
  marks_.time_ns = kernel_time_ns();
  for (const Inode& file : files) lacks_marker_ |= !markers_.set(file, marks_, has_ended);
  if (!write(found_.header,
             {marks_, cache_, announced_, lacks_marker_ ? 1 : 0, boot_, mount_namespace_})) {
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

void Attempts::note_writing(std::int64_t number, const Inode& file) {
  if (!write(found_.writing, {number, kernel_time_ns(), file.stamp().size}))
    std::ignore = ::ftruncate(file_.get(), 0);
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
  const Death::Watch watch = death_.watch();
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

void Attempts::note_unmade(std::int64_t number, std::int64_t size) {
  if (found_.writing.number != number) return;
  found_.writing.size = size;
  // For the next start, if this one dies.
  std::ignore = write(found_.writing, found_.writing);
}

std::optional<Attempts::Landing> Attempts::landing_of(std::int64_t number,
                                                      const Inode& file) const {
  const Landing& landing = found_.landings[number % landings_max];
  if (landing.number != number || landing.file != hash64(file.identity())) return std::nullopt;
  return landing;
}

bool Attempts::has_landed(const Edit& edit, const Inode& file) const {
  if (edit.intent.is_in_copy())
    return found_.landings[edit.number % landings_max].number == edit.number;
  const std::optional<Landing> landing = landing_of(edit.number, file);
  return landing && (landing->cache_epoch == file.cache_epoch() ||
                     (has_marks_of(edit.number) && !has_lost_cache(edit.intent, file)));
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

bool Attempts::was_never_written(const Edit& write, const Inode& file) const {
  return was_never_tried(write.number, write.intent, file) ||
         (is_exact() && !write.intent.is_in_copy() && write.number > found_.writing.number);
}

bool Attempts::has_marks_of(std::int64_t edit) const {
  return edit > found_.inherited || found_.findings[edit % landings_max].number == edit;
}

std::int64_t Attempts::latest_ns(Edits edits, const Inode& file) const {
  const Edit& last = edits.back();
  const Duration usual = takes_long(last.intent) ? usual_resize : usual_commit;
  const std::int64_t logged_ns = last.intent.before().due_ns() - usual_commit.count();
  if (!has_marks_of(last.number)) return death_.latest_ns(logged_ns, usual);

  const std::optional<Marks> marks =
      is_exact() ? found_.header.marks : trusted(markers_.found(file));
  const std::int64_t noted_ns =
      std::max({logged_ns, found_.header.marks.time_ns, found_.writing.time_ns});
  if (!marks || marks->time_ns == 0) return death_.latest_ns(noted_ns, usual);
  if (marks->editing == 0) return std::max(marks->time_ns, death_.latest_ns(marks->time_ns, {}));
  const bool is_noted =
      is_exact() && found_.writing.number == last.number && found_.writing.time_ns != 0;
  return death_.latest_ns(std::max(noted_ns, marks->time_ns), is_noted ? usual_call : usual);
}

bool Attempts::is_written_since(Edits edits, const Inode& file) const {
  const Status status = file.status().value_or(Status{});
  const std::int64_t modified_ns = to_ns(status.stx_mtime);
  const auto explains_it = [&](const Edit& edit) {
    const std::optional<Landing> landing = landing_of(edit.number, file);
    return edit.intent.found().modified_ns() == modified_ns ||
           (landing && landing->modified_ns == modified_ns);
  };
  // A time that is yet to come has been set, and says nothing of a write.
  if (modified_ns > to_ns(status.stx_ctime) || std::ranges::any_of(edits, explains_it))
    return false;
  const std::int64_t late_ns = modified_ns - latest_ns(edits, file);
  return is_clock_behind_ || late_ns > (file.device() == device_ ? 0 : clock_lead_ns(file));
}

bool Attempts::is_changed_since(Edits edits, const Inode& file) const {
  if (is_written_since(edits, file)) return true;
  const Status status = file.status().value_or(Status{});
  // To open it, this start may have lent itself a right since, which is a change too.
  constexpr mode_t rights = S_IRUSR | S_IWUSR;
  const bool may_be_lent = (status.stx_mode & rights) != rights;
  const std::int64_t changed_ns = to_ns((may_be_lent ? file.first_status() : status).stx_ctime);
  // Every file of a copy has a new time of change.
  if (std::ranges::any_of(edits, [&](const Edit& edit) {
        return edit.intent.is_in_copy() || edit.intent.found().changed_ns() == changed_ns;
      })) {
    return false;
  }
  const std::int64_t late_ns = changed_ns - latest_ns(edits, file);
  return is_clock_behind_ || late_ns > (file.device() == device_ ? 0 : clock_lead_ns(file));
}

// Each start of a systemd unit has a new mount namespace, in which every mount is new.
bool Attempts::has_lost_cache(const Intent& change, const Inode& file) const {
  return change.cache_epoch() != file.cache_epoch() &&
         (found_.header.boot != boot_ || found_.header.mount_namespace == mount_namespace_);
}

Attempts::Finding Attempts::finding_on(std::int64_t number) const {
  Finding finding = found_.findings[number % landings_max];
  if (finding.number != number) finding = {number};
  if (found_.writing.number == number) finding.floor = std::max(finding.floor, found_.writing.size);
  return finding;
}

Result<> Attempts::save(std::span<const Finding> findings) {
  Result<> written = write(found_.inherited, last_issued_);
  for (const Finding& finding : findings) {
    Finding& place = found_.findings[finding.number % landings_max];
    place = finding;
    if (written) written = write(place, place);
  }
  // The redo may make any of them.
  if (written) written = write(found_.writing, {last_issued_});
  if (!written) std::ignore = ::ftruncate(file_.get(), 0);
  return sync(written);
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
