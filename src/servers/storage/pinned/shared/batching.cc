#include "servers/storage/pinned/shared/batching.h"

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

/// Empty if the call is no edit.
std::optional<Span> span_of(const kit::Call& call) {
  switch (call.code()) {
    case PERDURE_OP_WRITE: {
      const std::int64_t count = std::ssize(call.string(0));
      return Span{call.number(0), std::min(call.number(0), INT64_MAX - count) + count};
    }
    case PERDURE_OP_APPEND:
      return Span::at_end();
    case PERDURE_OP_OPEN:
      return (call.number(0) & O_TRUNC) != 0 ? std::optional(Span{}) : std::nullopt;
    case PERDURE_OP_TRUNCATE:
    case PERDURE_OP_ALLOCATE:
    case PERDURE_OP_PUNCH_HOLE:
    case PERDURE_OP_SET_MODE:
    case PERDURE_OP_SET_TIMES:
      return Span{};
    default:
      return std::nullopt;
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
  if (call.code() == PERDURE_OP_READ && parts_.editor.edits(ObjectId{call.object.id})) return true;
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
  return waits_for_names(call) || waits_for_job(call) || waits_for_edits(call) || prepare(call);
}

void Batching::begin_batch() {
  earlier_waiters_ = std::exchange(first_waiters_, {});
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

std::optional<ObjectId> Batching::target_of(const kit::Call& call) const {
  if (paths_in(call) == 0) return ObjectId{call.object.id};
  const Result<Place> place = place_of(call, 0);
  return place && place->entry ? parts_.objects.id_of(*place->entry) : std::nullopt;
}

bool Batching::waits_for_edits(const kit::Call& call) {
  const Editor& editor = parts_.editor;
  // Its answer promises that none of the process's calls has an effect later.
  if (call.code() == PERDURE_OP_END_PROCESS) return editor.has_unanswered(call.holder.process);
  const std::optional<Span> span = span_of(call);
  if (!span || (!editor.has_unanswered() && earlier_waiters_.empty())) return false;
  if (editor.is_full()) return true;
  const std::optional<ObjectId> id = target_of(call);
  if (!id) return false;

  const auto is_behind = [&](const auto& waiters) {
    const auto first = waiters.find(*id);
    return first != waiters.end() && first->second != call.holder;
  };
  if (is_behind(earlier_waiters_) || is_behind(first_waiters_)) {
    // That call may have gone.
    if (!editor.has_unanswered(*id)) parts_.wake();
    return true;
  }
  earlier_waiters_.erase(*id);
  if (!editor.overlaps(*id, *span)) return false;
  first_waiters_.emplace(*id, call.holder);
  return true;
}

bool Batching::prepare(const kit::Call& call) {
  const ObjectId id{call.object.id};
  switch (call.code()) {
    case PERDURE_OP_SYNC:
      return start_sync(call);
    case PERDURE_OP_LIST: {
      const auto folder = parts_.objects.open(id);
      return folder && folder->is_folder() && (call.object.rights & right_to_read) != 0 &&
             parts_.listings.must_wait(call, *folder, preparation_of(call)->reading);
    }
    case PERDURE_OP_REMOVE:
      return start_copy(call, 0);
    case PERDURE_OP_RENAME:
      return call.number(0) == 0 && start_copy(call, 1);
    default:
      return false;
  }
}

// Another program may have written to the file, or changed the folder.
bool Batching::start_sync(const kit::Call& call) const {
  Syncer::Ticket& sync = preparation_of(call)->sync;
  if (sync) return !sync->is_done();
  const Result<Inode> own = parts_.objects.open(ObjectId{call.object.id});
  if (!own) return false;
  if (parts_.syncer.is_full()) return true;
  if (call.number(0) == 0) {
    std::optional<Status> settled;
    if (call.number(1) != 0) settled = own->status().value_or(Status{});
    // A store through a mapping sets the times only if its page has been synced since the last.
    sync = parts_.syncer.run([file = own->reopen_for_sync(), settled] {
      if (settled) wait_for_next_tick(*settled);
      return sync_descriptor(file.get());
    });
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

bool Batching::start_copy(const kit::Call& call, int which) const {
  const auto preparation = preparation_of(call);
  if (preparation->has_started) return false;
  const auto place = place_of(call, which);
  if (!place || !place->entry || Stamp::of(place->entry->first_status()).size < FileJobs::bytes_min)
    return false;
  const auto id = parts_.objects.id_of(*place->entry);
  if (!id || parts_.jobs.is_full() || parts_.editor.edits(*id)) return false;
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
