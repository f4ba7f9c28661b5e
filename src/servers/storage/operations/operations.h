#pragma once

#include <fcntl.h>

#include <climits>
#include <map>

#include "servers/storage/operations/name_rules.h"
#include "servers/storage/operations/promises.h"
#include "servers/storage/operations/request.h"

namespace perdure::servers::storage {

/// The operations on files and names, as include/perdure/ops.h defines them: what each refuses, and
/// in which order.
template <typename Node>
class Operations {
 public:
  [[nodiscard]] static bool offers(const kit::Call& call) { return all.contains(call.code()); }
  /// Even a stale handle can be closed, and give up its locks.
  [[nodiscard]] static bool needs_its_file(const kit::Call& call) {
    return offers(call) || (call.code() == PERDURE_OP_LOCK && call.number(2) != F_UNLCK);
  }

  static Result<Outcome> perform(Request<Node>& request) {
    Operations operations(request);
    Result<Outcome> outcome = (operations.*all.at(request.call.code()))();
    if (operations.detour_) return std::move(*operations.detour_);
    return outcome;
  }

  /// The folder that an attach names. `walk` starts at the root.
  template <typename Walk>
  static Result<Node> find_attached(std::string_view folder, const Walk& walk) {
    while (folder.starts_with('/')) folder.remove_prefix(1);
    const Place place = TRY(walk(folder));
    if (place.stopped_short) return fail(ELOOP);
    if (!place.entry) return fail(ENOENT, "the storage server has no folder /{}", folder);
    if (!place.entry->is_folder()) return fail(ENOTDIR, "/{} is no folder", folder);
    return *place.entry;
  }

 private:
  using Place = PlaceOf<Node>;
  /// What to do with a link that is the last name of a path.
  enum class LastLink : std::uint8_t { keep, follow };

  static constexpr std::int64_t read_bytes_max = 1 << 20;

  explicit Operations(Request<Node>& request) : request_(request), call_(request.call) {}

  static LastLink last_link(bool follow) { return follow ? LastLink::follow : LastLink::keep; }
  /// Without the set-ID bits, which would lend the server's own rights to the caller's program.
  static mode_t safe_mode(std::int64_t mode) { return mode & (ACCESSPERMS | S_ISVTX); }
  static Result<Outcome> done(Result<> change) {
    TRY(std::move(change));
    return kit::success();
  }

  /// Walks the call's string number `which`.
  Result<Place> place_of(int which, LastLink last) {
    std::string_view path = call_.string(which);
    Place found = TRY(request_.walk(path));
    const bool at_link = found.length > 0 && found.entry && found.entry->is_link();
    if (!at_link || (last == LastLink::keep && !found.stopped_short)) return found;
    TRY(may_trust(found));
    const std::string target = TRY(found.entry->link_target());
    const std::size_t length = call_.string(which).size() - path.size() + found.length;
    detour_ = kit::success({static_cast<std::int64_t>(length), which}, {target});
    detour_->set_error(ELOOP);
    return fail(ELOOP);
  }

  /// The same for a path that must name something.
  Result<Place> existing(int which, LastLink last) {
    Place found =
        TRY(place_of(which, call_.string(which).ends_with('/') ? LastLink::follow : last));
    if (!found.entry) return fail(ENOENT);
    if (found.wants_folder && !found.entry->is_folder()) return fail(ENOTDIR);
    return found;
  }

  Result<Node> target(LastLink last) { return *TRY(existing(0, last)).entry; }

  Result<> may_open(const Place& place, int flags) {
    const Node& node = *place.entry;
    if (((flags & O_DIRECTORY) != 0 || place.wants_folder) && !node.is_folder()) {
      return fail(ENOTDIR);
    }
    if ((flags & O_PATH) != 0) return {};
    if (node.is_link()) return fail(ELOOP);
    if (!node.is_file() && !node.is_folder()) {
      return fail(ENXIO, "a storage server opens only files and folders");
    }

    const std::uint32_t rights = rights_of(flags) | ((flags & O_TRUNC) != 0 ? right_to_write : 0U);
    const bool writes = (rights & right_to_write) != 0;
    if (node.is_folder() && (writes || (flags & O_CREAT) != 0)) return fail(EISDIR);
    if (request_.own.is_file() && (rights & ~call_.object.rights) != 0) return fail(EACCES);
    return may_access(node, ((rights & right_to_read) != 0 ? R_OK : 0) | (writes ? W_OK : 0));
  }

  Result<Outcome> open() {
    int flags = static_cast<int>(call_.number(0));
    if ((flags & O_PATH) != 0) flags &= O_PATH | O_DIRECTORY | O_NOFOLLOW;
    if ((flags & O_TMPFILE) == O_TMPFILE) return fail(EOPNOTSUPP);
    const bool creates = (flags & O_CREAT) != 0;
    const bool must_create = creates && (flags & O_EXCL) != 0;
    if (creates && (flags & O_DIRECTORY) != 0) return fail(EINVAL);

    const bool follows = (flags & O_NOFOLLOW) == 0 || call_.string(0).ends_with('/');
    const Place place = TRY(place_of(0, last_link(follows && !must_create)));
    if (!place.entry) {
      if (!creates) return fail(ENOENT);
      if (place.wants_folder) return fail(EISDIR);
      TRY(may_add(place));
      return request_.create(place, flags, safe_mode(call_.number(1)));
    }
    if (must_create) return fail(EEXIST);
    TRY(may_open(place, flags));
    if (creates) TRY(may_trust(place));
    return request_.open(*place.entry, flags);
  }

  Result<Outcome> stat() { return request_.stat(TRY(target(last_link(call_.number(0) != 0)))); }

  Result<Outcome> read() {
    if (!request_.has(right_to_read)) return fail(EBADF);
    if (request_.own.is_folder()) return fail(EISDIR);
    if (call_.number(0) < 0 || call_.number(1) < 0) return fail(EINVAL);
    return request_.read(call_.number(0), std::min(call_.number(1), read_bytes_max));
  }

  Result<Outcome> snapshot() {
    if (!request_.has(right_to_read)) return fail(EBADF);
    if (request_.own.is_folder()) return fail(EISDIR);
    return request_.snapshot();
  }

  Result<Outcome> guard() {
    if (!request_.has(right_to_read)) return fail(EBADF);
    if (request_.own.is_folder()) return fail(EISDIR);
    return request_.guard(call_.number(0));
  }

  /// Or an append.
  Result<Outcome> write() {
    if (!request_.has(right_to_write)) return fail(EBADF);
    const bool appends = call_.code() == PERDURE_OP_APPEND;
    const std::string_view bytes = call_.string(0);
    const std::int64_t size = TRY(request_.size_before_write());
    const std::int64_t start = appends ? size : call_.number(0);
    if (start < 0 || start > INT64_MAX - std::ssize(bytes)) return fail(EINVAL);
    if (bytes.empty()) return kit::success({size});

    const std::int64_t end = start + std::ssize(bytes);
    TRY(may_have_size(request_.own, end));
    TRY(request_.write(start, bytes));
    Outcome outcome = kit::success({appends ? start : std::max(size, end)});
    if (!appends && call_.number(1) != 0 && end < INT64_MAX - promised_bytes &&
        may_have_size(request_.own, end + promised_bytes) && may_promise(request_.disk())) {
      outcome.add_numbers(promised_bytes);
    }
    return outcome;
  }

  Result<Outcome> truncate() {
    const Node file = TRY(target(LastLink::follow));
    if (call_.string(0).empty()) {
      if (!request_.has(right_to_write)) return fail(EINVAL);
    } else {
      if (!file.is_file()) return fail(file.is_folder() ? EISDIR : EINVAL);
      TRY(may_access(file, W_OK));
    }
    if (call_.number(0) < 0) return fail(EINVAL);
    TRY(may_have_size(file, call_.number(0)));
    return done(request_.truncate(file, call_.number(0)));
  }

  Result<Outcome> allocate() {
    if (!request_.has(right_to_write)) return fail(EBADF);
    const std::int64_t offset = call_.number(0);
    const std::int64_t size = call_.number(1);
    if (offset < 0 || size <= 0) return fail(EINVAL);
    if (offset > INT64_MAX - size) return fail(EFBIG);
    TRY(may_have_size(request_.own, offset + size));
    return done(request_.allocate(offset, size));
  }

  Result<Outcome> punch_hole() {
    if (!request_.has(right_to_write)) return fail(EBADF);
    const std::int64_t offset = call_.number(0);
    const std::int64_t size = call_.number(1);
    if (offset < 0 || size <= 0) return fail(EINVAL);
    const std::int64_t within = std::min(size, TRY(request_.size_before_write()) - offset);
    const std::int64_t done = within > 0 ? TRY(request_.punch_hole(offset, within)) : within;
    return kit::success({done == within ? size : done});
  }

  Result<Outcome> sync() { return done(request_.sync()); }
  Result<Outcome> space() { return request_.space(); }

  Result<Outcome> set_mode() {
    const Node node = TRY(target(LastLink::follow));
    if (node.is_link()) return fail(EOPNOTSUPP);
    return done(request_.set_mode(node, call_.number(0) & ALLPERMS));
  }

  Result<Outcome> set_times() {
    const Node node = TRY(target(last_link(call_.number(0) != 0)));
    return done(request_.set_times(node, {call_.number(1), call_.number(2), call_.number(3) != 0}));
  }

  Result<Outcome> list() {
    if (!request_.own.is_folder()) return fail(ENOTDIR);
    if (!request_.has(right_to_read)) return fail(EBADF);
    return request_.list();
  }

  Result<Outcome> locate() {
    const Place found = TRY(existing(0, LastLink::keep));
    const std::string folder = TRY(request_.path_of(request_.own));
    const std::string path = TRY(request_.path_of(found));
    if (!is_within(path, folder)) return fail(EXDEV);
    const std::size_t skipped = folder.empty() ? 0 : std::min(path.size(), folder.size() + 1);
    return kit::success({}, {path.substr(skipped)});
  }

  Result<Outcome> make_folder() {
    const Place place = TRY(place_of(0, LastLink::keep));
    TRY(may_add(place));
    return done(request_.make_folder(place, safe_mode(call_.number(0))));
  }

  Result<Outcome> remove() {
    const Place place = TRY(place_of(0, LastLink::keep));
    TRY(may_remove(place, call_.number(0) != 0));
    return done(request_.remove(place));
  }

  Result<Outcome> rename() {
    const Place from = TRY(place_of(0, LastLink::keep));
    const Place to = TRY(place_of(1, LastLink::keep));
    const auto flags = static_cast<unsigned>(call_.number(0));
    const std::string to_path = TRY(request_.path_of(to));
    const std::string from_path = TRY(request_.path_of(from));
    TRY(may_rename(from, from_path, to, to_path, flags));
    if (to.entry && to.entry->is(*from.entry)) return kit::success();
    return done(request_.rename(from, to, flags));
  }

  Result<Outcome> symlink() {
    const std::string_view target = call_.string(1);
    if (target.contains('\0')) return fail(EINVAL);
    if (target.empty()) return fail(ENOENT);
    if (target.size() >= PATH_MAX) return fail(ENAMETOOLONG);
    const Place place = TRY(place_of(0, LastLink::keep));
    TRY(may_add(place));
    if (place.wants_folder) return fail(ENOENT);
    return done(request_.symlink(place, target));
  }

  Result<Outcome> read_link() {
    const Node found = TRY(target(LastLink::keep));
    if (!found.is_link()) return fail(EINVAL);
    const std::string target = TRY(found.link_target());
    return kit::success({}, {target});
  }

  Result<Outcome> link() {
    const Place source = TRY(existing(0, LastLink::keep));
    const Place added = TRY(place_of(1, LastLink::keep));
    TRY(may_link(source, added));
    return done(request_.link(source, added));
  }

  static inline const std::map<std::uint32_t, Result<Outcome> (Operations::*)()> all{
      {PERDURE_OP_OPEN, &Operations::open},
      {PERDURE_OP_STAT, &Operations::stat},
      {PERDURE_OP_READ, &Operations::read},
      {PERDURE_OP_WRITE, &Operations::write},
      {PERDURE_OP_APPEND, &Operations::write},
      {PERDURE_OP_TRUNCATE, &Operations::truncate},
      {PERDURE_OP_LIST, &Operations::list},
      {PERDURE_OP_MAKE_FOLDER, &Operations::make_folder},
      {PERDURE_OP_REMOVE, &Operations::remove},
      {PERDURE_OP_RENAME, &Operations::rename},
      {PERDURE_OP_SYMLINK, &Operations::symlink},
      {PERDURE_OP_READ_LINK, &Operations::read_link},
      {PERDURE_OP_LINK, &Operations::link},
      {PERDURE_OP_SET_MODE, &Operations::set_mode},
      {PERDURE_OP_SET_TIMES, &Operations::set_times},
      {PERDURE_OP_SPACE, &Operations::space},
      {PERDURE_OP_LOCATE, &Operations::locate},
      {PERDURE_OP_ALLOCATE, &Operations::allocate},
      {PERDURE_OP_PUNCH_HOLE, &Operations::punch_hole},
      {PERDURE_OP_SYNC, &Operations::sync},
      {PERDURE_OP_SNAPSHOT, &Operations::snapshot},
      {PERDURE_OP_GUARD, &Operations::guard},
  };

  Request<Node>& request_;
  const kit::Call& call_;
  /// Set along with ELOOP: the answer that tells the caller which link to follow.
  std::optional<Outcome> detour_;
};

}  // namespace perdure::servers::storage
