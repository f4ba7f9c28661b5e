#include "files/write_behind/write_behind_file.h"

#include "outside/quirks.h"

namespace perdure::files {
namespace {

/// More than the layers of a buffered writer make as they close. A loop that waits for room goes
/// on.
constexpr std::uint32_t repeats_refused_max = 8;
/// SQLite reads just these as it opens a database, even an empty one or with no locks.
constexpr std::size_t sqlite_header_bytes = 100;

}  // namespace

WriteBehindFile::WriteBehindFile(Opening opening, Mount& mount, HandleId handle,
                                 std::uint64_t object)
    : MountedFile(std::move(opening), mount, handle, object), writes_(*services().write_behind) {}

Result<> WriteBehindFile::wait_for_turn(Memo& memo) {
  TRY(writes_.wait_for_others(memo, target()));
  return locks().wait_for_releases(memo);
}

bool WriteBehindFile::is_sqlites() const {
  const std::string& name = path().text();
  // One that release 0.1.0 opened is known only by its lock.
  return is_database_ || name.ends_with("-wal") || name.ends_with("-journal") ||
         locks().has_sqlites(handle());
}

Result<std::size_t> WriteBehindFile::write(Memo& memo, std::string_view bytes, Offset at) {
  bytes = bytes.substr(0, piece_bytes_max);
  if (services().has(quirk::writes_behind)) return write_behind(memo, bytes, at);
  if (unfinished_write(memo) > 0) return finish_write(memo);

  TRY(writes_.wait_for_preceding(memo, target().file.device));
  if (const auto end = TRY(writes_.take_cursor(handle()))) set_cursor(*end);
  const std::uint64_t offset = at.value_or(cursor());
  TRY(check_earlier_writes(memo, offset, bytes));
  writes_.lost().on_written(target().file);
  Result<std::size_t> written = MountedFile::write(memo, bytes, at);
  const bool has_begun = written || unfinished_write(memo) > 0;
  if (has_begun && !appends()) known_size_ = std::max(known_size_, offset + bytes.size());
  return written;
}

Result<std::size_t> WriteBehindFile::write_behind(Memo& memo, std::string_view bytes, Offset at) {
  if (!appends()) TRY(settle_cursor(memo));
  TRY(wait_for_turn(memo));
  TRY(locks().confirm(memo, handle()));
  TRY(locks().confirm_others(memo));
  TRY(writes_.wait_for_room(target().file.device, bytes.size()));
  const std::uint64_t offset = at.value_or(cursor());
  TRY(check_earlier_writes(memo, offset, bytes));

  calls::Operation operation = TRY(make_write(bytes, offset));
  locks().stamp(operation);
  TRY(writes_.start(target(), operation, appends() && !at));
  if (!appends() && !at) set_cursor(offset + bytes.size());
  if (!appends()) known_size_ = std::max(known_size_, offset + bytes.size());
  return bytes.size();
}

Result<> WriteBehindFile::check_earlier_writes(Memo& memo, std::uint64_t offset,
                                               std::string_view bytes) {
  // A write that has moved bytes would return their count, and so lose the error.
  if (memo.progress() > 0 || !services().has(quirk::late_write_errors)) return {};
  const Result<> warning = writes_.lost().warn_author(target().file, writes_.author());
  TRY(noting_loss(writes_.take_error(handle())));
  if (services().has(quirk::authorless_writes)) return {};
  TRY(noting_loss(warning));
  if (appends() || offset >= known_size_) return {};
  return noting_loss(allow_overwriting(memo, offset, bytes));
}

Result<> WriteBehindFile::allow_overwriting(Memo& memo, std::uint64_t offset,
                                            std::string_view bytes) {
  if (refused_ && refused_->repeats() < repeats_refused_max &&
      hash64(bytes.substr(0, refused_->size()), offset) == refused_->hash()) {
    refused_->set_repeats(refused_->repeats() + 1);
    return fail(refused_->error());
  }
  refused_.reset();
  Result<> allowed = writes_.allow_overwriting(memo, target().file);
  if (!allowed && !must_run_again(allowed.error())) {
    refused_.emplace().set_hash(hash64(bytes, offset));
    refused_->set_size(bytes.size());
    refused_->set_error(allowed.error().code);
  }
  return allowed;
}

Result<> WriteBehindFile::await_write(Memo& memo, std::size_t size, Offset at) {
  const bool is_alone = memo.first(Key("alone"), writes_.is_alone(target(), size) ? 1 : 0) != 0;
  const std::uint64_t end = memo.first(Key("end of write"), cursor());
  TRY(writes_.wait_for_authored(memo, handle()));
  const bool moved_cursor = !at && (flags() & O_APPEND) == 0;
  // Otherwise it may have left a hole, so the file stays spoiled.
  const bool can_undo = is_alone && (!moved_cursor || cursor() == end);
  LostWrites& lost = writes_.lost();
  const Result<> written = can_undo ? lost.withdraw(handle(), writes_.author())
                                    : lost.warn_author(target().file, writes_.author());
  if (written) return {};
  if (can_undo && moved_cursor) set_cursor(end - size);
  std::ignore = writes_.take_error(handle());
  return noting_loss(written);
}

Result<> WriteBehindFile::await_authored(Memo& memo) {
  TRY(writes_.wait_for_authored(memo, handle()));
  const Result<> written = writes_.lost().warn_author(target().file, writes_.author());
  if (!written) std::ignore = writes_.take_error(handle());
  return noting_loss(written);
}

Result<> WriteBehindFile::settle_cursor(Memo& memo) {
  if (const auto end = TRY(writes_.take_cursor(handle()))) set_cursor(*end);
  return MountedFile::settle_cursor(memo);
}

Result<std::string> WriteBehindFile::fetch(Memo& memo, std::uint64_t offset, std::size_t size) {
  is_database_ |= offset == 0 && size == sqlite_header_bytes;
  TRY(wait_for_turn(memo));
  if (!services().has(quirk::authorless_writes)) {
    TRY(noting_loss(writes_.lost().allow_reading(target().file, writes_.author())));
  }
  std::string bytes = TRY(MountedFile::fetch(memo, offset, size));
  refused_.reset();
  if (!bytes.empty()) known_size_ = std::max(known_size_, offset + bytes.size());
  return bytes;
}

Result<Status> WriteBehindFile::stat(Memo& memo) {
  const Status status = TRY(MountedFile::stat(memo));
  known_size_ = std::max(known_size_, status.size);
  return status;
}

Result<> WriteBehindFile::change(Memo& memo, const Change& change) {
  TRY(wait_for_turn(memo));
  LostWriteGuards& guards = mount().guards();
  if (change.size && TRY(guards.is_any_write_lost(memo))) {
    TRY(guards.allow_shortening(memo, TRY(stat(memo)), *change.size));
  }
  TRY(MountedFile::change(memo, change));
  if (change.size) {
    writes_.lost().on_written(target().file);
    known_size_ = std::min(known_size_, *change.size);
  }
  return {};
}

Result<> WriteBehindFile::sync(Memo& memo) {
  TRY(wait_for_turn(memo));
  TRY(writes_.wait_for_own(memo, handle()));
  Result<> synced = MountedFile::sync(memo);
  if (!synced && must_run_again(synced.error())) return synced;
  TRY(confirm_writes(memo, writes_.author()));
  return synced;
}

Result<> WriteBehindFile::flush(Memo& memo, Closing how) {
  if (how == Closing::unasked) return writes_.wait_for_authored(memo, handle());
  if (!services().has(quirk::authorless_writes)) {
    if (!writable()) return locks().wait_for_releases(memo);
    TRY(wait_for_turn(memo));
    if (how == Closing::last) TRY(note_removal_if_spoiled(memo));
  }
  const Author process{writes_.author().process};
  return confirm_writes(memo, how == Closing::last ? std::optional(process) : std::nullopt);
}

// It may have lost its name before the write failed, or to another program.
Result<> WriteBehindFile::note_removal_if_spoiled(Memo& memo) {
  TRY(writes_.wait_for_own(memo, handle()));
  LostWrites& lost = writes_.lost();
  if (memo.first(Key("spoiled", handle().value()), lost.check(target().file) ? 0 : 1) == 0)
    return {};
  const Result<Status> status = stat(memo);
  if (!status && must_run_again(status.error())) return std::unexpected(status.error());
  if (status && status->links == 0) lost.on_unnamed(target().file);
  return {};
}

Result<> WriteBehindFile::confirm_writes(Memo& memo, std::optional<Author> asker) {
  TRY(writes_.wait_for_own(memo, handle()));
  TRY(locks().wait_for_releases(memo));
  LostWrites& lost = writes_.lost();
  const Result<> whole = asker ? lost.confirm(target().file, *asker) : lost.check(target().file);
  TRY(noting_loss(writes_.take_error(handle())));
  return noting_loss(whole);
}

void WriteBehindFile::save_own(SavedNamedFile& saved, Saver& saver) const {
  MountedFile::save_own(saved, saver);
  saved.mutable_mounted()->set_known_size(known_size_);
  saved.mutable_mounted()->set_is_database(is_database_);
  if (refused_) *saved.mutable_mounted()->mutable_refused() = *refused_;
}

void WriteBehindFile::restore_own(const SavedNamedFile::Mounted& saved) {
  MountedFile::restore_own(saved);
  if (saved.has_known_size()) known_size_ = saved.known_size();
  is_database_ = saved.is_database();
  if (saved.has_refused()) refused_ = saved.refused();
}

}  // namespace perdure::files
