#include "servers/storage/files/objects.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>

#include "base/time.h"
#include "servers/storage/operations/rules.h"
#include "servers/storage/pinned/shared/search.h"

namespace perdure::servers::storage {
namespace {

/// Where another program has renamed a file within its folder, as the rotation of logs does.
Result<Inode> search_folder(const Inode& folder, const std::string& identity) {
  const std::uint64_t number = number_in(identity);
  const std::vector<FolderEntry> entries = TRY(folder.entries());
  for (const FolderEntry& entry : entries) {
    if (entry.inode != number) continue;
    Result<Inode> inode = folder.child_despite_mode(entry.name);
    if (inode ? inode->identity() == identity : is_fault(inode.error())) return inode;
  }
  return fail(ENOENT);
}

bool is_gone(const ObjectState& state) {
  return state.stamp && state.stamp->size == Objects::size_if_gone;
}

/// The time that the file would get if it were changed now.
std::int64_t clock_beside(const Inode& file) {
  const auto folder = Inode::at(Path(file.real_path().value_or("")).parent_path());
  const Duration now = std::chrono::system_clock::now().time_since_epoch();
  return folder ? folder->clock_ns().value_or(now.count()) : now.count();
}

}  // namespace

Result<> KeptCopy::fill() const {
  const Fd target = TRY(draft.reopen(O_WRONLY));
  TRY(copy_range(source.get(), target.get(), 0, INT64_MAX));
  TRY(checked(::fchmod(target.get(), status.stx_mode & ACCESSPERMS)));
  TRY(draft.set_times(to_ns(status.stx_atime), to_ns(status.stx_mtime)));
  return sync_descriptor(target.get());
}

Result<> Objects::start() {
  TRY(make_folders(kept_folder_));
  const Inode& folder = kept_.emplace(TRY(Inode::at(kept_folder_)));
  // A kept file has its own mode, but not the folders that shielded it.
  ::chmod(kept_folder_.c_str(), S_IRWXU);
  // The tree's files can then be linked here, and keep their numbers.
  numbers_.start(folder.shares_mount_with(tree_.root()) ? std::optional(folder.device())
                                                        : std::nullopt);
  // Before anybody can write to a snapshot, and so give it a new time.
  for (const ObjectId id : ids()) {
    if (state_of(id).synced_ns != 0) std::ignore = open(id);
  }
  pin_removed_folders();
  const std::vector<FolderEntry> entries = TRY(folder.entries());
  for (const FolderEntry& entry : entries) {
    doubtful_.emplace_back(std::strtoull(entry.name.c_str(), nullptr, 10));
  }
  return {};
}

void Objects::follow_moved_files() {
  // A start must be quick.
  const Instant deadline = Instant::clock::now() + 1s;
  for (const ObjectId id : ids()) {
    const ObjectState state = state_of(id);
    const std::string identity = identity_of(id);
    if (state.is_folder || state.is_kept || is_gone(state) || locate(id, identity) ||
        keeps_paths_(id))
      continue;
    for (const std::string& path : paths_of(id)) {
      const auto is_it = [&](const Inode& file) { return file.identity() == identity; };
      // Its twin on a clone of its disk may lie nearby.
      Inode top = tree_.nearest_folder(Path(path).parent_path());
      if (const Inode own = tree_.nearest_folder(path); !own.shares_mount_with(top)) top = own;
      if (const auto file = find_file_below(top, {10'000, number_in(identity), is_it}))
        follow(id, *file);
    }
    if (Instant::clock::now() > deadline) return;
  }
}

// The host is now free to give their numbers to other files.
void Objects::pin_removed_folders() {
  std::multiset<std::uint64_t> shown;
  for (const ObjectId id : ids()) shown.insert(number_of(id));
  for (const ObjectId id : ids()) {
    ObjectState state = state_of(id);
    const Result<Inode> stand_in = state.is_kept && state.is_folder ? open(id) : fail(ENOENT);
    if (!stand_in) continue;
    // Release 0.3.0 showed this instead after a restart, and let another file have the number.
    if (shown.count(state.number) > 1) state.number = number_from(identity_of(id));
    update(id, state);
    numbers_.pin(*stand_in, state.number);
  }
}

ObjectTable& Objects::table() {
  if (!table_.refresh()) return table_;
  std::erase_if(open_, [&](const auto& open) {
    const auto* object = table_.find(open.first);
    return object == nullptr || object->identity != open.second.inode.identity();
  });
  return table_;
}

Result<Inode> Objects::open(ObjectId id) {
  const ObjectTable& objects = table();
  if (const auto found = open_.find(id); found != open_.end()) {
    found->second.used = ++uses_;
    return found->second.inode;
  }
  if (objects.find(id) == nullptr) return fail(ESTALE, "the handle has been closed");
  Inode inode = TRY(locate(id, identity_of(id)));
  ObjectState state = state_of(id);
  if (is_rolled_back(id, inode)) {
    if (state.missed_ns == 0) {
      state.missed_ns = clock_beside(inode);
      update(id, state);
      spdlog::error(
          "{} lacks confirmed writes, so its disk is an older snapshot. Its handles are stale",
          inode.real_path().value_or("a file"));
    }
    return fail(ESTALE, "this handle's file lacks confirmed writes: its disk is an older snapshot");
  }
  state.missed_ns = 0;
  update(id, state);
  remember(id, inode);
  return inode;
}

Result<Inode> Objects::locate(ObjectId id, const std::string& identity) {
  if (auto kept = open_kept(id); kept ? kept->identity() == identity : is_fault(kept.error()))
    return kept;
  for (const std::string& path : paths_of(id)) {
    const auto place = tree_.find(path);
    if (!place) {
      if (is_fault(place.error())) return std::unexpected(place.error());
      continue;
    }
    if (place->holds(identity)) return *place->entry;
    Result<Inode> moved = search_folder(place->folder, identity);
    if (moved ? tree_.path_of(*moved).has_value() : is_fault(moved.error())) return moved;
  }
  return fail(ESTALE, "another program has removed, replaced or moved this handle's file");
}

bool Objects::is_rolled_back(ObjectId id, const Inode& inode) {
  const ObjectState state = state_of(id);
  if (state.synced_ns == 0) return false;
  const std::int64_t changed_ns = to_ns(inode.status().value_or(inode.first_status()).stx_ctime);
  // The right disk has been away since the file was missed, so a later change is to the snapshot.
  return changed_ns < state.synced_ns || (state.missed_ns != 0 && changed_ns >= state.missed_ns);
}

ObjectId Objects::admit(const Inode& inode) {
  std::optional<ObjectId> id = id_of(inode);
  if (!id) {
    // It is made from the identity, so that a file has the same one each time that it is opened.
    id = ObjectId{numbers_.made_up(inode)};
    while (table().find(*id) != nullptr) id = id->next();
    table().insert(*id, inode.identity(),
                   {.is_folder = inode.is_folder(),
                    .number = numbers_.fixed(inode).value_or(id->value()),
                    .stamp = inode.stamp()});
  }
  if (const auto path = tree_.path_of(inode)) {
    add_path(*id, *path);
    const auto found = open_.find(*id);
    if (found == open_.end() || !found->second.inode.is(inode)) remember(*id, inode);
  }
  return *id;
}

std::string Objects::identity_of(ObjectId id) {
  const auto* object = table().find(id);
  return object == nullptr ? "" : object->identity;
}

ObjectState Objects::state_of(ObjectId id) {
  const auto* object = table().find(id);
  return object == nullptr ? ObjectState{} : object->state;
}

std::uint64_t Objects::number_of(const Inode& inode) {
  if (const auto id = inode.is_folder() ? id_of(inode) : std::nullopt; id && is_kept(*id)) {
    return number_of(*id);
  }
  if (const auto number = numbers_.fixed(inode)) return *number;
  const auto id = id_of(inode);
  return id ? number_of(*id) : numbers_.made_up(inode);
}

void Objects::hold(ProcessId process, ObjectId id) {
  table().set_handles(process, id, table().handles(process, id) + 1);
}

bool Objects::is_held_by(ProcessId process, ObjectId id) {
  return table().handles(process, id) > 0;
}

void Objects::release(ProcessId process, ObjectId id) {
  table().set_handles(process, id, table().handles(process, id) - 1);
  if (const auto found = open_.find(id); found != open_.end()) {
    released_.push_back(found->second.inode);
  }
  forget_if_unused(id);
}

void Objects::release_all(std::optional<ProcessId> process) {
  for (const auto& [holder, id] : table().holds(process)) {
    table().set_handles(holder, id, 0);
    release(holder, id);
  }
}

void Objects::forget_if_unused(ObjectId id) {
  if (is_held(id)) return;
  open_.erase(id);
  removed_folders_.erase(id);
  if (has_intents_(id)) return;
  if (is_kept(id)) doubtful_.push_back(id);
  table().erase(id);
  if (on_forgotten_) on_forgotten_(id);
}

void Objects::note_named(ObjectId id, const Inode& file) {
  if (is_held(id) && identity_of(id) == file.identity() && !is_open(id)) remember(id, file);
}

void Objects::follow(ObjectId id, const Inode& inode) {
  if (const auto path = tree_.path_of(inode)) add_path(id, *path);
}

bool Objects::leads_to(const std::string& path, ObjectId id) {
  const Result<Place> place = tree_.find(path);
  return place && place->holds(identity_of(id));
}

bool Objects::has_live_path(ObjectId id) {
  return std::ranges::any_of(paths_of(id), [&](const auto& path) { return leads_to(path, id); });
}

bool Objects::is_displaced(ObjectId id) {
  const ObjectState state = state_of(id);
  if (state.is_kept || is_gone(state) || state.missed_ns != 0) return false;
  const auto open = open_.find(id);
  return std::ranges::any_of(paths_of(id), [&](const std::string& path) {
    if (open != open_.end() && open->second.inode.is_at(tree_.root(), path)) return false;
    const Result<Place> place = tree_.find(path);
    return place && place->entry && !place->holds(identity_of(id));
  });
}

void Objects::correct_paths(ObjectId id) {
  if (is_kept(id) || (is_gone(state_of(id)) && !is_open(id))) return;
  std::vector<std::string> dead = paths_of(id);
  std::erase_if(dead, [&](const std::string& path) { return leads_to(path, id); });
  if (dead.empty()) return;
  const Result<Inode> inode = open(id);
  if (inode) follow(id, *inode);
  if (!inode || !has_live_path(id)) {
    // Its paths stay, since it may come back. A free name or an empty folder may be all that an
    // absent disk leaves.
    const auto is_taken = [&](const std::string& path) {
      const Result<Place> place = tree_.find(path);
      if (!place || !place->entry) return false;
      const auto entries = place->entry->entries(1);
      return !entries || !entries->empty();
    };
    ObjectState state = state_of(id);
    if (!is_gone(state) && (inode || std::ranges::any_of(dead, is_taken)))
      state.stamp = Stamp{size_if_gone};
    return update(id, state);
  }
  if (keeps_paths_ && keeps_paths_(id)) return;
  for (const std::string& path : dead) {
    // A power cut could still put it back there.
    const Inode folder = tree_.nearest_folder(path);
    if (!leads_to(path, id) && folder.device() == inode->device() && folder.sync()) {
      table().remove_path(id, path);
    }
  }
}

void Objects::correct_some_paths() {
  constexpr std::size_t objects_per_call = 64;
  if (uncorrected_.empty()) uncorrected_ = ids();
  for (std::size_t count = 0; count < objects_per_call && !uncorrected_.empty(); ++count) {
    correct_paths(uncorrected_.back());
    uncorrected_.pop_back();
  }
}

void Objects::note_stamp(ObjectId id, std::int64_t synced_ns) {
  const bool is_in_use = is_held(id);
  const Result<Inode> inode = is_in_use ? open(id) : fail(ESTALE);
  ObjectState state = state_of(id);
  if (synced_ns != 0) state.synced_ns = synced_ns;
  // Release 0.1.0 did not record that.
  if (inode) state.is_folder = inode->is_folder();
  if (is_in_use && (inode || state.stamp != stamp_if_removed)) {
    const Status status = inode ? inode->status().value_or(Status{}) : Status{};
    const bool is_there =
        status.stx_nlink > 0 && (!is_gone(state) || state.is_kept || has_live_path(id));
    if (is_there && (synced_ns != 0 || state.stamp != Stamp::of(status)))
      state.digest = digest_of(*inode);
    state.stamp = is_there ? Stamp::of(status) : Stamp{size_if_gone};
    if (status.stx_mask != 0 && status.stx_nlink == 0) state.stamp = stamp_if_removed;
  }
  update(id, state);
}

bool Objects::has_changed(ObjectId id, const Inode& inode) {
  const std::optional<Stamp> stamp = state_of(id).stamp;
  return stamp && *stamp != inode.stamp();
}

void Objects::add_path(const Inode& inode, const std::string& path) {
  if (const auto id = id_of(inode)) add_path(*id, path);
}

void Objects::before_removal(const Inode& inode, const std::string& path,
                             const std::optional<KeptCopy>& copy) {
  const auto id = id_of(inode);
  if (!id) return;
  table().remove_path(*id, path);
  if (is_kept(*id) || inode.is_link()) return;
  // With no handle and no other name, nobody can tell whether its intents are redone.
  if (!is_held(*id) && (inode.is_folder() || inode.status().value_or(Status{}).stx_nlink <= 1)) {
    return;
  }
  for (const std::string& other : paths_of(*id)) {
    if (const auto place = tree_.find(other); place && place->holds(inode.identity())) return;
  }

  remember(*id, inode);
  doubtful_.push_back(*id);
  if (const auto kept = keep(*id, inode, path, copy); !kept) {
    if (kept.error().code == EXDEV && is_held(*id)) {
      if (const auto other = find_other_path(inode, path)) return add_path(*id, *other);
    }
    if (is_held(*id) && inode.is_file() && keep_on_its_disk(*id, inode, path)) return;
    spdlog::warn("cannot keep {} for the handles that have it open ({}); they fail after a restart",
                 path, std::generic_category().message(kept.error().code));
  }
}

std::optional<std::string> Objects::find_other_path(const Inode& file,
                                                    const std::string& path) const {
  Inode top = tree_.root();
  for (const Path& name : Path(path).parent_path()) {
    if (top.shares_mount_with(file)) break;
    top = top.child(name).value_or(top);
  }
  const auto is_other_name = [&](const Inode& found) {
    return found.is(file) && tree_.path_of(found).value_or(path) != path;
  };
  const auto found = find_file_below(
      top, {.entries_max = 100'000, .number = file.number(), .matches = is_other_name});
  if (!found) return std::nullopt;
  return tree_.path_of(*found).value_or(path);
}

std::optional<KeptCopy> Objects::start_copy(const Inode& inode) {
  const auto id = id_of(inode);
  if (!id || !is_held(*id) || !inode.is_file() || inode.shares_mount_with(*kept_))
    return std::nullopt;
  // This closes the server's own descriptors of it.
  remember(*id, inode);
  if (links_.is_better_for(inode)) return std::nullopt;
  auto draft = Inode::of(Fd(::openat(kept_->anchor(), ".", O_TMPFILE | O_RDWR | O_CLOEXEC, 0600)));
  auto source = inode.reopen(O_RDONLY);
  const auto status = inode.status();
  if (!draft || !source || !status || status->stx_nlink > 1) return std::nullopt;
  return KeptCopy{std::move(*source), *status, std::move(*draft)};
}

Result<> Objects::keep(ObjectId id, const Inode& inode, const std::string& last_path,
                       const std::optional<KeptCopy>& copy) {
  const AnchoredPath path = kept_path(id);
  std::ignore = std::remove(path.c_str());  // From a batch that was undone.
  links_.remove(id);
  const auto link = [&](const Inode& file) {
    return checked(
        ::linkat(AT_FDCWD, file.alias().c_str(), AT_FDCWD, path.c_str(), AT_SYMLINK_FOLLOW));
  };
  if (inode.is_folder()) {
    TRY(checked(::mkdir(path.c_str(), 0700)));
    const Status status = TRY(inode.status());
    const Inode stand_in = TRY(Inode::at(path.path()));
    TRY(stand_in.set_times(to_ns(status.stx_atime), to_ns(status.stx_mtime)));
    // Whoever copies the server's folder must be able to list it.
    TRY(checked(::chmod(path.c_str(), (status.stx_mode & ALLPERMS) | S_IRUSR)));
    if (removed_folders_.size() < open_max_ / 8) {
      removed_folders_.insert_or_assign(id, inode);
    } else {
      numbers_.pin(inode, number_of(id));
    }
  } else if (!link(inode)) {
    // It is on another file system. A copy is the same file only if no other name is left.
    const Status status = TRY(inode.status());
    if (status.stx_nlink > 1) return fail(EXDEV);
    if (!copy && links_.is_better_for(inode) && keep_on_its_disk(id, inode, last_path)) return {};
    const bool is_copied = copy && copy->status.stx_ino == status.stx_ino &&
                           to_ns(copy->status.stx_ctime) == to_ns(status.stx_ctime) &&
                           Stamp::of(copy->status) == Stamp::of(status);
    if (!is_copied || !link(copy->draft)) {
      Inode draft = TRY(Inode::of(TRY(open_file(path.path(), O_WRONLY | O_CREAT | O_EXCL))));
      TRY(KeptCopy{TRY(inode.reopen(O_RDONLY)), status, std::move(draft)}.fill());
    }
  }
  has_unsynced_kept_ = true;
  replace(id, TRY(Inode::at(path.path())), true);
  return {};
}

Result<> Objects::add_kept(ObjectId id, const Inode& draft) {
  if (table().find(id) != nullptr) return fail(EAGAIN, "another object has that number");
  table().insert(id, draft.identity(), {.number = id.value(), .stamp = draft.stamp()});
  doubtful_.push_back(id);
  return keep(id, draft, "", std::nullopt);
}

Result<> Objects::keep_on_its_disk(ObjectId id, const Inode& file, const std::string& last_path) {
  std::ignore = std::remove(kept_path(id).c_str());  // A copy that found no room.
  const Result<std::string> link = links_.add(id, file, last_path);
  if (!link) {
    links_.remove(id);
    return std::unexpected(link.error());
  }
  // By that, its calls wait while its disk is not mounted.
  if (!file.shares_mount_with(tree_.root())) add_path(id, *link);
  replace(id, file, true);
  return {};
}

void Objects::undo_removal(ObjectId id, const std::string& identity, const std::string& path) {
  const auto place = tree_.find(path);
  if (!place || !place->holds(identity)) return;
  replace(id, *place->entry, false);
  add_path(id, path);
  doubtful_.push_back(id);
}

bool Objects::would_lose_track(const std::string& from, const std::string& to) {
  if (to.size() <= from.size()) return false;
  return std::ranges::any_of(table().paths_within(from), [&](const auto& named) {
    const auto& [path, id] = named;
    if (!tree_.is_only_for_folders(to + path.substr(from.size()))) return false;
    const Result<Inode> inode = open(id);
    return inode && !inode->is_folder();
  });
}

void Objects::move_paths(const std::string& from, const std::string& to) {
  const auto moved = table().paths_within(from);
  copy_paths(from, to);
  for (const auto& [path, id] : moved) table().remove_path(id, path);
}

void Objects::exchange_paths(const std::string& one, const std::string& other) {
  // No real path has this name.
  const std::string aside(1, '\0');
  move_paths(one, aside);
  move_paths(other, one);
  move_paths(aside, other);
}

void Objects::copy_paths(const std::string& from, const std::string& to) {
  for (const auto& [path, id] : table().paths_within(from))
    add_path(id, to + path.substr(from.size()));
}

void Objects::replace(ObjectId id, const Inode& inode, bool is_kept) {
  if (inode.identity() != identity_of(id)) open_.erase(id);
  table().set_identity(id, inode.identity());
  ObjectState state = state_of(id);
  state.is_kept = is_kept;
  state.synced_ns = state.missed_ns = 0;
  update(id, state);
}

Result<> Objects::before_commit() {
  if (!std::exchange(has_unsynced_kept_, false)) return {};
  return kept_->sync();
}

void Objects::after_commit() {
  table_.after_commit();
  for (const Inode& inode : released_) inode.close_writer();
  released_.clear();
  for (const ObjectId id : std::exchange(doubtful_, {})) {
    if (is_kept(id) || !table_.is_fresh()) continue;
    // So a large file is freed as this is closed, which need not take the batch's time.
    const Result<Inode> held = open_kept(id);
    std::ignore = std::remove(kept_path(id).c_str());
    links_.remove(id);
  }
}

std::optional<ObjectId> Objects::id_of(const Inode& inode) {
  std::optional<ObjectId> strayed;
  for (const ObjectId id : ids_of(inode.identity())) {
    const auto cached = open_.find(id);
    if (cached != open_.end() && cached->second.inode.is(inode)) return id;
    if (const auto found = open(id)) {
      if (found->is(inode)) return id;
      continue;
    }
    if (is_rolled_back(id, inode)) continue;
    // It is not where it was. This is it only if that place is on the same file system.
    for (const std::string& path : paths_of(id)) {
      if (tree_.nearest_folder(path).device() == inode.device()) strayed = id;
    }
  }
  return strayed;
}

bool Objects::is_held(ObjectId id) {
  const auto* object = table().find(id);
  return object != nullptr && object->holders > 0;
}

std::vector<std::string> Objects::paths_of(ObjectId id) {
  const auto* object = table().find(id);
  return object == nullptr ? std::vector<std::string>{} : object->paths;
}

bool Objects::has_any_path(ObjectId id) {
  const auto* object = table().find(id);
  return object != nullptr && (object->state.is_kept || !object->paths.empty());
}

Result<Inode> Objects::open_kept(ObjectId id) const {
  Result<Inode> kept = Inode::at(kept_path(id).path());
  return kept || is_fault(kept.error()) ? kept : links_.open(id);
}

AnchoredPath Objects::kept_path(ObjectId id) const {
  return anchored(kept_folder_ / std::to_string(id.value()));
}

void Objects::remember(ObjectId id, const Inode& inode) {
  open_.insert_or_assign(id, Open{inode, ++uses_});
  if (open_.size() <= open_max_) return;
  const auto oldest =
      std::ranges::min_element(open_, {}, [](const auto& open) { return open.second.used; });
  const auto closed = open_.extract(oldest);
  follow(closed.key(), closed.mapped().inode);
  closed.mapped().inode.close_writer();
}

}  // namespace perdure::servers::storage
