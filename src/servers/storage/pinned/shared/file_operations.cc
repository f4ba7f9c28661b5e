#include <fcntl.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <cstdio>

#include "servers/storage/files/set_ids.h"
#include "servers/storage/operations/rules.h"
#include "servers/storage/pinned/shared/request.h"

namespace perdure::servers::storage {
namespace {

/// Places among the numbers of STAT.
constexpr int links_index = 2;
constexpr int size_index = 3;

/// And among those of READ.
constexpr int is_steady_index = 2;

/// A reading that overlaps the host's writes may mix two versions. For several in a row to agree on
/// that mix, those writes would have to be undone and repeated in step with them.
Result<std::string> read_steadily(int fd, std::int64_t offset, std::int64_t count) {
  constexpr int agreements_wanted = 3;
  constexpr int readings_max = 128;
  std::string bytes = TRY(read_at(fd, offset, count));
  for (int readings = 1, agreements = 0; readings < readings_max; ++readings) {
    std::string next = TRY(read_at(fd, offset, count));
    agreements = next == bytes ? agreements + 1 : 0;
    if (agreements == agreements_wanted) return next;
    bytes = std::move(next);
  }
  return fail(EAGAIN, "the file keeps changing");
}

/// The file is made now, so that its errors and inode are known, but gets its name only after the
/// commit. Until then it has none or, where the file system insists, a hidden one.
Result<Inode> make_draft(const Place& place, Intent& intent) {
  const int folder = place.folder.anchor();
  Fd file(::openat(folder, ".", O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  if (!file && errno == EOPNOTSUPP) {
    intent.set_source(intent.draft());
    file =
        Fd(::openat(folder, intent.source().c_str(), O_CREAT | O_EXCL | O_RDWR | O_CLOEXEC, 0600));
  }
  if (!file) return fail(errno);
  ::fchmod(file.get(), intent.mode());  // Some file systems have no modes.
  return Inode::of(std::move(file));
}

}  // namespace

void SharedRequest::grant(ObjectId id, int flags, Outcome& outcome) {
  parts_.objects.hold(call.holder.process, id);
  *outcome.mutable_opened() = call.context.grant({.id = id.value(), .rights = rights_of(flags)});
}

Result<> SharedRequest::truncate_to(ObjectId id, const Inode& file, const Status& found,
                                    std::int64_t size) {
  TRY(drop_set_ids(file, found.stx_mode));
  Intent intent = make_intent(Intent::TRUNCATE);
  intent.set_offset(size);
  edit(std::move(intent), id, file, found);
  return {};
}

Result<Outcome> SharedRequest::create(const Place& place, int flags, mode_t mode) {
  Intent intent = TRY(intent_for(Intent::CREATE, place));
  intent.set_mode(mode);
  if ((flags & O_EXCL) != 0) intent.set_flags(RENAME_NOREPLACE);
  const Inode draft = TRY(make_draft(place, intent));
  Outcome outcome = describe(draft, TRY(draft.status()));
  outcome.set_numbers(links_index, 1);

  const ObjectId id = parts_.objects.admit(draft);
  parts_.objects.add_path(id, intent.path());
  grant(id, flags, outcome);
  intent.set_object(id.value());
  intent.set_identity(draft.identity());
  intent.mutable_caller()->set_rights(rights_of(flags));
  change_names(std::move(intent), place, draft);
  return outcome;
}

Result<std::int64_t> SharedRequest::size_before_write() {
  // Opening these may lend rights, which changes the status.
  TRY(own.writer());
  std::ignore = own.reader();
  status_ = TRY(own.status());
  return parts_.editor.size_of(id_, Stamp::of(status_).size);
}

Result<> SharedRequest::write(std::int64_t offset, std::string_view bytes) {
  const bool appends = call.code() == PERDURE_OP_APPEND;
  if (!appends) TRY(may_overwrite(own));
  TRY(drop_set_ids(own, status_.stx_mode));
  Intent intent = make_intent(appends ? Intent::APPEND : Intent::WRITE);
  intent.set_offset(offset);
  intent.set_data(bytes.data(), bytes.size());
  edit(std::move(intent), id_, own, status_);
  return {};
}

Result<Outcome> SharedRequest::open(const Inode& target, int flags) {
  if ((rights_of(flags) & right_to_write) != 0 || (flags & O_TRUNC) != 0) TRY(target.writer());
  const Status status = TRY(target.status());
  if ((flags & O_TRUNC) != 0) TRY(may_overwrite(target));
  Outcome outcome = describe(target, status);
  const ObjectId id = parts_.objects.admit(target);
  const std::int64_t size = parts_.editor.size_of(id, Stamp::of(status).size);
  outcome.set_numbers(size_index, (flags & O_TRUNC) != 0 ? 0 : size);
  grant(id, flags, outcome);
  parts_.read_set.note_size(call, target);
  if ((flags & O_TRUNC) != 0) TRY(truncate_to(id, target, status, 0));
  return outcome;
}

Result<Outcome> SharedRequest::stat(const Inode& target) {
  parts_.read_set.note_status(call, target);
  const Status status = TRY(target.status());
  Outcome outcome = describe(target, status);
  if (has_plain_rights(target, status)) return outcome;
  outcome.add_numbers(is_ours(status) ? -1 : std::int64_t{status.stx_uid});
  outcome.add_numbers(status.stx_gid);
  for (const int how : {R_OK, W_OK, X_OK}) {
    const Result<> allowed = may_access(target, how);
    outcome.add_numbers(allowed ? 0 : allowed.error().code);
  }
  return outcome;
}

Result<Outcome> SharedRequest::read(std::int64_t offset, std::int64_t count_max) {
  const int reader = TRY(own.reader());
  const std::int64_t size = ::lseek(reader, 0, SEEK_END);
  TRY(checked(size));
  const std::int64_t count = std::clamp<std::int64_t>(size - offset, 0, count_max);
  parts_.read_set.note_bytes(call, own, offset, count);
  parts_.lock_gaps.note_read(call.holder.process, own, offset, count);
  Outcome outcome = kit::success({size});
  const bool is_steady = call.number(is_steady_index) != 0;
  outcome.add_strings(count == 0 ? ""
                                 : TRY(is_steady ? read_steadily(reader, offset, count)
                                                 : read_at(reader, offset, count)));
  return outcome;
}

Result<Outcome> SharedRequest::snapshot() {
  const auto& round = preparation().snapshot;
  if (!round || !round->outcome) return fail(EFBIG, "the file is not worth copying");
  const StillCopy copy = TRY(Result<StillCopy>(*round->outcome));
  const ObjectId id = TRY(parts_.snapshots.take(id_, copy));
  const std::int64_t size = TRY(parts_.objects.open(id)).stamp().size;
  parts_.read_set.note_status(call, own);
  parts_.lock_gaps.note_read(call.holder.process, own, 0, size);
  Outcome outcome = kit::success({size}, {copy.version.bytes()});
  grant(id, O_RDONLY, outcome);
  return outcome;
}

Result<Outcome> SharedRequest::guard(std::int64_t end) {
  parts_.objects.hold(call.holder.process, id_);
  parts_.guards.add(call.holder.process, id_, end);
  Outcome outcome = kit::success({1});
  *outcome.mutable_opened() = call.context.grant({.id = id_.value(), .rights = right_of_a_guard});
  return outcome;
}

Result<> SharedRequest::truncate(const Inode& file, std::int64_t size) {
  const Status status = TRY(file.status());
  TRY(may_overwrite(file));
  return truncate_to(parts_.objects.admit(file), file, status, size);
}

Result<> SharedRequest::allocate(std::int64_t offset, std::int64_t size) {
  const Inode& file = own;
  // A fallocate that fails keeps what it took, which would be all that is free.
  struct statvfs system{};
  TRY(checked(::fstatvfs(file.anchor(), &system)));
  const Status found = TRY(file.status());
  if (std::cmp_greater(size, found.stx_blocks * S_BLKSIZE + system.f_bavail * system.f_frsize))
    return fail(ENOSPC);

  TRY(drop_set_ids(file, found.stx_mode));
  Intent intent = make_intent(Intent::ALLOCATE);
  intent.set_allocated_from(offset);
  intent.set_offset(offset + size);
  edit(std::move(intent), id_, file, found);
  return {};
}

// It is logged as a write of zeros, so a start and the holders of locks judge it as they do those.
Result<std::int64_t> SharedRequest::punch_hole(std::int64_t offset, std::int64_t size) {
  constexpr std::int64_t piece_bytes = 1 << 20;
  std::int64_t start = ::lseek(TRY(own.writer()), offset, SEEK_DATA);
  // Where all is a hole already, the file's times must still change.
  if ((start < 0 && errno == ENXIO) || start >= offset + size) start = offset + size - 1;
  TRY(checked(start));
  const std::int64_t end = std::min(offset + size, start - start % piece_bytes + piece_bytes);
  TRY(may_overwrite(own));
  TRY(drop_set_ids(own, status_.stx_mode));
  Intent intent = make_intent(Intent::WRITE);
  intent.set_offset(start);
  intent.set_data(std::string(end - start, '\0'));
  intent.set_is_hole(true);
  edit(std::move(intent), id_, own, status_);
  return end - offset;
}

// It has waited for that on another thread.
Result<> SharedRequest::sync() {
  const Syncer::Ticket& sync = preparation().sync;
  if (!sync) return fail(EIO, "the file was missing when it was to be synced");
  return sync->outcome();
}

Result<> SharedRequest::set_mode(const Inode& target, mode_t mode) {
  TRY(may_edit_attributes(target));
  Intent intent = make_intent(Intent::SET_MODE);
  intent.set_mode(mode);
  TRY(may_show_mode(target, intent.mode()));
  edit(std::move(intent), parts_.objects.admit(target), target, TRY(target.status()));
  return {};
}

Result<> SharedRequest::set_times(const Inode& target, Times times) {
  Intent intent = make_intent(Intent::SET_TIMES);
  const bool sets_both = times.accessed_ns != INT64_MIN && times.modified_ns != INT64_MIN;
  intent.set_is_touch(times.are_now && sets_both && !is_ours(TRY(target.status())));
  TRY(intent.is_touch() ? may_access(target, W_OK) : may_edit_attributes(target));
  const auto now_ns = times.are_now ? parts_.tree.root().clock_ns() : std::nullopt;
  const auto to_set = [&](std::int64_t ns) { return ns == INT64_MIN ? ns : now_ns.value_or(ns); };
  const std::int64_t modified_ns = to_set(times.modified_ns);
  intent.set_atime_ns(to_set(times.accessed_ns));
  intent.set_mtime_ns(modified_ns);
  edit(std::move(intent), parts_.objects.admit(target), target, TRY(target.status()));
  parts_.lock_gaps.note_time_set(target, modified_ns);
  return {};
}

Result<Outcome> SharedRequest::space() {
  struct statvfs system{};
  TRY(checked(::fstatvfs(own.anchor(), &system)));
  return kit::success({static_cast<std::int64_t>(system.f_blocks * system.f_frsize),
                       static_cast<std::int64_t>(system.f_bavail * system.f_frsize)});
}

}  // namespace perdure::servers::storage
