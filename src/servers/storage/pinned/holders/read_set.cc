#include "servers/storage/pinned/holders/read_set.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdio>
#include <ranges>

#include "base/time.h"
#include "servers/storage/operations/request.h"
#include "servers/storage/pinned/shared/attempts.h"

namespace perdure::servers::storage {
namespace {

/// Another change may yet get the same time as one that is more recent than this.
constexpr Duration tick_max = 2s;
/// For one chore.
constexpr std::size_t followed_blocks_max = 8192;

std::string folder_of(const std::string& path) { return Path(path).parent_path(); }

/// An append, or what a program does as it opens a file for those.
bool suits_an_appender(const kit::Call& call) {
  switch (call.code()) {
    case PERDURE_OP_APPEND:
      return true;
    case PERDURE_OP_OPEN:
      return (call.number(0) & (O_ACCMODE | O_TRUNC)) == O_WRONLY;
    case PERDURE_OP_STAT:
      return call.string(0).empty() && call.object.rights == right_to_write;
    default:
      return false;
  }
}

}  // namespace

Result<> ReadSet::start() {
  TRY(table_.start());
  load();
  std::set<ProcessId> ended;
  for (const Key& key : std::views::keys(table_.observations())) {
    if (!is_holder(key.process)) ended.insert(key.process);
  }
  for (const ProcessId process : ended) table_.erase_all(process);
  return database_.status();
}

void ReadSet::load() {
  visitors_.load();
  holders_.clear();
  database_.each<ProcessId>("SELECT DISTINCT process FROM locks",
                            [&](ProcessId process) { holders_.insert(process); });
  lookout_.name_changes.clear();
  if (!has_holders()) return;
  lookout_.name_changes = log_.load().value_or(std::vector<Edit>{});
  std::erase_if(lookout_.name_changes, [](const Edit& edit) { return is_edit(edit.intent); });
}

Result<std::set<ProcessId>> ReadSet::check(Evidence evidence) {
  evidence_ = std::move(evidence);
  for (const Key& key : std::views::keys(table_.observations())) {
    // A visitor's lock on another server may have had a gap meanwhile.
    if (!is_spared(key.process) || visitors_.has(key.process)) unchecked_.insert(key);
  }
  std::set<ProcessId> losers = check_late_disks();
  TRY(database_.status());
  return losers;
}

std::set<ProcessId> ReadSet::check_late_disks() {
  std::set<ProcessId> losers;
  std::erase_if(unchecked_, [&](const Key& key) {
    const Observation* observation = table_.find(key);
    if (observation == nullptr || losers.contains(key.process)) return true;
    const Result<bool> is_same =
        is_as_seen(key.process, key.path, *observation, lookout_, evidence_);
    if (!is_same && is_same.error().code == ENOMEDIUM) return false;
    if (is_same.value_or(false)) return true;
    const std::optional<Inode> locked =
        names_object(key.path) ? lookout_.find(key.path).value_or(Found{}).inode : std::nullopt;
    spdlog::warn(
        "process {} loses its locks: it has seen /{}, which another program has changed while this "
        "server was down",
        key.process.hex(), locked ? tree_.path_of(*locked).value_or("") : key.path);
    losers.insert(key.process);
    visitors_.bar(key.process);
    return true;
  });
  return losers;
}

void ReadSet::after_redo() {
  is_following_ = true;
  finish_changes();
  // In a copy, every file has a new identity.
  expects_changes_ = true;
  follow_host(SIZE_MAX);
  expects_changes_ = false;
}

bool ReadSet::holds_up(const kit::Call& call) const {
  return watches(call) && is_unchecked(call.holder.process);
}

bool ReadSet::is_unchecked(ProcessId process) const {
  return std::ranges::count(unchecked_, process, &Key::process) > 0;
}

void ReadSet::note_locked(ProcessId process, ObjectId id) {
  holders_.insert(process);
  const Result<Inode> file = objects_.open(id);
  if (file && file->is_file())
    see_file({path_of_object(id), process}, *file, &Observation::see_time);
}

void ReadSet::note_unlocked(ProcessId process, ObjectId id) {
  const Key key{path_of_object(id), process};
  if (const Observation* observation = table_.find(key);
      observation != nullptr && !observation->has_bytes())
    table_.erase(key);
}

bool ReadSet::has_noted_lock(ProcessId process, ObjectId id) const {
  return table_.find({path_of_object(id), process}) != nullptr;
}

void ReadSet::forget(ProcessId process) {
  holders_.erase(process);
  forget_unless_holder(process);
}

void ReadSet::end_visits(std::optional<ProcessId> process) {
  for (const ProcessId visitor : process ? std::vector{*process} : visitors_.all()) {
    visitors_.erase(visitor);
    forget_unless_holder(visitor);
  }
}

void ReadSet::forget_unless_holder(ProcessId process) {
  if (is_holder(process)) return;
  table_.erase_all(process);
  std::erase_if(unchecked_, [&](const Key& key) { return key.process == process; });
}

Result<> ReadSet::note_call(const kit::Call& call) {
  if (!call.operation.has_locks()) return {};
  const ProcessId process = call.holder.process;
  if (visitors_.note_call(process, call.operation.locks()) && !holders_.contains(process))
    table_.erase_all(process);
  if (!call.operation.locks().has_any_elsewhere() || !visitors_.is_barred(process)) return {};
  return fail(ENOLCK, "another program has changed what the caller had seen under its locks");
}

Result<> ReadSet::check_visitor(ProcessId process, Period gap,
                                const std::function<bool(const Inode&)>& has_time_in_gap) {
  const ReadSetTable::Holder* holder = table_.holder(process);
  for (const std::string& path : holder != nullptr ? holder->paths : std::set<std::string>{}) {
    renew({path, process}, true);
    const Observation* observation = table_.find({path, process});
    if (observation == nullptr || !observation->seen.is_whole_folder()) continue;
    const std::optional<Inode> folder = lookout_.find(path).value_or(Found{}).inode;
    if (folder && has_time_in_gap(*folder)) visitors_.note_change(process, gap);
  }
  if (!visitors_.has_change_in(process, gap)) return {};
  spdlog::warn(
      "process {} is refused: what it has seen here was changed while the server of its lock was "
      "down",
      process.hex());
  return fail(ENOLCK, "another program has changed what the caller had seen under its locks");
}

bool ReadSet::look(const Key& key, const Found& found,
                   const std::function<void(Observation&)>& more) {
  const std::int64_t now_ns = kernel_time_ns();
  return table_.update(key, [&](Observation& observation) {
    std::int64_t since_ns = observation.looked_ns;
    if (observation.seen.entry() == Found::nothing && found.inode)
      since_ns = std::max(since_ns, to_ns(found.inode->first_status().stx_btime));
    observation.has_differed = false;
    const bool is_replaced =
        lookout_.replaces_open(found, observation.seen.identity(), key.process);
    observation.see_entry(found.entry);
    if (found.inode && found.inode->is_folder())
      observation.seen.set_identity(found.inode->identity());
    if (observation.looked_ns == 0 || (!observation.has_file() && !observation.seen.has_listing()))
      observation.looked_ns = now_ns;
    more(observation);
    if ((is_replaced || (observation.has_differed && !observation.ignores_growth())) &&
        !expects_changes_ && !lookout_.is_moving(key.path))
      visitors_.note_change(key.process, {std::min(since_ns, now_ns), now_ns});
  });
}

void ReadSet::note_if_command(const kit::Call& call, const std::vector<Key>& changed) {
  if (!call.is_command) return;
  const std::int64_t now_ns = kernel_time_ns();
  for (const Key& key : changed) visitors_.note_change(key.process, {now_ns, now_ns});
}

std::optional<std::string> ReadSet::path_of(const Inode& inode) const {
  if (Result<std::string> path = tree_.path_of(inode)) return std::move(*path);
  // It has lost the name by which it was opened, and may have others.
  const std::optional<ObjectId> id = objects_.id_of(inode);
  if (!id || inode.status().value_or(Status{}).stx_nlink <= (objects_.is_kept(*id) ? 1 : 0))
    return std::nullopt;
  return path_of_object(*id);
}

bool ReadSet::admit(const Key& key) {
  const ReadSetTable::Holder* holder = table_.holder(key.process);
  if (holder == nullptr || holder->paths.size() < paths_max || names_object(key.path) ||
      holder->paths.contains(key.path)) {
    return true;
  }
  const Inode folder = tree_.nearest_folder(key.path);
  look({tree_.path_of(folder).value_or(""), key.process}, Found::of(folder),
       [](Observation& observation) { observation.seen.set_is_whole_folder(true); });
  return false;
}

void ReadSet::see_entry(const Key& key, const Found& found) {
  if (admit(key) && look(key, found, [](Observation& /*observation*/) {}))
    syncs_.add(tree_.nearest_folder(key.path), true);
}

void ReadSet::note_walk(const kit::Call& call, const Inode& start, std::string_view path,
                        const Result<Place>& place) {
  if (!watches(call) || path.empty()) return;
  if (place) {
    const Result<std::string> whole = tree_.path_of(*place);
    if (!whole) return;
    const Key key{*whole, call.holder.process};
    see_entry(key, Found::of(place->entry));
    if (call.code() == PERDURE_OP_OPEN && (call.number(0) & (O_TRUNC | O_EXCL)) != 0 && admit(key))
      table_.update(key, [](Observation& observation) { observation.seen.set_began_empty(true); });
    return;
  }
  const Result<std::string> above = tree_.path_of(start);
  if (!above || (place.error().code != ENOENT && place.error().code != ENOTDIR)) return;
  const Path whole = (Path(*above) / path / "").lexically_normal().parent_path();
  if (whole.native().size() < PATH_MAX) see_entry({whole, call.holder.process}, {});
}

void ReadSet::see_file(const kit::Call& call, const Inode& file, const FileWork& more) {
  if (!watches(call) || !file.is_file()) return;
  const std::optional<std::string> path = path_of(file);
  if (!path) return;
  const Key key{*path, call.holder.process};
  const Observation* known = table_.find(key);
  const bool may_grow =
      suits_an_appender(call) && (known == nullptr || known->seen.may_grow() ||
                                  !(known->has_file() || known->seen.began_empty()));
  see_file(key, file, [&](Observation& observation, const FileView& view) {
    observation.seen.set_may_grow(may_grow);
    if (may_grow && call.code() == PERDURE_OP_STAT) {
      // Growth before now was no news.
      if (observation.ignores_growth()) observation.has_differed = false;
      observation.seen.set_has_told_size(true);
    }
    if (!may_grow) more(observation, view);
  });
}

void ReadSet::see_file(const Key& key, const Inode& file, const FileWork& more) {
  if (!admit(key)) return;
  const FileView view = lookout_.view(file);
  const bool is_news = look(key, Found::of(file), [&](Observation& observation) {
    observation.see_file(view);
    more(observation, view);
  });
  if (!is_news || view.last_edit() != 0) return;
  syncs_.add(file, true);
  if (!names_object(key.path)) syncs_.add(tree_.nearest_folder(key.path), true);
}

void ReadSet::note_size(const kit::Call& call, const Inode& file) {
  see_file(call, file, [](Observation& /*observation*/, const FileView& /*view*/) {});
}

void ReadSet::note_status(const kit::Call& call, const Inode& file) {
  see_file(call, file, &Observation::see_time);
}

void ReadSet::note_bytes(const kit::Call& call, const Inode& file, std::int64_t offset,
                         std::int64_t count) {
  see_file(call, file, [&](Observation& observation, const FileView& view) {
    // The table does not count this observation's blocks until it has been updated.
    const ReadSetTable::Holder* holder = table_.holder(call.holder.process);
    const std::size_t others = holder == nullptr ? 0 : holder->blocks;
    const Blocks blocks = Blocks::holding(offset, count);
    for (std::int64_t index = blocks.first; index < blocks.end; ++index) {
      const std::size_t own = observation.blocks.size();
      if (observation.blocks.contains(index) ||
          (observation.extents.empty() && own < blocks_of_file_max &&
           own + others < blocks_of_holder_max)) {
        observation.see_block(view, index);
      }
    }
    observation.see_in_extents(view, blocks);
  });
}

void ReadSet::note_listing(const kit::Call& call, const Inode& folder) {
  const Result<std::string> path = watches(call) ? tree_.path_of(folder) : fail(ENOENT);
  if (!path || !admit({*path, call.holder.process})) return;
  const Key key{*path, call.holder.process};
  const Observation* known = table_.find(key);
  if (known != nullptr && known->seen.has_listing()) return renew(key, true);
  look(key, Found::of(folder), [&](Observation& observation) {
    observation.see_listing(lookout_.listing_of(folder, *path));
  });
  syncs_.add(folder, true);
}

bool ReadSet::has_seen_bytes(ProcessId process, const Inode& file) const {
  return std::ranges::any_of(table_.of_file(file.identity()), [&](const Key& key) {
    return key.process == process && table_.find(key)->has_bytes();
  });
}

void ReadSet::before_edit(const kit::Call& call, const Intent& edit, const Inode& file) {
  if (!has_holders() || !file.is_file() || edit.kind() == Intent::SET_MODE) return;
  if (edit.kind() == Intent::SET_TIMES) note_status(call, file);
  note_bytes(call, file, edit.offset(), std::ssize(edit.data()));
  const std::vector<Key> keys = table_.of_file(file.identity());
  if (keys.empty()) return;
  note_if_command(call, keys);
  const FileView view = lookout_.view(file);
  for (const Key& key : keys) {
    table_.update(
        key, [&](Observation& observation) { observation.expect(view, edit, log_.newest() + 1); });
  }
}

void ReadSet::before_name_change(const kit::Call& call, const Intent& change) {
  if (!has_holders()) return;
  for (const std::string& path : changed_paths(change)) {
    adjust_listings(path, -1);
    std::vector<Key> listings = table_.at(folder_of(path));
    std::erase_if(listings, [&](const Key& key) { return !table_.find(key)->seen.has_listing(); });
    note_if_command(call, listings);
    note_if_command(call, table_.within(path));
  }
  lookout_.name_changes.push_back({log_.newest() + 1, change});
}

void ReadSet::adjust_listings(const std::string& path, int times) {
  for (const Key& key : table_.at(folder_of(path))) {
    table_.update(key, [&](Observation& observation) {
      if (observation.seen.has_listing())
        observation.seen.set_listing(observation.seen.listing() + times * lookout_.share_of(path));
    });
  }
}

void ReadSet::finish_changes() {
  if (!is_following_) return;
  const EditTest is_unfinished = [&](std::int64_t number) { return log_.has(number); };
  std::vector<Edit> finished;
  for (Edit& change : std::exchange(lookout_.name_changes, {}))
    (is_unfinished(change.number) ? lookout_.name_changes : finished).push_back(std::move(change));
  // A listing that is read again has them all.
  for (const Edit& change : finished) {
    for (const std::string& path : changed_paths(change.intent)) adjust_listings(path, 1);
  }
  expects_changes_ = true;
  for (const Edit& change : finished) finish_name_change(change.intent);
  finish_edits(is_unfinished);
  expects_changes_ = false;
}

void ReadSet::finish_edits(const EditTest& is_unfinished) {
  for (const Key& key : std::set(table_.with_unfinished_edits())) {
    if (!table_.find(key)->has_finished_edit(is_unfinished) || unchecked_.contains(key)) continue;
    // The file is wherever it is open, whether or not a rename has been made yet.
    const std::vector<ObjectId> ids = objects_.ids_of(table_.find(key)->seen.identity());
    std::optional<Inode> file = lookout_.find(key.path).value_or(Found{}).inode;
    if (lookout_.is_moving(key.path) && !ids.empty()) {
      if (const Result<Inode> open = objects_.open(ids.front())) file = *open;
    }
    if (!file || !file->is_file()) {
      renew(key, false);
      continue;
    }
    const FileView view = lookout_.view(*file);
    table_.update(key,
                  [&](Observation& observation) { observation.finish_edits(view, is_unfinished); });
    if (view.last_edit() == 0) syncs_.note_synced(*file);
  }
}

// If a rename has failed, this only leaves a holder with more observations than it needs.
void ReadSet::finish_name_change(const Intent& change) {
  std::vector<std::pair<Key, Observation>> moved;
  const auto move = [&](const std::string& from, const std::string& to) {
    for (const Key& key : table_.within(from))
      moved.emplace_back(Key{*renamed(key.path, from, to), key.process}, *table_.find(key));
  };
  if (change.kind() == Intent::RENAME) move(change.source(), change.path());
  if (change.kind() == Intent::RENAME && change.flags() == RENAME_EXCHANGE)
    move(change.path(), change.source());
  for (const auto& [key, source] : moved) {
    if (!admit(key)) continue;
    table_.update(key, [&](Observation& observation) {
      observation.see_entry(source.seen.entry());
      observation.take_over(source);
    });
  }
  // The file that has lost its name may be a copy by now.
  for (const Key& key : table_.at(path_of_object(ObjectId{change.displaced().object()})))
    renew(key, false);
  for (const std::string& path : changed_paths(change)) {
    syncs_.note_synced(tree_.nearest_folder(path));
    for (const Key& key : table_.within(path)) {
      table_.update(key, [](Observation& observation) { observation.renewed_ns = 0; });
      renew(key, false);
    }
  }
}

void ReadSet::renew(const Key& key, bool is_awaited) {
  if (unchecked_.contains(key) || lookout_.is_moving(key.path)) return;
  const Result<Found> found = lookout_.find(key.path);
  if (!found) return;
  if (names_object(key.path) && !found->inode) return table_.erase(key);
  const std::int64_t changed_ns =
      found->inode ? to_ns(found->inode->status().value_or(Status{}).stx_ctime) : 0;
  const Duration now = std::chrono::system_clock::now().time_since_epoch();
  bool is_being_edited = false;
  const bool is_news = look(key, *found, [&](Observation& observation) {
    observation.looked_ns = kernel_time_ns();
    const bool is_same_file =
        !observation.has_file() || observation.seen.identity() == found->inode->identity();
    if (is_same_file && observation.renewed_ns == changed_ns) return;
    if (observation.has_file()) observation.see_again(lookout_.view(*found->inode));
    if (observation.seen.has_listing())
      observation.see_listing(lookout_.listing_of(*found->inode, key.path));
    is_being_edited = observation.has_unfinished_edits();
    observation.renewed_ns =
        std::chrono::abs(now - Duration(changed_ns)) > tick_max ? changed_ns : 0;
  });
  if (!is_news || is_being_edited) return;
  if (found->inode) syncs_.add(*found->inode, is_awaited);
  if (!names_object(key.path)) syncs_.add(tree_.nearest_folder(key.path), is_awaited);
}

void ReadSet::follow_host(std::size_t count) {
  const auto& observations = table_.observations();
  const std::size_t blocks_max = count == SIZE_MAX ? SIZE_MAX : followed_blocks_max;
  std::size_t blocks = 0;
  for (count = std::min(count, observations.size()); count > 0 && blocks < blocks_max; --count) {
    const auto next = observations.upper_bound(followed_);
    followed_ = (next == observations.end() ? observations.begin() : next)->first;
    const std::int64_t renewed_ns = observations.at(followed_).renewed_ns;
    renew(followed_, false);
    const Observation* observation = table_.find(followed_);
    if (observation != nullptr && (renewed_ns == 0 || observation->renewed_ns != renewed_ns))
      blocks += observation->blocks.size();
  }
}

void ReadSet::before_commit() {
  syncs_.run();
  table_.save();
  visitors_.save();
}

void ReadSet::after_rollback() {
  table_.load();
  load();
}

}  // namespace perdure::servers::storage
