#include "servers/storage/operations/batching.h"

#include <fcntl.h>

#include <ranges>

namespace perdure::servers::storage {
namespace {

/// By the names alone, whichever folders they are in.
bool passes_changed_name(std::string_view path, const NameChanges& names) {
  // It starts from an object, whose names are not known here.
  if (path.starts_with('/')) return true;
  return std::ranges::any_of(std::views::split(path, '/'), [&](const auto& name) {
    return names.changes_name(std::string_view(name.begin(), name.end()));
  });
}

bool depends_on_changed_names(const kit::Call& call, const NameChanges& names) {
  if (names.moves(ObjectId{call.object.id})) return true;
  switch (call.code()) {
    case PERDURE_OP_OPEN:
    case PERDURE_OP_STAT:
    case PERDURE_OP_READ_LINK:
    case PERDURE_OP_MAKE_FOLDER:
    case PERDURE_OP_SYMLINK:
    case PERDURE_OP_REMOVE:
    case PERDURE_OP_RENAME:
      return names.changes_any_path() || passes_changed_name(call.string(0), names) ||
             passes_changed_name(call.string(1), names);
    case PERDURE_OP_ATTACH:
    case PERDURE_OP_LIST:
    case PERDURE_OP_LOCATE:
    case PERDURE_OP_LINK:
    case PERDURE_OP_TRUNCATE:
    case PERDURE_OP_SET_MODE:
    case PERDURE_OP_SET_TIMES:
      return true;
    default:
      return false;
  }
}

bool may_change_names(const kit::Call& call) {
  switch (call.code()) {
    case PERDURE_OP_OPEN:
      return (call.number(0) & O_CREAT) != 0;
    case PERDURE_OP_MAKE_FOLDER:
    case PERDURE_OP_SYMLINK:
    case PERDURE_OP_REMOVE:
    case PERDURE_OP_RENAME:
    case PERDURE_OP_LINK:
      return true;
    default:
      return false;
  }
}

/// How many of its strings are paths.
int paths_in(const kit::Call& call) {
  switch (call.code()) {
    case PERDURE_OP_RENAME:
    case PERDURE_OP_LINK:
      return 2;
    case PERDURE_OP_OPEN:
    case PERDURE_OP_STAT:
    case PERDURE_OP_TRUNCATE:
    case PERDURE_OP_REMOVE:
    case PERDURE_OP_SET_MODE:
    case PERDURE_OP_SET_TIMES:
      return 1;
    default:
      return 0;
  }
}

}  // namespace

bool has_one_path(const Inode& inode) {
  return !inode.is_folder() && inode.status().value_or(Status{}).stx_nlink == 1;
}

Result<Place> Batching::place_of(const kit::Call& call, int which) const {
  std::string_view path = call.string(which);
  const Inode own = TRY(parts_.objects.open(ObjectId{call.object.id}));
  const Inode start = TRY(take_start(call, parts_.objects, own, path));
  return parts_.tree.walk(start, path);
}

bool Batching::must_follow_commit(const kit::Call& call) const {
  const NameChanges& names = parts_.names;
  if (!parts_.editor.has_unapplied() && !names.has_unapplied()) return false;
  // It needs the times that the batch's changes will leave.
  if (call.code() == PERDURE_OP_STAT) return true;
  if (names.has_unapplied() && depends_on_changed_names(call, names)) return true;
  if (call.code() != PERDURE_OP_REMOVE && call.code() != PERDURE_OP_RENAME) return false;

  // A file that loses its name may be copied, and the copy needs the batch's writes.
  const auto is_simple = [&](int which) {
    const auto place = place_of(call, which);
    if (!place || !place->entry) return place.has_value();
    return has_one_path(*place->entry) &&
           !parts_.editor.edits(parts_.objects.id_of(*place->entry).value_or(ObjectId{}));
  };
  return !is_simple(0) || (call.code() == PERDURE_OP_RENAME && !is_simple(1));
}

bool Batching::must_wait(const kit::Call& call) {
  return waits_for_names(call) || waits_for_job(call) || prepare(call);
}

void Batching::begin_batch() {
  gives_way_to_ =
      parts_.names.is_syncing() ? std::nullopt : std::exchange(longest_wait_, std::nullopt);
}

// A change of names that waits for its own sync does so here too.
bool Batching::waits_for_names(const kit::Call& call) {
  const NameChanges& names = parts_.names;
  if (!names.is_syncing()) {
    if (!gives_way_to_ || !may_change_names(call)) return false;
    if (preparation_of(call)->waits_since.value_or(UINT64_MAX) <= *gives_way_to_) return false;
    parts_.wake();
    return true;
  }
  if (!may_change_names(call) && !depends_on_changed_names(call, names)) return false;
  std::optional<std::uint64_t>& since = preparation_of(call)->waits_since;
  since = since.value_or(names.batches());
  if (*since + 1 < names.batches())
    longest_wait_ = std::min(*since, longest_wait_.value_or(*since));
  return true;
}

bool Batching::waits_for_job(const kit::Call& call) const {
  if (parts_.jobs.is_idle()) return false;
  const bool is_read = calls::is_read(call.operation);
  const auto is_busy = [&](const auto& is_its_file) {
    return parts_.jobs.has_any([&](const FileJobs::Task& task) {
      return task.changes_for == call.holder ||
             ((!is_read || task.changes_for) && is_its_file(task));
    });
  };
  if (is_busy([&](const FileJobs::Task& task) { return task.id.value() == call.object.id; }))
    return true;
  for (int which = 0; which < paths_in(call); ++which) {
    const auto place = place_of(call, which);
    if (place && place->entry &&
        is_busy([&](const FileJobs::Task& task) { return task.inode.is(*place->entry); })) {
      return true;
    }
  }
  return false;
}

bool Batching::prepare(const kit::Call& call) {
  const ObjectId id{call.object.id};
  switch (call.code()) {
    case PERDURE_OP_WRITE:
      // The editor would settle a file that another program has written to.
      if (const Stamp* left = parts_.writeback.stamp_left(id)) {
        const auto file = parts_.objects.open(id);
        if (file && file->stamp() != *left && start_sync(id)) return true;
      }
      [[fallthrough]];
    case PERDURE_OP_APPEND:
      return parts_.writeback.must_wait(id, call.string(0).size());
    case PERDURE_OP_LOCK:
    case PERDURE_OP_END_PROCESS:
      return std::ranges::any_of(parts_.locks.files_to_settle(call), [&](ObjectId file) {
        return parts_.jobs.has(file) || start_sync(file);
      });
    case PERDURE_OP_SYNC:
      return start_round(call) || start_callers_sync(call);
    case PERDURE_OP_LIST: {
      const auto folder = parts_.objects.open(id);
      return folder && folder->is_folder() && (call.object.rights & right_to_read) != 0 &&
             parts_.listings.must_wait(call, *folder, preparation_of(call)->reading);
    }
    case PERDURE_OP_ALLOCATE: {
      const auto file = parts_.objects.open(id);
      return file && start_reserving(call, *file);
    }
    case PERDURE_OP_REMOVE:
      return start_copy(call, 0);
    case PERDURE_OP_RENAME:
      return call.number(0) == 0 && start_copy(call, 1);
    default:
      return false;
  }
}

bool Batching::may_start(ObjectId id) const {
  return !parts_.jobs.is_full() && !parts_.editor.edits(id);
}

bool Batching::start_round(const kit::Call& call) const {
  const auto id = call.number(0) == 0 ? std::optional(ObjectId{call.object.id}) : std::nullopt;
  const std::int64_t unapplied = parts_.editor.last_edit(id);
  std::optional<std::int64_t>& last = preparation_of(call)->last_edit;
  if (!last) last = std::max(unapplied, parts_.writeback.last_edit(id));
  if (*last <= parts_.writeback.last_edit(std::nullopt)) {
    return parts_.writeback.waits_for_sync(*last);
  }
  // This batch has yet to apply it.
  parts_.wake();
  return true;
}

bool Batching::start_sync(ObjectId id) const {
  Writeback& writeback = parts_.writeback;
  const auto file = parts_.objects.open(id);
  Job::Work sync = writeback.sync_of(id);
  if (!file || !sync || !may_start(id)) return false;
  const auto on_done = [&writeback, id](const Result<>& synced, kit::Context& context) {
    synced ? writeback.note_settled(id) : context.halt(synced.error());
  };
  parts_.jobs.start({id, *file, std::nullopt, on_done}, std::move(sync));
  return true;
}

// Another program may have written to the file, or changed the folder.
bool Batching::start_callers_sync(const kit::Call& call) const {
  Syncer::Ticket& sync = preparation_of(call)->sync;
  if (sync) return !sync->is_done();
  const Result<Inode> own = parts_.objects.open(ObjectId{call.object.id});
  if (!own) return false;
  if (parts_.syncer.is_full()) return true;
  if (call.number(0) == 0) {
    sync =
        parts_.syncer.run([file = own->reopen_for_sync()] { return sync_descriptor(file.get()); });
    return true;
  }
  std::map<std::uint64_t, Fd> disks;
  for (const Inode& top : parts_.mount_points.tops()) disks[top.device()] = top.reopen_for_sync();
  disks[own->device()] = own->reopen_for_sync();
  sync = parts_.syncer.run([disks = std::move(disks)]() -> Result<> {
    for (const auto& [device, file] : disks) TRY(sync_file_system(file.get()));
    return {};
  });
  return true;
}

bool Batching::start_reserving(const kit::Call& call, const Inode& file) const {
  const ObjectId id{call.object.id};
  const auto preparation = preparation_of(call);
  if (call.number(1) < FileJobs::bytes_min || preparation->has_started || !may_start(id) ||
      !may_allocate(call, file)) {
    return false;
  }
  preparation->has_started = true;
  const auto on_done = [&writeback = parts_.writeback, id, file, preparation](
                           const Result<>& reserved, kit::Context& /*context*/) {
    preparation->has_reserved = reserved.has_value();
    writeback.note_touched(id, file.status().value_or(Status{}));
  };
  parts_.jobs.start({id, file, std::nullopt, on_done},
                    [file, writer = file.reopen(O_WRONLY).value_or(Fd()), found = file.stamp(),
                     offset = call.number(0), size = call.number(1)] {
                      return reserve_room(file, writer.get(), found, offset, size);
                    });
  return true;
}

bool Batching::start_copy(const kit::Call& call, int which) const {
  const auto preparation = preparation_of(call);
  if (preparation->has_started) return false;
  const auto place = place_of(call, which);
  if (!place || !place->entry || Stamp::of(place->entry->first_status()).size < FileJobs::bytes_min)
    return false;
  const auto id = parts_.objects.id_of(*place->entry);
  if (!id || !may_start(*id)) return false;
  preparation->copy = parts_.objects.start_copy(*place->entry);
  if (!preparation->copy) return false;
  preparation->has_started = true;
  const auto on_done = [preparation](const Result<>& copied, kit::Context& /*context*/) {
    if (!copied) preparation->copy.reset();
  };
  parts_.jobs.start({*id, *place->entry, std::nullopt, on_done},
                    [preparation] { return preparation->copy->fill(); });
  return true;
}

}  // namespace perdure::servers::storage
