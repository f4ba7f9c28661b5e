#include <fcntl.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <cstdio>

#include "servers/storage/files/set_ids.h"
#include "servers/storage/operations/request.h"
#include "servers/storage/operations/rules.h"

namespace perdure::servers::storage {
namespace {

constexpr std::int64_t read_bytes_max = 1 << 20;
/// Places among the numbers of STAT.
constexpr int links_index = 2;
constexpr int size_index = 3;

std::uint32_t rights_of(int flags) {
  if ((flags & O_PATH) != 0) return 0;
  switch (flags & O_ACCMODE) {
    case O_RDONLY:
      return right_to_read;
    case O_WRONLY:
      return right_to_write;
    default:
      return right_to_read | right_to_write;
  }
}

LastLink last_link(bool follow) { return follow ? LastLink::follow : LastLink::keep; }

void grant(Request& request, ObjectId id, int flags, Outcome& outcome) {
  request.objects.hold(request.call.holder.process, id);
  *outcome.mutable_opened() =
      request.call.context.grant({.id = id.value(), .rights = rights_of(flags)});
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

Result<> truncate_to(Request& request, ObjectId id, const Inode& file, const Status& found,
                     std::int64_t size) {
  TRY(drop_set_ids(file, found.stx_mode));
  Intent intent = make_intent(Intent::TRUNCATE);
  intent.set_offset(size);
  request.edit(std::move(intent), id, file, found);
  return {};
}

Result<Outcome> create(Request& request, const Place& place, int flags) {
  if (place.wants_folder) return fail(EISDIR);
  Intent intent = TRY(intent_for(Intent::CREATE, request, place));
  intent.set_mode(safe_mode(request.call.number(1)));
  if ((flags & O_EXCL) != 0) intent.set_flags(RENAME_NOREPLACE);
  TRY(may_add(place));
  const Inode draft = TRY(make_draft(place, intent));
  Outcome outcome = request.describe(draft, TRY(draft.status()));
  outcome.set_numbers(links_index, 1);

  const ObjectId id = request.objects.admit(draft);
  request.objects.add_path(id, intent.path());
  grant(request, id, flags, outcome);
  intent.set_object(id.value());
  intent.set_identity(draft.identity());
  intent.mutable_caller()->set_rights(rights_of(flags));
  request.change_names(std::move(intent), place, draft);
  return outcome;
}

Result<> may_open(const Request& request, const Place& place, int flags) {
  const Inode& target = *place.entry;
  if (((flags & O_DIRECTORY) != 0 || place.wants_folder) && !target.is_folder()) {
    return fail(ENOTDIR);
  }
  if ((flags & O_PATH) != 0) return {};
  if (target.is_link()) return fail(ELOOP);
  if (!target.is_file() && !target.is_folder()) {
    return fail(ENXIO, "a storage server opens only files and folders");
  }

  const std::uint32_t rights = rights_of(flags) | ((flags & O_TRUNC) != 0 ? right_to_write : 0U);
  const bool writes = (rights & right_to_write) != 0;
  if (target.is_folder() && (writes || (flags & O_CREAT) != 0)) return fail(EISDIR);
  if (request.inode.is_file() && (rights & ~request.call.object.rights) != 0) return fail(EACCES);
  TRY(may_access(target, ((rights & right_to_read) != 0 ? R_OK : 0) | (writes ? W_OK : 0)));
  if (writes) TRY(target.writer());
  return {};
}

struct Written {
  std::int64_t offset = 0;
  std::int64_t file_size = 0;
};

/// With no offset, at the end.
Result<Written> write_bytes(Request& request, std::optional<std::int64_t> offset) {
  if (!request.has(right_to_write)) return fail(EBADF);
  const std::string_view bytes = request.call.string(0);
  // Opening these may lend rights, which changes the status.
  TRY(request.inode.writer());
  std::ignore = request.inode.reader();
  const Status status = TRY(request.inode.status());
  const std::int64_t size = request.editor.size_of(request.id, Stamp::of(status).size);
  const std::int64_t start = offset.value_or(size);
  if (start < 0 || start > INT64_MAX - std::ssize(bytes)) return fail(EINVAL);
  if (bytes.empty()) return Written{start, size};

  const std::int64_t end = start + std::ssize(bytes);
  TRY(may_have_size(request.inode, end));
  if (offset) TRY(request.may_overwrite(request.inode));
  TRY(drop_set_ids(request.inode, status.stx_mode));
  Intent intent = make_intent(offset ? Intent::WRITE : Intent::APPEND);
  intent.set_offset(start);
  intent.set_data(bytes.data(), bytes.size());
  request.edit(std::move(intent), request.id, request.inode, status);
  return Written{start, std::max(size, end)};
}

}  // namespace

Result<Outcome> open(Request& request) {
  int flags = static_cast<int>(request.call.number(0));
  if ((flags & O_PATH) != 0) flags &= O_PATH | O_DIRECTORY | O_NOFOLLOW;
  if ((flags & O_TMPFILE) == O_TMPFILE) return fail(EOPNOTSUPP);
  const bool creates = (flags & O_CREAT) != 0;
  const bool must_create = creates && (flags & O_EXCL) != 0;
  if (creates && (flags & O_DIRECTORY) != 0) return fail(EINVAL);

  const bool follows = (flags & O_NOFOLLOW) == 0 || request.call.string(0).ends_with('/');
  const Place place = TRY(request.place(0, last_link(follows && !must_create)));
  if (!place.entry) return creates ? create(request, place, flags) : fail(ENOENT);
  if (must_create) return fail(EEXIST);
  TRY(may_open(request, place, flags));
  if (creates) TRY(may_trust(place));

  const Status status = TRY(place.entry->status());
  if ((flags & O_TRUNC) != 0) TRY(request.may_overwrite(*place.entry));
  Outcome outcome = request.describe(*place.entry, status);
  const ObjectId id = request.objects.admit(*place.entry);
  const std::int64_t size = request.editor.size_of(id, Stamp::of(status).size);
  outcome.set_numbers(size_index, (flags & O_TRUNC) != 0 ? 0 : size);
  grant(request, id, flags, outcome);
  request.sights.note_size(request.call, *place.entry);
  if ((flags & O_TRUNC) != 0) TRY(truncate_to(request, id, *place.entry, status, 0));
  return outcome;
}

Result<Outcome> stat(Request& request) {
  const Place place = TRY(request.existing(0, last_link(request.call.number(0) != 0)));
  const Inode& target = *place.entry;
  request.sights.note_status(request.call, target);
  const Status status = TRY(target.status());
  Outcome outcome = request.describe(target, status);
  if (has_plain_rights(target, status)) return outcome;
  outcome.add_numbers(is_ours(status) ? -1 : std::int64_t{status.stx_uid});
  outcome.add_numbers(status.stx_gid);
  for (const int how : {R_OK, W_OK, X_OK}) {
    const Result<> allowed = may_access(target, how);
    outcome.add_numbers(allowed ? 0 : allowed.error().code);
  }
  return outcome;
}

Result<Outcome> read(Request& request) {
  if (!request.has(right_to_read)) return fail(EBADF);
  if (request.inode.is_folder()) return fail(EISDIR);
  const std::int64_t offset = request.call.number(0);
  const std::int64_t wanted = request.call.number(1);
  if (offset < 0 || wanted < 0) return fail(EINVAL);
  const int reader = TRY(request.inode.reader());
  const std::int64_t size = ::lseek(reader, 0, SEEK_END);
  TRY(checked(size));
  const std::int64_t count =
      std::clamp<std::int64_t>(size - offset, 0, std::min(wanted, read_bytes_max));
  request.sights.note_bytes(request.call, request.inode, offset, count);
  request.lock_gaps.note_read(request.call.holder.process, request.inode, offset, count);
  Outcome outcome = kit::success({size});
  outcome.add_strings(count == 0 ? "" : TRY(read_at(reader, offset, count)));
  return outcome;
}

Result<Outcome> write(Request& request) {
  const Written written = TRY(write_bytes(request, request.call.number(0)));
  return kit::success({written.file_size});
}

Result<Outcome> append(Request& request) {
  const Written written = TRY(write_bytes(request, std::nullopt));
  return kit::success({written.offset});
}

Result<Outcome> truncate(Request& request) {
  const Inode file = *TRY(request.existing(0, LastLink::follow)).entry;
  if (request.call.string(0).empty()) {
    if (!request.has(right_to_write)) return fail(EINVAL);
  } else {
    if (!file.is_file()) return fail(file.is_folder() ? EISDIR : EINVAL);
    TRY(may_access(file, W_OK));
  }
  TRY(may_have_size(file, request.call.number(0)));
  const Status status = TRY(file.status());
  TRY(request.may_overwrite(file));
  TRY(truncate_to(request, request.objects.admit(file), file, status, request.call.number(0)));
  return kit::success();
}

Result<Outcome> allocate(Request& request) {
  if (!request.has(right_to_write)) return fail(EBADF);
  const Inode& file = request.inode;
  const std::int64_t offset = request.call.number(0);
  const std::int64_t size = request.call.number(1);
  if (offset < 0 || size <= 0) return fail(EINVAL);
  if (offset > INT64_MAX - size) return fail(EFBIG);
  TRY(may_have_size(file, offset + size));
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
  request.edit(std::move(intent), request.id, file, found);
  return kit::success();
}

// It has waited for that on another thread.
Result<Outcome> sync(Request& request) {
  const Syncer::Ticket& sync = request.preparation().sync;
  if (!sync) return fail(EIO, "the file was missing when it was to be synced");
  TRY(sync->outcome());
  return kit::success();
}

Result<Outcome> set_mode(Request& request) {
  const Inode target = *TRY(request.existing(0, LastLink::follow)).entry;
  if (target.is_link()) return fail(EOPNOTSUPP);
  TRY(may_edit_attributes(target));
  Intent intent = make_intent(Intent::SET_MODE);
  intent.set_mode(request.call.number(0) & ALLPERMS);
  TRY(may_show_mode(target, intent.mode()));
  request.edit(std::move(intent), request.objects.admit(target), target, TRY(target.status()));
  return kit::success();
}

Result<Outcome> set_times(Request& request) {
  const Inode target = *TRY(request.existing(0, last_link(request.call.number(0) != 0))).entry;
  Intent intent = make_intent(Intent::SET_TIMES);
  intent.set_is_touch(request.call.number(3) != 0 && !is_ours(TRY(target.status())));
  TRY(intent.is_touch() ? may_access(target, W_OK) : may_edit_attributes(target));
  // The caller's clock would put the present out of order with the times of its writes.
  const auto now_ns = request.call.number(3) != 0 ? request.tree.root().clock_ns() : std::nullopt;
  const std::int64_t modified_ns = now_ns.value_or(request.call.number(2));
  intent.set_atime_ns(now_ns.value_or(request.call.number(1)));
  intent.set_mtime_ns(modified_ns);
  request.edit(std::move(intent), request.objects.admit(target), target, TRY(target.status()));
  request.lock_gaps.note_time_set(target, modified_ns);
  return kit::success();
}

Result<Outcome> space(Request& request) {
  struct statvfs system{};
  TRY(checked(::fstatvfs(request.inode.anchor(), &system)));
  return kit::success({static_cast<std::int64_t>(system.f_blocks * system.f_frsize),
                       static_cast<std::int64_t>(system.f_bavail * system.f_frsize)});
}

}  // namespace perdure::servers::storage
