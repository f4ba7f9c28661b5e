#include "servers/storage/owned/request.h"

#include <fcntl.h>
#include <sys/statvfs.h>

#include <cstdio>

#include "servers/storage/files/set_ids.h"

namespace perdure::servers::storage::owned {

Result<Place> OwnedRequest::walk(std::string_view& path) {
  Result<Node> start = own;
  if (const std::optional<ObjectId> id = TRY(take_start(path, own.is_folder()))) {
    start = volume_.find(*id);
    if (!start || !volume_.is_held_by(call.holder.process, *id)) return is_not_held(*id);
  }
  return volume_.walk(*start, path, [&](ObjectId folder, std::string_view name) {
    locks_.note_observation(call, folder, name);
  });
}

Result<Node> OwnedRequest::make(const Place& place, mode_t mode) {
  TRY(volume_.path_of(place));
  const Node node = volume_.make(mode, now_ns_);
  add_name(place, node);
  return volume_.find(node.id);
}

Result<Outcome> OwnedRequest::create(const Place& place, int flags, mode_t mode) {
  return open(TRY(make(place, S_IFREG | mode)), flags & ~O_TRUNC);
}

Result<Outcome> OwnedRequest::open(const Node& node, int flags) {
  if ((flags & O_TRUNC) != 0) TRY(truncate(node, 0));
  Outcome outcome = TRY(stat(TRY(volume_.find(node.id))));
  volume_.hold(call.holder.process, node.id);
  *outcome.mutable_opened() =
      call.context.grant({.id = node.id.value(), .rights = rights_of(flags)});
  return outcome;
}

Result<Outcome> OwnedRequest::stat(const Node& node) {
  locks_.note_observation(call, node.id);
  return describe_status(node.number, TRY(node.status()));
}

Result<Outcome> OwnedRequest::read(std::int64_t offset, std::int64_t count_max) {
  locks_.note_observation(call, own.id);
  volume_.nodes().note_read(own, now_ns_);
  Outcome outcome = kit::success({own.size});
  outcome.add_strings(TRY(volume_.snapshots().read(own, offset, count_max)));
  return outcome;
}

Result<Outcome> OwnedRequest::snapshot() {
  locks_.note_observation(call, own.id);
  volume_.nodes().note_read(own, now_ns_);
  const Node taken = TRY(volume_.snapshots().take(own, now_ns_));
  volume_.hold(call.holder.process, taken.id);
  // A volume that is restored from a backup draws its numbers again.
  Outcome outcome = kit::success({taken.size}, {std::to_string(taken.changed_ns)});
  *outcome.mutable_opened() = call.context.grant({.id = taken.id.value(), .rights = right_to_read});
  return outcome;
}

Result<Outcome> OwnedRequest::guard(std::int64_t end) {
  volume_.hold(call.holder.process, own.id);
  guards_.add(call.holder.process, own.id, end);
  Outcome outcome = kit::success({0});
  *outcome.mutable_opened() =
      call.context.grant({.id = own.id.value(), .rights = right_of_a_guard});
  return outcome;
}

Result<Outcome> OwnedRequest::list() {
  locks_.note_observation(call, own.id);
  volume_.nodes().note_read(own, now_ns_);
  ListingPage page(call);
  const bool has_more = volume_.list(own.id, call.string(0), page);
  return page.outcome(has_more);
}

// What small files have freed is free within the database.
Result<Outcome> OwnedRequest::space() {
  struct statvfs disk{};
  TRY(checked(::statvfs(database_.file().c_str(), &disk)));
  const std::int64_t unused = database_.value<std::int64_t>("PRAGMA freelist_count").value_or(0) *
                              database_.value<std::int64_t>("PRAGMA page_size").value_or(0);
  return kit::success({static_cast<std::int64_t>(disk.f_blocks * disk.f_frsize),
                       static_cast<std::int64_t>(disk.f_bavail * disk.f_frsize) + unused});
}

void OwnedRequest::save(Node node) {
  node.changed_ns = now_ns_;
  volume_.nodes().save(node.id, node);
  locks_.note_change(call, node.id);
}

void OwnedRequest::save_written(Node file, std::int64_t size) {
  file.size = size;
  file.modified_ns = now_ns_;
  file.mode &= ~set_ids_lost_by_write(file.mode);
  save(file);
}

// The blocks that it saves do not count towards the size of a batch.
Result<> OwnedRequest::before_change(std::int64_t offset, std::int64_t count) {
  if (!volume_.snapshots().has_any(own)) return {};
  if (offset < own.size) call.context.end_batch();
  return volume_.snapshots().before_change(own, offset, count);
}

Result<> OwnedRequest::write(std::int64_t offset, std::string_view bytes) {
  TRY(before_change(offset, std::ssize(bytes)));
  TRY(volume_.contents().write(own, offset, bytes));
  save_written(own, std::max(own.size, offset + std::ssize(bytes)));
  return {};
}

Result<> OwnedRequest::truncate(const Node& file, std::int64_t size) {
  Node resized = file;
  if (volume_.snapshots().has_any(file)) call.context.end_batch();
  TRY(volume_.snapshots().resize(resized, size));
  save_written(resized, size);
  return {};
}

Result<> OwnedRequest::allocate(std::int64_t offset, std::int64_t size) {
  TRY(before_change(own.size, 0));
  TRY(volume_.contents().allocate(own, offset, size));
  save_written(own, std::max(own.size, offset + size));
  return {};
}

Result<std::int64_t> OwnedRequest::punch_hole(std::int64_t offset, std::int64_t size) {
  // Each 4 KiB has a checksum to drop, and other calls wait for that.
  size = std::min<std::int64_t>(size, 256 << 20);
  if (volume_.snapshots().has_any(own)) size = std::min(size, Snapshots::saved_bytes_max);
  TRY(before_change(offset, size));
  TRY(volume_.contents().clear(own, offset, size));
  save_written(own, own.size);
  return size;
}

Result<> OwnedRequest::set_mode(const Node& node, mode_t mode) {
  Node changed = node;
  changed.mode = (node.mode & S_IFMT) | mode;
  save(changed);
  return {};
}

Result<> OwnedRequest::set_times(const Node& node, Times times) {
  const auto to_set = [&](std::int64_t ns) { return times.are_now ? now_ns_ : ns; };
  Node changed = node;
  if (times.accessed_ns != INT64_MIN) changed.accessed_ns = to_set(times.accessed_ns);
  if (times.modified_ns != INT64_MIN) changed.modified_ns = to_set(times.modified_ns);
  save(changed);
  return {};
}

void OwnedRequest::add_name(const Place& place, const Node& node) {
  volume_.add_name(place, node, now_ns_);
  locks_.note_change(call, place.folder.id, place.name);
}

void OwnedRequest::remove_name(const Place& place) {
  volume_.remove_name(place, now_ns_);
  locks_.note_change(call, place.folder.id, place.name);
}

Result<> OwnedRequest::make_folder(const Place& place, mode_t mode) {
  TRY(make(place, S_IFDIR | mode | (place.folder.mode & S_ISGID)));
  return {};
}

Result<> OwnedRequest::symlink(const Place& place, std::string_view target) {
  const Node link = TRY(make(place, S_IFLNK | ACCESSPERMS));
  TRY(volume_.contents().write(link, 0, target));
  save_written(link, std::ssize(target));
  return {};
}

Result<> OwnedRequest::link(const Place& existing, const Place& added) {
  TRY(volume_.path_of(added));
  if (existing.entry->links == 0) return fail(ENOENT);
  add_name(added, *existing.entry);
  return {};
}

Result<> OwnedRequest::remove(const Place& place) {
  remove_name(place);
  volume_.erase_if_unused(place.entry->id);
  return {};
}

Result<> OwnedRequest::rename(const Place& from, const Place& to, unsigned flags) {
  remove_name(from);
  if (to.entry) remove_name(to);
  add_name(to, *from.entry);
  if (flags == RENAME_EXCHANGE) add_name(from, *to.entry);
  if (to.entry) volume_.erase_if_unused(to.entry->id);
  return {};
}

}  // namespace perdure::servers::storage::owned
