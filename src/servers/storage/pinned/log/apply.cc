#include "servers/storage/pinned/log/apply.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/uio.h>
#include <sys/vfs.h>

#include <algorithm>
#include <cstdio>

#include "servers/storage/files/file_jobs.h"
#include "servers/storage/files/job.h"
#include "servers/storage/files/set_ids.h"
#include "servers/storage/operations/rules.h"

namespace perdure::servers::storage {
namespace {

Result<> unknown_kind(const Intent& intent) {
  return fail(EBADMSG, "an intent is of the unknown kind {}", static_cast<int>(intent.kind()));
}

/// These two need new blocks for any write, and cannot set those aside. So all that can be done is
/// to see that there are plenty, since their counts are rough.
Result<> check_room_to_copy(int fd, std::int64_t count) {
  constexpr long zfs_magic = 0x2fc12fc1;
  constexpr std::int64_t margin_bytes = 1 << 20;
  struct statfs system{};
  if (::fstatfs(fd, &system) != 0 ||
      (system.f_type != BTRFS_SUPER_MAGIC && system.f_type != zfs_magic)) {
    return {};
  }
  if (std::cmp_less(system.f_bavail * system.f_bsize, 2 * count + margin_bytes))
    return fail(ENOSPC);
  return {};
}

/// A write within one block is made whole or not at all.
Result<> reserve_room(const Inode& file, std::optional<std::int64_t> offset, std::int64_t count) {
  const Status status = TRY(file.status());
  const std::int64_t block = std::clamp<std::int64_t>(status.stx_blksize, 1, 4096);
  const std::int64_t size = Stamp::of(status).size;
  const std::int64_t start = offset.value_or(size);
  if (start % block + count <= block) return {};
  const int writer = TRY(file.writer());
  TRY(check_room_to_copy(writer, count));
  // XFS copies the blocks that a clone shares, as a mapping's snapshot does, when they are written.
  if (start < size &&
      ::fallocate(writer, FALLOC_FL_UNSHARE_RANGE | FALLOC_FL_KEEP_SIZE, start,
                  std::min(count, size - start)) != 0 &&
      (errno == ENOSPC || errno == EDQUOT)) {
    return fail(errno);
  }
  // No count of blocks shows that there is no hole, since some may lie past the end.
  if (start + count <= size && ::lseek(writer, start, SEEK_HOLE) >= start + count) return {};
  const Result<> reserved = checked(::fallocate(writer, FALLOC_FL_KEEP_SIZE, start, count));
  return reserved || reserved.error().code == EOPNOTSUPP ? Result<>() : reserved;
}

Result<> edit_in_place(const Intent& intent, const Inode& inode) {
  switch (intent.kind()) {
    case Intent::TRUNCATE:
    case Intent::ALLOCATE:
      return resize(intent, TRY(inode.writer()));
    case Intent::SET_MODE:
      return set_shown_mode(inode, intent.mode());
    case Intent::SET_TIMES:
      if (intent.is_touch())
        return checked(::utimensat(inode.anchor(), "", nullptr, AT_EMPTY_PATH));
      return inode.set_times(intent.atime_ns(), intent.mtime_ns());
    default:
      return unknown_kind(intent);
  }
}

using Name = Witness::Name;
using Way = Marks::Way;

Result<> attempt(const NameChange& change, Way way, const Attempts::NameCall& system_call) {
  return change.attempts.try_change(change.index, way, change.place.folder, change.place.name,
                                    system_call);
}

Result<> rename_to(const Inode& folder, const std::string& name, const Name& to, unsigned flags) {
  const auto with = [&](unsigned how) {
    return checked(::renameat2(folder.anchor(), name.c_str(), to.folder, to.path.c_str(), how));
  };
  const Result<> renamed = with(flags);
  // Some file systems refuse that flag.
  return renamed || renamed.error().code != EINVAL || flags != RENAME_NOREPLACE ? renamed : with(0);
}

Result<> add_link(const NameChange& change, const Inode& file) {
  return attempt(change, Way::direct, [&](const Name& to) {
    return checked(
        ::linkat(AT_FDCWD, file.alias().c_str(), to.folder, to.path.c_str(), AT_SYMLINK_FOLLOW));
  });
}

Result<> name_draft(const NameChange& change, const std::string& draft) {
  Result<> named = attempt(change, Way::from_draft, [&](const Name& to) -> Result<> {
    if (change.place.entry) return fail(EEXIST);
    return rename_to(change.place.folder, draft, to, RENAME_NOREPLACE);
  });
  if (!named) remove_draft(change.intent, change.place);
  return named;
}

/// The caller's umask has been applied, and the server's must not be.
Result<Inode> give_mode(const Intent& intent, const Inode& folder, const std::string& name) {
  Inode made = TRY(folder.child(name));
  const mode_t inherited = made.is_folder() ? made.first_status().stx_mode & S_ISGID : 0;
  // Some file systems have no modes.
  if (!made.is_link()) ::chmod(made.alias().c_str(), intent.mode() | inherited);
  return made;
}

Result<> make_entry(const Intent& intent, const Name& at) {
  switch (intent.kind()) {
    case Intent::MAKE_FOLDER:
      return checked(::mkdirat(at.folder, at.path.c_str(), intent.mode()));
    case Intent::SYMLINK:
      return checked(::symlinkat(intent.source().c_str(), at.folder, at.path.c_str()));
    default:
      return checked(::mknodat(at.folder, at.path.c_str(), S_IFREG | intent.mode(), 0));
  }
}

Result<> make_new_entry(const NameChange& change) {
  const auto& [index, intent, place, source, attempts] = change;
  if (place.entry) return fail(EEXIST);
  if (!intent.draft().empty() && !is_frozen(place.folder.first_status())) {
    TRY(make_entry(intent, {place.folder.anchor(), intent.draft()}));
    const Inode made = TRY(give_mode(intent, place.folder, intent.draft()));
    if (intent.kind() == Intent::CREATE) TRY(attempts.note_stand_in(index, made));
    const Result<> named = attempt(change, Way::from_draft, [&](const Name& to) {
      return checked(::renameat2(to.folder, change.intent.draft().c_str(), to.folder,
                                 to.path.c_str(), RENAME_NOREPLACE));
    });
    if (!named) remove_draft(intent, place);
    // Without that flag, it could replace another program's.
    if (named || named.error().code != EINVAL) return named;
  }
  TRY(attempt(change, Way::direct, [&](const Name& at) { return make_entry(change.intent, at); }));
  const Result<Inode> made = give_mode(intent, place.folder, place.name);
  return made && intent.kind() == Intent::CREATE ? attempts.note_stand_in(index, *made)
                                                 : Result<>();
}

Result<> remove(const NameChange& change) {
  const auto& [index, intent, place, source, attempts] = change;
  if (!place.holds(intent.identity())) return fail(ENOENT);
  const bool is_folder = place.entry->is_folder();
  if (!is_folder && !intent.draft().empty()) {
    const Result<> moved = attempt(change, Way::to_draft, [&](const Name& from) {
      return checked(::renameat2(from.folder, from.path.c_str(), from.folder,
                                 change.intent.draft().c_str(), 0));
    });
    if (moved) remove_draft(intent, place);
    // A removal must work in a folder that has no room for another name.
    if (moved || !lacks_room(moved.error())) return moved;
  }
  return attempt(change, Way::direct, [&](const Name& at) {
    return checked(::unlinkat(at.folder, at.path.c_str(), is_folder ? AT_REMOVEDIR : 0));
  });
}

Result<Place> find_source(const NameChange& change) {
  Place source = TRY(Result<Place>(change.source));
  if (!source.holds(change.intent.identity())) return fail(ENOENT);
  return source;
}

Result<> rename(const NameChange& change) {
  const Place from = TRY(find_source(change));
  if (change.intent.flags() == RENAME_NOREPLACE && change.place.entry) return fail(EEXIST);
  return attempt(change, Way::direct, [&](const Name& to) {
    return rename_to(from.folder, from.name, to, change.intent.flags());
  });
}

}  // namespace

kit::Outcome refusal_for(const Error& cause) {
  if (cause.code == made_in_part) {
    kit::Outcome outcome = unknown_effect();
    outcome.set_message("the file system had room for only a part of this write");
    return outcome;
  }
  if (cause.code == EOPNOTSUPP) return calls::refusal(cause.code);
  return calls::refusal(cause.code, lacks_room(cause)
                                        ? "the file system has no room for this change"
                                        : "another program changed the files first");
}

kit::Outcome unknown_effect() {
  // A program that sees only an errno takes any but EIO to mean that nothing changed.
  kit::Outcome outcome =
      calls::refusal(EIO, "the server crashed, and the files have changed since");
  outcome.set_effect_unknown(true);
  return outcome;
}

void correct(kit::Context& context, const Intent& intent, const kit::Outcome& outcome) {
  context.overrule(holder_of(intent.caller()), intent.caller().sequence(), outcome);
}

std::unexpected<Error> cannot_change(const Intent& intent, const Error& cause) {
  return fail(cause.code, "cannot change {}: {}; nothing is lost, so mend that and start again",
              is_edit(intent) ? fmt::format("object {}", intent.object()) : intent.path(),
              std::generic_category().message(cause.code));
}

Result<std::int64_t> write_whole(const Inode& file, std::optional<std::int64_t> offset,
                                 std::string_view bytes, const std::function<void()>& when_ready) {
  const int writer = TRY(file.writer());
  TRY(reserve_room(file, offset, std::ssize(bytes)));
  if (when_ready) when_ready();
  const iovec all{const_cast<char*>(bytes.data()), bytes.size()};
  const ssize_t put =
      TEMP_FAILURE_RETRY(::pwritev2(writer, &all, 1, offset.value_or(-1), offset ? 0 : RWF_APPEND));
  TRY(checked(put));
  const off_t end = offset ? *offset + put : ::lseek(writer, 0, SEEK_CUR);
  TRY(checked(end));
  if (const Result<> rest = write_at(writer, end, bytes.substr(put)); !rest) {
    return fail(lacks_room(rest.error()) ? made_in_part : EIO);
  }
  return end - put;
}

std::optional<std::int64_t> find_whole(std::string_view appended, std::string_view bytes) {
  constexpr std::size_t distinct_bytes_min = 256;
  if (appended.starts_with(bytes)) return 0;
  const bool is_lines = bytes.ends_with('\n');
  if (!is_lines && bytes.size() < distinct_bytes_min) return std::nullopt;
  const std::size_t found = appended.find(is_lines ? fmt::format("\n{}", bytes) : bytes);
  if (found == std::string_view::npos) return std::nullopt;
  return found + (is_lines ? 1 : 0);
}

bool takes_long(const Intent& intent) {
  if (intent.kind() == Intent::ALLOCATE)
    return intent.offset() - intent.allocated_from() >= FileJobs::bytes_min;
  return cuts(intent) && intent.found().size() - intent.offset() >= FileJobs::bytes_min;
}

Result<> resize(const Intent& intent, int writer) {
  if (intent.kind() == Intent::TRUNCATE) return checked(::ftruncate(writer, intent.offset()));
  // A failure then leaves the size as it was.
  const std::int64_t count = intent.offset() - intent.allocated_from();
  TRY(checked(::fallocate(writer, FALLOC_FL_KEEP_SIZE, intent.allocated_from(), count)));
  return checked(::fallocate(writer, 0, intent.offset() - 1, 1));
}

Result<std::int64_t> apply_edit(const Intent& intent, const Inode& inode,
                                const std::function<void()>& before_write) {
  if (intent.kind() == Intent::APPEND)
    return write_whole(inode, std::nullopt, intent.data(), before_write);
  if (intent.is_hole()) {
    const int writer = TRY(inode.writer());
    if (before_write) before_write();
    const Result<> punched = checked(::fallocate(writer, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                                                 intent.offset(), std::ssize(intent.data())));
    if (punched) return intent.offset();
    if (punched.error().code != EOPNOTSUPP) return std::unexpected(punched.error());
  }
  if (intent.kind() == Intent::WRITE)
    return write_whole(inode, intent.offset(), intent.data(), before_write);
  TRY(edit_in_place(intent, inode));
  return intent.offset();
}

Result<> make_name_change(const NameChange& change, const std::optional<Inode>& draft) {
  const Intent& intent = change.intent;
  switch (intent.kind()) {
    case Intent::CREATE:
      if (!draft) return make_new_entry(change);
      return intent.source().empty() ? add_link(change, *draft)
                                     : name_draft(change, intent.source());
    case Intent::MAKE_FOLDER:
    case Intent::SYMLINK:
      return make_new_entry(change);
    case Intent::LINK:
      return add_link(change, *TRY(find_source(change)).entry);
    case Intent::REMOVE:
      return remove(change);
    case Intent::RENAME:
      return rename(change);
    default:
      return unknown_kind(intent);
  }
}

// The change stands, whatever another program has done since. So only a fault is an error.
Result<std::vector<Inode>> finish_name_change(const NameChange& change) {
  const auto& [index, intent, place, source, attempts] = change;
  Result<Inode> other = fail(ENOENT);
  if (intent.kind() == Intent::CREATE || intent.kind() == Intent::MAKE_FOLDER) {
    other = place.folder.child(place.name);
    // Another program may have put anything in its place.
    if (other && !other->is_file() && !other->is_folder()) other = fail(ENOENT);
  } else if (intent.kind() == Intent::RENAME) {
    other = source ? Result<Inode>(source->folder) : std::unexpected(source.error());
  }
  if (other) return std::vector{*other, place.folder};
  if (is_fault(other.error()) && !lacks_room(other.error())) return std::unexpected(other.error());
  return std::vector{place.folder};
}

void remove_draft(const Intent& intent, const Place& place) {
  // Release 0.1.0 had a hidden name only for a file.
  const bool is_old = intent.draft().empty() && intent.kind() == Intent::CREATE;
  const std::string& name = is_old ? intent.source() : intent.draft();
  if (name.empty()) return;
  ::unlinkat(place.folder.anchor(), name.c_str(),
             intent.kind() == Intent::MAKE_FOLDER ? AT_REMOVEDIR : 0);
}

std::vector<Fd> open_for_sync(const std::vector<Inode>& inodes) {
  std::vector<Fd> files;
  for (auto next = inodes.begin(); next != inodes.end(); ++next) {
    const auto is_same = [&](const Inode& earlier) { return earlier.is(*next); };
    if (std::none_of(inodes.begin(), next, is_same))
      files.push_back(next->reopen(O_RDONLY).value_or(Fd()));
  }
  return files;
}

Result<> sync_each(const std::vector<Fd>& files) {
  constexpr std::size_t syncs_per_thread = 3;
  return run_side_by_side(0, files.size(), syncs_per_thread,
                          [&](std::size_t index) { return sync_descriptor(files[index].get()); });
}

}  // namespace perdure::servers::storage
