#include "files/mounts/mount.h"

#include <linux/magic.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "files/mounts/held_snapshots.h"
#include "files/mounts/mounted_file.h"
#include "files/mounts/sqlite_log_file.h"
#include "files/mounts/wal_index_file.h"
#include "files/tree/status.h"
#include "files/write_behind/write_behind_file.h"
#include "outside/quirks.h"
#include "perdure/ops.h"

namespace perdure::files {
namespace {

constexpr int flags_for_server =
    O_ACCMODE | O_CREAT | O_EXCL | O_TRUNC | O_DIRECTORY | O_NOFOLLOW | O_PATH;
/// Programs size their buffers by this, and each read is a round trip.
constexpr std::uint32_t block_bytes = 128 << 10;

// Places among the numbers that PERDURE_OP_STAT adds if the owner's bits do not tell the rights.
constexpr int owner_index = 7;
constexpr int group_index = 8;
constexpr int refusals_index = 9;

bool changes_something(const calls::Operation& operation) {
  if (operation.code() == PERDURE_OP_OPEN) return (operation.numbers(0) & (O_CREAT | O_TRUNC)) != 0;
  return (operation.code() & PERDURE_OP_READ_BIT) == 0;
}

bool tells_rights(const calls::Outcome& status) {
  return status.numbers_size() >= refusals_index + 3;
}

std::string path_after(const Place& place, std::size_t size) {
  return place.path.substr(std::min(size + 1, place.path.size()));
}

/// How release 0.1.0 refused a path that starts at an open object. A stored log may hold that.
bool knows_only_names(const calls::Outcome& outcome) {
  return outcome.error() == EINVAL && outcome.message().starts_with("a path must be relative");
}

}  // namespace

std::uint64_t Mount::device_of(const outside::Spec& spec, int index) {
  const auto first =
      std::ranges::find(spec.mounts(), spec.mounts(index).server(), &outside::Mount::server);
  return first_server_device + (static_cast<std::uint64_t>(first - spec.mounts().begin()) << 20);
}

Mount::Mount(Services& services, PendingChanges& changes, ServerLocks& locks, int index)
    : services_(services),
      changes_(changes),
      locks_(locks),
      index_(index),
      device_(device_of(services.spec, index)) {
  locks.add_mount([this] { return attached_root(); });
}

Result<HandleId> Mount::attached_root() {
  if (root_) return *root_;
  outside::Outside& outside = services_.outside;
  if (!attaching_) attaching_ = TRY(outside.calls.attach(spec().server(), spec().folder()));
  const outside::Answer* answer = outside.calls.answer(*attaching_);
  if (answer == nullptr) return blocked();

  const std::optional<HandleId> opened = answer->opened;
  const int error = answer->outcome.error();
  const calls::Capability folder = answer->outcome.opened();
  outside.calls.forget(*std::exchange(attaching_, std::nullopt));
  if (!opened) return fail(error != 0 ? error : EIO);
  if (is_another(folder)) {
    services_.released_handles.push_back(*opened);
    return fail(ESTALE);
  }
  volume_ = folder.volume();
  generation_ = folder.generation();
  object_ = folder.object();
  return root_.emplace(*opened);
}

/// Another volume is one that an operator has bound, and another generation is of a root that the
/// server has accepted as a copy.
bool Mount::is_another(const calls::Capability& folder) const {
  return !services_.has(quirk::unchecked_mount_folder) && object_ != 0 &&
         folder.object() != object_ && folder.volume() == volume_ &&
         folder.generation() == generation_ &&
         spec().folder().find_first_not_of('/') != std::string::npos;
}

std::uint64_t Mount::device_changed_by(const calls::Operation& operation) const {
  return changes_something(operation) && !services_.has(quirk::writes_behind) ? device_ : 0;
}

/// A change that its server refuses after a gap has had no effect, and is made again. So is a
/// truncation that may have been refused for a snapshot which the image no longer maps.
Result<Mount::Reply> Mount::ask_server(Memo& memo, Key key, const calls::Operation& operation,
                                       const std::function<Result<HandleId>()>& handle,
                                       const std::function<void(HandleId)>& on_start) {
  if (spec().is_read_only() && changes_something(operation)) return fail(EROFS);
  HandleId unmapped;
  if (operation.code() == PERDURE_OP_TRUNCATE) unmapped = services_.snapshots->last_unmapped(memo);
  for (std::uint32_t refusals = 0;; ++refusals, key = Key("again", key.value())) {
    const auto start = [&]() -> Result<CallId> {
      const bool is_change = changes_something(operation);
      if (refusals > 0) TRY(locks_.check_gaps(memo, key));
      ServerLocks::Confirmation others;
      if (is_change) others = TRY(locks_.confirm_others(memo, refusals, key));
      const HandleId used = TRY(handle());
      const CallId call =
          TRY(is_change ? locks_.change(used, operation, others) : locks_.call(used, operation));
      if (on_start) on_start(used);
      return call;
    };
    const calls::Outcome& outcome =
        TRY(memo.ask(key, start, device_changed_by(operation)))->outcome;
    if (outcome.error() == ETXTBSY && unmapped != HandleId{}) {
      TRY(services_.snapshots->wait_until_closed(std::exchange(unmapped, {})));
    } else if (outcome.error() == ENOLCK && operation.code() == PERDURE_OP_STAT &&
               locks_.holds_sqlites({}) && !services_.has(quirk::fenced_sqlite_stats)) {
      // SQLite takes a failed stat(2) to mean that its database has moved, and calls it read-only.
      key = Key("with no token", key.value());
      const auto look = [&]() -> Result<CallId> {
        return services_.outside.calls.call(TRY(handle()), operation);
      };
      return Reply{key, &TRY(memo.ask(key, look))->outcome};
    } else if (!ServerLocks::is_refusal(outcome.error())) {
      return Reply{key, &outcome};
    }
  }
}

Result<Mount::Reply> Mount::ask_handle(Memo& memo, HandleId handle,
                                       const calls::Operation& operation) {
  const Key key("ask handle", handle.value(), operation.SerializeAsString());
  return ask_server(memo, key, operation, [&] { return handle; }, nullptr);
}

/// A stale root is attached again, and the call is made once more if it surely had no effect. The
/// key names no handle, so that a call is found again after another thread has replaced the root.
Result<Mount::Reply> Mount::ask_root(Memo& memo, const calls::Operation& operation) {
  const std::string text = operation.SerializeAsString();
  for (int attempt = 0;; ++attempt) {
    const Key key("ask root", index_, attempt, text);
    const Reply reply = TRY(ask_server(
        memo, key, operation, [&] { return attached_root(); },
        [&](HandleId root) { std::ignore = memo.first(key, root.value()); }));
    const calls::Outcome& outcome = *reply.outcome;
    if (outcome.error() != ESTALE) return reply;

    if (root_ == HandleId{memo.first(key, 0)}) {
      services_.released_handles.push_back(*std::exchange(root_, std::nullopt));
    }
    if (attempt > 0 || outcome.effect_unknown()) return fail(ESTALE);
  }
}

Result<const calls::Outcome*> Mount::ask_file(Memo& memo, HandleId handle,
                                              const calls::Operation& operation) {
  const calls::Outcome* outcome = TRY(ask_handle(memo, handle, operation)).outcome;
  if (outcome->error() != 0) return fail(error_in(*outcome));
  return outcome;
}

Result<> Mount::sync(Memo& memo, std::optional<HandleId> handle, Extent extent) {
  if (services_.has(quirk::no_sync_calls) || (!handle && !root_)) return {};
  const auto operation = make_operation(PERDURE_OP_SYNC, {extent == Extent::server ? 1 : 0});
  const auto synced = handle ? ask_file(memo, *handle, operation) : ask_folder(memo, operation);
  // A stored log may hold that answer, from a server of release 0.1.0.
  if (synced || synced.error().code == EOPNOTSUPP) return {};
  return std::unexpected(synced.error());
}

Mount::Route Mount::route_to(Place& place, bool may_use_anchor) const {
  const auto* anchor = dynamic_cast<MountedFile*>(place.anchor.get());
  if (anchor != nullptr && &anchor->mount() == this) {
    const std::string rest = path_after(place, place.anchor_size);
    // A file's handle cannot open it with more rights than it has itself.
    if (may_use_anchor && anchor->is_folder()) return {&place, anchor->handle(), rest};
    if (!services_.has(quirk::paths_by_name)) {
      return {&place, std::nullopt, anchor->own_path() + (rest.empty() ? "" : "/") + rest};
    }
  }
  return route_by_name(place);
}

Mount::Route Mount::route_by_name(Place& place) const {
  return {&place, std::nullopt, path_after(place, spec().path() == "/" ? 0 : spec().path().size())};
}

Result<> Mount::check_anchor_has_its_name(const Place& place) {
  Place own = place;
  own.path.resize(place.anchor_size);
  const calls::Outcome* found = TRY(ask_folder(
      place.caller.memo, make_operation(PERDURE_OP_STAT, {0}, {route_by_name(own).path})));
  const bool is_it = dynamic_cast<MountedFile&>(*place.anchor).is(TRY(status_from(*found)));
  return is_it ? Result<>() : fail(ENOENT);
}

Result<const calls::Outcome*> Mount::ask_folder(Memo& memo, const calls::Operation& operation) {
  const calls::Outcome* outcome = TRY(ask_root(memo, operation)).outcome;
  if (outcome->error() != 0) return fail(error_in(*outcome));
  return outcome;
}

Result<FileRef> Mount::create(Memo& memo, std::string_view path) {
  constexpr int flags = O_WRONLY | O_CREAT | O_EXCL;
  const Reply reply =
      TRY(ask_root(memo, make_operation(PERDURE_OP_OPEN, {flags, S_IRUSR | S_IWUSR}, {path})));
  if (reply.outcome->error() != 0) return fail(error_in(*reply.outcome));
  return file_from(memo, reply, true, flags, fmt::format("{}/{}", spec().path(), path));
}

Result<FileRef> Mount::file_from(Memo& memo, const Reply& reply, bool is_new, int flags,
                                 std::string path) {
  const Status status = TRY(status_from(*reply.outcome));
  if (!reply.outcome->has_opened()) return fail(EIO);
  guards_.on_opened(status, flags, is_new);
  return make_file({services_, flags, std::move(path), status}, memo.take_handle(reply.key),
                   reply.outcome->opened().object());
}

std::shared_ptr<MountedFile> Mount::make_file(Opening opening, HandleId handle,
                                              std::uint64_t object) {
  if (services_.write_behind != nullptr) {
    return std::make_shared<WriteBehindFile>(std::move(opening), *this, handle, object);
  }
  if ((opening.flags & O_ACCMODE) == O_RDWR && opening.path.ends_with("-shm")) {
    return std::make_shared<WalIndexFile>(std::move(opening), *this, handle, object);
  }
  if (services_.has(quirk::held_sqlite_records) && (opening.flags & O_ACCMODE) == O_RDWR &&
      SqliteLogFile::is_its_name(opening.path)) {
    return std::make_shared<SqliteLogFile>(std::move(opening), *this, handle, object);
  }
  return std::make_shared<MountedFile>(std::move(opening), *this, handle, object);
}

Result<std::string> Mount::locate(Memo& memo, const MountedFile& file) {
  const calls::Outcome& outcome =
      *TRY(ask_folder(memo, make_operation(PERDURE_OP_LOCATE, {}, {file.own_path()})));
  if (outcome.strings().empty()) return fail(EIO);
  const std::string& rest = outcome.strings(0);
  return spec().path() + (rest.empty() || spec().path() == "/" ? "" : "/") + rest;
}

Result<FileRef> Mount::try_parent(Memo& memo, const MountedFile& folder, const Path& path) {
  const Key key("parent", folder.handle().value());
  if (!memo.held(key)) {
    constexpr int flags = O_PATH | O_DIRECTORY;
    const std::string above = path.parent_path().lexically_relative(spec().path());
    const Reply reply = TRY(ask_root(memo, make_operation(PERDURE_OP_OPEN, {flags, 0}, {above})));
    if (reply.outcome->error() != 0) return fail(error_in(*reply.outcome));
    memo.hold(key, TRY(file_from(memo, reply, false, flags, path.parent_path())));
    // The system call may yet ask for the same, and needs a handle of its own.
    memo.forget_calls();
  }
  auto parent = std::dynamic_pointer_cast<MountedFile>(memo.held(key));
  const Reply entry = TRY(ask_handle(
      memo, parent->handle(), make_operation(PERDURE_OP_STAT, {0}, {path.filename().native()})));
  if (entry.outcome->error() == 0 && folder.is(TRY(status_from(*entry.outcome)))) return parent;
  if (entry.outcome->error() != 0 && entry.outcome->error() != ENOENT)
    return fail(error_in(*entry.outcome));
  memo.drop(key);
  return fail(ENOENT);
}

Result<FileRef> Mount::open_parent(Memo& memo, const MountedFile& folder) {
  constexpr std::uint64_t tries_max = 100;
  if (services_.has(quirk::parents_by_name)) return nullptr;
  const Key failed("parents missed");
  for (std::uint64_t tries = memo.first(failed, 0); tries < tries_max;) {
    const Result<std::string> path = locate(memo, folder);
    if (!path && !must_run_again(path.error())) return nullptr;
    // The mount's own folder is open already.
    if (Path(TRY(path)).parent_path().native().size() <= spec().path().size()) return nullptr;
    Result<FileRef> parent = try_parent(memo, folder, *path);
    if (parent || parent.error().code != ENOENT) return parent;
    memo.forget_calls();
    memo.set_note(failed, std::to_string(++tries));
  }
  return fail(ENOENT);
}

Result<Mount::Reply> Mount::ask(std::initializer_list<Route> routes,
                                const calls::Operation& operation) {
  const Route& first = *routes.begin();
  Memo& memo = first.place->caller.memo;
  TRY(guards_.wait_for_preceding(memo));
  TRY(locks_.wait_for_releases(memo));
  const Reply reply =
      TRY(first.start ? ask_handle(memo, *first.start, operation) : ask_root(memo, operation));
  const calls::Outcome& outcome = *reply.outcome;
  if (outcome.error() == 0) return reply;
  const auto names_an_object = [](const Route& route) { return route.path.starts_with('/'); };
  if (knows_only_names(outcome) && std::ranges::any_of(routes, names_an_object)) {
    calls::Operation by_name = operation;
    for (int index = 0; const Route& route : routes) {
      if (names_an_object(route)) TRY(check_anchor_has_its_name(*route.place));
      by_name.set_strings(index++, route_by_name(*route.place).path);
    }
    return ask({route_by_name(*first.place), route_by_name(*std::rbegin(routes)->place)}, by_name);
  }
  if (outcome.error() != ELOOP || outcome.numbers_size() < 2 || outcome.strings().empty()) {
    return fail(error_in(outcome));
  }

  const Route& route = outcome.numbers(1) == 0 ? first : *std::rbegin(routes);
  const auto size = static_cast<std::size_t>(outcome.numbers(0));
  const bool at_end = size == route.path.size();
  if (size == 0 || size > route.path.size() || (!at_end && route.path[size] != '/')) {
    return fail(EIO);
  }
  if (at_end && !route.place->follow) return fail(ELOOP);
  return route.place->through_link(route.place->path.size() - (route.path.size() - size),
                                   outcome.strings(0));
}

Result<> Mount::ask_about_two(Place& from, Place& to, calls::Operation operation) {
  const bool same_anchor = from.anchor == to.anchor;
  const Route source = route_to(from, same_anchor);
  const Route target = route_to(to, same_anchor);
  operation.add_strings()->assign(source.path);
  operation.add_strings()->assign(target.path);
  TRY(ask({source, target}, operation));
  return {};
}

Result<Status> Mount::status_from(const calls::Outcome& outcome) const {
  Status status = TRY(parse_status(outcome));
  status.device = device_;
  status.block_size = block_bytes;
  if (tells_rights(outcome) && outcome.numbers(owner_index) >= 0) {
    // The program does not own it, even if the server's host gives its owner the same number.
    const auto owner = static_cast<std::uint32_t>(outcome.numbers(owner_index));
    status.uid = owner == services_.spec.uid() ? 0 : owner;
    status.gid = outcome.numbers(group_index);
  }
  return status;
}

Result<Mount::Reply> Mount::ask_status(Place& place) {
  const Route route = route_to(place);
  return ask({route}, make_operation(PERDURE_OP_STAT, {place.follow ? 1 : 0}, {route.path}));
}

Result<Status> Mount::stat(Place& place) { return status_from(*TRY(ask_status(place)).outcome); }

Result<> Mount::access(Place& place, int mode) {
  const calls::Outcome& status = *TRY(ask_status(place)).outcome;
  if (spec().is_read_only() && (mode & W_OK) != 0) return fail(EROFS);
  if (!tells_rights(status)) return check_owner_access(TRY(status_from(status)), mode);
  for (int index = refusals_index; const int how : {R_OK, W_OK, X_OK}) {
    const auto refusal = static_cast<int>(status.numbers(index++));
    if ((mode & how) != 0 && refusal != 0) return fail(refusal);
  }
  return {};
}

bool Mount::is_on_trial(Memo& memo) {
  if (services_.has(quirk::unchecked_mount_folder)) return false;
  const Key key("on trial");
  return memo.first(key,
                    memo.note(key) == nullptr && services_.outside.control.read_is_on_trial()) != 0;
}

Result<> Mount::refuse_on_trial(Place& place, int error) {
  if (!is_on_trial(place.caller.memo)) return {};
  const Result<Status> found = stat(place);
  if (!found && found.error().code != ENOENT) return std::unexpected(found.error());
  return error == (found ? EEXIST : ENOENT) ? fail(error) : check_folder_on_trial(place);
}

Result<> Mount::check_folder_on_trial(Place& place) {
  if (services_.has(quirk::few_looks_on_trial) || !is_on_trial(place.caller.memo)) return {};
  const Result<Status> found = stat(place);
  if (!found && found.error().code != ENOENT) return std::unexpected(found.error());
  Place folder = place;
  folder.path = Path(place.path).parent_path();
  folder.follow = true;
  if (found || folder.path.size() < std::max(place.anchor_size, spec().path().size())) return {};
  return tells_rights(*TRY(ask_status(folder)).outcome) ? access(folder, W_OK) : Result<>{};
}

Result<Mount::Reply> Mount::ask_to_open(Place& place, int flags, std::uint32_t mode) {
  const Route route = route_to(place);
  const auto ask_with = [&](int some) {
    return ask({route},
               make_operation(PERDURE_OP_OPEN, {some & flags_for_server, mode}, {route.path}));
  };
  if ((flags & O_CREAT) != 0 && (flags & O_EXCL) != 0) {
    TRY(refuse_on_trial(place, EEXIST));
  } else if ((flags & (O_CREAT | O_TRUNC)) == O_CREAT && is_on_trial(place.caller.memo)) {
    Result<Reply> existing = ask_with(flags & ~O_CREAT);
    if (existing && S_ISDIR(TRY(status_from(*existing->outcome)).mode)) return fail(EISDIR);
    if (existing || existing.error().code != ENOENT) return existing;
  }
  if ((flags & O_CREAT) != 0) TRY(check_folder_on_trial(place));
  return ask_with(flags);
}

Result<FileRef> Mount::open(Place& place, int flags, std::uint32_t mode) {
  if (spec().is_read_only() && writes(flags)) return refuse_to_write(place, flags);
  if (spec().is_read_only() && (flags & O_CREAT) != 0) {
    const Result<Status> existing = stat(place);
    if (!existing && existing.error().code == ENOENT) return fail(EROFS);
    TRY(check_existing(TRY(existing), flags));
    flags &= ~O_CREAT;
  }
  if ((flags & O_TMPFILE) == O_TMPFILE) {
    TRY(stat(place));
    return fail(EOPNOTSUPP);
  }
  // A server would leave these bits out of a new file.
  if ((mode & (S_ISUID | S_ISGID)) != 0 && !services_.has(quirk::lax_permissions)) {
    const Result<Status> existing = stat(place);
    if (!existing && existing.error().code == ENOENT) return fail(EPERM);
    TRY(existing);
  }
  const bool is_new = TRY(guards_.before_opening(place, flags));
  const Reply reply = TRY(ask_to_open(place, flags, mode));
  return file_from(place.caller.memo, reply, is_new, flags, place.path);
}

Result<Space> Mount::space(Memo& memo) {
  const calls::Outcome& outcome = *TRY(ask_folder(memo, make_operation(PERDURE_OP_SPACE)));
  if (outcome.numbers_size() < 2) return fail(EIO);
  return Space{NFS_SUPER_MAGIC, static_cast<std::uint64_t>(outcome.numbers(0)),
               static_cast<std::uint64_t>(outcome.numbers(1)), spec().is_read_only()};
}

Result<std::string> Mount::read_link(Place& place) {
  const Route route = route_to(place);
  const Reply reply = TRY(ask({route}, make_operation(PERDURE_OP_READ_LINK, {}, {route.path})));
  if (reply.outcome->strings().empty()) return fail(EIO);
  return reply.outcome->strings(0);
}

std::vector<calls::Operation> Mount::operations_for(const Change& change, std::string_view path,
                                                    bool follow) {
  std::vector<calls::Operation> operations;
  if (change.size) {
    const auto size = static_cast<std::int64_t>(*change.size);
    operations.push_back(make_operation(PERDURE_OP_TRUNCATE, {size}, {path}));
  }
  if (change.mode)
    operations.push_back(make_operation(PERDURE_OP_SET_MODE, {*change.mode}, {path}));
  if (change.accessed || change.modified) {
    const auto time = [](std::optional<Duration> time) { return time ? time->count() : INT64_MIN; };
    operations.push_back(
        make_operation(PERDURE_OP_SET_TIMES,
                       {follow ? 1 : 0, time(change.accessed), time(change.modified)}, {path}));
    if (change.is_touch) operations.back().add_numbers(1);
  }
  return operations;
}

Result<> Mount::change(Place& place, const Change& change) {
  if (spec().is_read_only()) return FileSystem::change(place, change);
  if (change.size) TRY(guards_.allow_destroying(place, *change.size));
  const Route route = route_to(place);
  for (const calls::Operation& operation : operations_for(change, route.path, place.follow)) {
    TRY(ask({route}, operation));
  }
  return {};
}

Result<> Mount::make_folder(Place& place, std::uint32_t mode) {
  if (spec().is_read_only()) return FileSystem::make_folder(place, mode);
  TRY(refuse_on_trial(place, EEXIST));
  const Route route = route_to(place);
  TRY(ask({route}, make_operation(PERDURE_OP_MAKE_FOLDER, {mode}, {route.path})));
  return {};
}

Result<> Mount::make_symlink(Place& place, std::string_view target) {
  if (spec().is_read_only()) return FileSystem::make_symlink(place, target);
  TRY(refuse_on_trial(place, EEXIST));
  const Route route = route_to(place);
  TRY(ask({route}, make_operation(PERDURE_OP_SYMLINK, {}, {route.path, target})));
  return {};
}

Result<> Mount::remove(Place& place, bool folder) {
  if (spec().is_read_only()) return FileSystem::remove(place, folder);
  TRY(refuse_on_trial(place, ENOENT));
  const std::optional<Status> victim = folder ? std::nullopt : TRY(guards_.allow_destroying(place));
  const Route route = route_to(place);
  TRY(ask({route}, make_operation(PERDURE_OP_REMOVE, {folder ? 1 : 0}, {route.path})));
  guards_.on_removed(victim);
  return {};
}

Result<> Mount::rename(Place& from, Place& to, unsigned flags) {
  if (spec().is_read_only()) return FileSystem::rename(from, to, flags);
  if (!services_.has(quirk::few_looks_on_trial)) TRY(refuse_on_trial(from, ENOENT));
  TRY(check_folder_on_trial(to));
  TRY(guards_.check_not_spoiled(from));
  const std::optional<Status> victim = TRY(guards_.allow_destroying(to));
  TRY(ask_about_two(from, to, make_operation(PERDURE_OP_RENAME, {flags})));
  if ((flags & RENAME_EXCHANGE) == 0) guards_.on_removed(victim);
  return {};
}

Result<> Mount::link(Place& from, Place& to) {
  if (spec().is_read_only()) return FileSystem::link(from, to);
  if (!services_.has(quirk::few_looks_on_trial)) {
    TRY(refuse_on_trial(from, ENOENT));
    TRY(refuse_on_trial(to, EEXIST));
  }
  TRY(guards_.check_not_spoiled(from));
  return ask_about_two(from, to, make_operation(PERDURE_OP_LINK));
}

SavedVfs::Mount Mount::save() const {
  SavedVfs::Mount saved;
  saved.set_root(root_.value_or(HandleId{}).value());
  saved.set_volume(volume_);
  saved.set_generation(generation_);
  saved.set_object(object_);
  saved.set_attaching(attaching_.value_or(CallId{}).value());
  return saved;
}

void Mount::restore(const SavedVfs::Mount& saved) {
  if (saved.root() != 0) root_ = HandleId{saved.root()};
  volume_ = saved.volume();
  generation_ = saved.generation();
  object_ = saved.object();
  if (saved.attaching() != 0) attaching_ = CallId{saved.attaching()};
}

}  // namespace perdure::files
