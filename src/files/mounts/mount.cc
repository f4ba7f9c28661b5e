#include "files/mounts/mount.h"

#include <linux/magic.h>

#include <algorithm>

#include "files/mounts/mounted_file.h"
#include "files/tree/status.h"
#include "perdure/ops.h"

namespace perdure::files {
namespace {

constexpr int flags_for_server = O_ACCMODE | O_CREAT | O_EXCL | O_TRUNC | O_DIRECTORY | O_NOFOLLOW;
/// Programs size their buffers by this, and each read is a round trip.
constexpr std::uint32_t block_bytes = 128 << 10;

/// Mounts of one server share a device, so that programs can tell when two paths are one file.
std::uint64_t device_of(const outside::Spec& spec, int index) {
  const auto first =
      std::ranges::find(spec.mounts(), spec.mounts(index).server(), &outside::Mount::server);
  return first_server_device + (static_cast<std::uint64_t>(first - spec.mounts().begin()) << 20);
}

}  // namespace

Mount::Mount(Services& services, WriteBehind& writes, ServerLocks& locks, int index)
    : services_(services),
      writes_(writes),
      locks_(locks),
      index_(index),
      device_(device_of(services.spec, index)) {}

Result<HandleId> Mount::attached_root() {
  if (root_) return *root_;
  outside::Outside& outside = services_.outside;
  if (!attaching_) attaching_ = TRY(outside.attach(spec().server(), spec().folder()));
  const outside::Answer* answer = outside.answer(*attaching_);
  if (answer == nullptr) return blocked();

  root_ = answer->opened;
  const int error = answer->outcome.error();
  outside.forget(*std::exchange(attaching_, std::nullopt));
  if (!root_) return fail(error != 0 ? error : EIO);
  return *root_;
}

Result<Mount::Reply> Mount::ask_handle(Memo& memo, HandleId handle, calls::Operation operation) {
  const Key key("ask handle", handle.value(), operation.SerializeAsString());
  const outside::Answer* answer =
      TRY(memo.ask(key, [&] { return locks_.call(handle, std::move(operation)); }));
  return Reply{key, &answer->outcome};
}

/// A stale root is attached again, and the call is made once more if it surely had no effect. The
/// key names no handle, so that a call is found again after another thread has replaced the root.
Result<Mount::Reply> Mount::ask_root(Memo& memo, const calls::Operation& operation) {
  const std::string text = operation.SerializeAsString();
  for (int attempt = 0;; ++attempt) {
    const Key key("ask root", index_, attempt, text);
    const auto start = [&]() -> Result<CallId> {
      const HandleId root = TRY(attached_root());
      const CallId call = TRY(locks_.call(root, operation));
      std::ignore = memo.first(key, root.value());
      return call;
    };
    const calls::Outcome& outcome = TRY(memo.ask(key, start))->outcome;
    if (outcome.error() != ESTALE) return Reply{key, &outcome};

    if (root_ == HandleId{memo.first(key, 0)}) {
      services_.released_handles.push_back(*std::exchange(root_, std::nullopt));
    }
    if (attempt > 0 || outcome.effect_unknown()) return fail(ESTALE);
  }
}

Result<const calls::Outcome*> Mount::ask_file(Memo& memo, HandleId handle,
                                              calls::Operation operation) {
  const calls::Outcome* outcome = TRY(ask_handle(memo, handle, std::move(operation))).outcome;
  if (outcome->error() != 0) return fail(error_in(*outcome));
  return outcome;
}

Mount::Route Mount::route_to(Place& place, bool may_use_anchor) const {
  const auto* folder = dynamic_cast<MountedFile*>(place.anchor.get());
  const bool anchored = may_use_anchor && folder != nullptr && &folder->mount() == this;
  const std::size_t mount_size = spec().path() == "/" ? 0 : spec().path().size();
  const std::size_t skipped = (anchored ? place.anchor_size : mount_size) + 1;
  return {&place, anchored ? std::optional(folder->handle()) : std::nullopt,
          std::string_view(place.path).substr(std::min(skipped, place.path.size()))};
}

Result<Mount::Reply> Mount::ask(std::initializer_list<Route> routes,
                                const calls::Operation& operation) {
  const Route& first = *routes.begin();
  Memo& memo = first.place->caller.memo;
  TRY(writes_.wait_for_all(memo));
  TRY(locks_.wait_for_releases(memo));
  const Reply reply =
      TRY(first.start ? ask_handle(memo, *first.start, operation) : ask_root(memo, operation));
  const calls::Outcome& outcome = *reply.outcome;
  if (outcome.error() == 0) return reply;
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
  return route.place->through_link(route.place->path.size() - route.path.size() + size,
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
  return status;
}

Result<Status> Mount::stat(Place& place) {
  const Route route = route_to(place);
  const auto stat = make_operation(PERDURE_OP_STAT, {place.follow ? 1 : 0}, {route.path});
  return status_from(*TRY(ask({route}, stat)).outcome);
}

Result<FileRef> Mount::open(Place& place, int flags, std::uint32_t mode) {
  if ((flags & O_TMPFILE) == O_TMPFILE) {
    TRY(stat(place));
    return fail(EOPNOTSUPP);
  }
  const Route route = route_to(place);
  const Reply reply = TRY(ask(
      {route}, make_operation(PERDURE_OP_OPEN, {flags & flags_for_server, mode}, {route.path})));
  const Status status = TRY(status_from(*reply.outcome));
  if (!reply.outcome->has_opened()) return fail(EIO);
  return std::make_shared<MountedFile>(Opening{services_, flags, place.path, status}, *this,
                                       place.caller.memo.take_handle(reply.key),
                                       reply.outcome->opened().object());
}

Result<Space> Mount::space(Memo& memo) {
  const calls::Outcome& outcome = *TRY(ask_root(memo, make_operation(PERDURE_OP_SPACE))).outcome;
  if (outcome.error() != 0) return fail(error_in(outcome));
  if (outcome.numbers_size() < 2) return fail(EIO);
  return Space{NFS_SUPER_MAGIC, static_cast<std::uint64_t>(outcome.numbers(0)),
               static_cast<std::uint64_t>(outcome.numbers(1))};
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
  }
  return operations;
}

Result<> Mount::change(Place& place, const Change& change) {
  const Route route = route_to(place);
  for (const calls::Operation& operation : operations_for(change, route.path, place.follow)) {
    TRY(ask({route}, operation));
  }
  return {};
}

Result<> Mount::make_folder(Place& place, std::uint32_t mode) {
  const Route route = route_to(place);
  TRY(ask({route}, make_operation(PERDURE_OP_MAKE_FOLDER, {mode}, {route.path})));
  return {};
}

Result<> Mount::make_symlink(Place& place, std::string_view target) {
  const Route route = route_to(place);
  TRY(ask({route}, make_operation(PERDURE_OP_SYMLINK, {}, {route.path, target})));
  return {};
}

Result<> Mount::remove(Place& place, bool folder) {
  const Route route = route_to(place);
  TRY(ask({route}, make_operation(PERDURE_OP_REMOVE, {folder ? 1 : 0}, {route.path})));
  return {};
}

Result<> Mount::rename(Place& from, Place& to, unsigned flags) {
  return ask_about_two(from, to, make_operation(PERDURE_OP_RENAME, {flags}));
}

Result<> Mount::link(Place& from, Place& to) {
  return ask_about_two(from, to, make_operation(PERDURE_OP_LINK));
}

SavedVfs::Mount Mount::save() const {
  SavedVfs::Mount saved;
  saved.set_root(root_.value_or(HandleId{}).value());
  saved.set_attaching(attaching_.value_or(CallId{}).value());
  return saved;
}

void Mount::restore(const SavedVfs::Mount& saved) {
  if (saved.root() != 0) root_ = HandleId{saved.root()};
  if (saved.attaching() != 0) attaching_ = CallId{saved.attaching()};
}

}  // namespace perdure::files
