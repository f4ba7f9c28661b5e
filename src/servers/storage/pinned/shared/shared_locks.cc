#include "servers/storage/pinned/shared/shared_locks.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "calls/no_term.h"
#include "servers/storage/operations/rules.h"
#include "servers/storage/pinned/shared/host_waiters.h"

namespace perdure::servers::storage {
namespace {

/// A lease is renewed eight times in a term, so this much is always left of the latest one.
Duration stay_for(Duration term) { return term - term / 8; }

/// A holder confirms its locks before it changes anything elsewhere.
bool heralds_change(const kit::Call& call) {
  switch (call.code()) {
    case PERDURE_OP_CONFIRM_LOCKS:
      return true;
    case PERDURE_OP_OPEN:
      return (call.number(0) & (O_CREAT | O_TRUNC)) != 0;
    case PERDURE_OP_LOCK:
    case PERDURE_OP_SNAPSHOT:
    case PERDURE_OP_GUARD:
      return false;
    default:
      return (call.code() & PERDURE_OP_READ_BIT) == 0;
  }
}

bool has_only_kept_link(Objects& objects, ObjectId id) {
  const Result<Inode> file = objects.is_kept(id) ? objects.open_kept(id) : fail(ENOENT);
  return file && file->is_file() && file->first_status().stx_nlink == 1;
}

}  // namespace

Result<std::set<ObjectId>> SharedLocks::start(kit::Context& context) {
  TRY(declare_table());
  TRY(read_set_.start());
  objects_.keep_paths_of([this](ObjectId id) {
    return database_.value<int>("SELECT 1 FROM locks WHERE object = ? LIMIT 1", id).has_value();
  });
  std::set<Key> without_changes;
  for (auto inherited = TRY(custody_.inherit()); auto& [note, file] : inherited) {
    const Key key{ObjectId{note.object}, note.is_whole_file != 0};
    if (note.kind == CustodyNote::Kind::keep) without_changes.insert(key);
    host_.inherit(key, std::move(file));
    stays_[key] = note.stay;
    touched_.insert(key);
  }
  std::set<ObjectId> locked;
  std::map<ProcessId, bool> has_gap;
  for (const auto& [id, whole_file, process] :
       database_.rows<ObjectId, int, ProcessId>("SELECT object, whole_file, process FROM locks")) {
    locked.insert(id);
    const Key key{id, whole_file != 0};
    if (!has_kept_host_out(key)) unchecked_.insert(key);
    has_gap[process] |= unchecked_.contains(key);
    // Only the custodian remembers that a holder has changed nothing.
    if (!without_changes.contains(key)) changers_.insert(process);
  }
  for (const auto& [process, has_one] : has_gap) {
    if (!has_one) read_set_.spare(process);
  }
  TRY(unchecked_.empty() ? lender_.adopt_old_loans() : lender_.await_old_loans());
  TRY(retake(context, nullptr));
  return locked;
}

// A lock on a missing disk is let go, and one on the original does not guard a copy in its place.
bool SharedLocks::has_kept_host_out(Key key) {
  const ObjectId id = key.first;
  if (!stays_.contains(key)) return false;
  if (objects_.is_kept(id)) return true;
  const Result<Inode> inode = objects_.open(id);
  if (!inode) return objects_.state_of(id).stamp == Objects::stamp_if_removed;
  host_.drop_unless_of(key, *inode);
  return !host_.descriptor(key).expired();
}

Result<> SharedLocks::after_redo(kit::Context& context, const Recovery::Rewritten& rewritten) {
  return retake(context, &rewritten);
}

Result<> SharedLocks::retake_postponed(kit::Context& context) {
  if (postponed_.empty()) return {};
  const std::set<ObjectId> files = std::exchange(postponed_, {});
  const Recovery::Rewritten rewritten;
  return retake(context, &rewritten, &files);
}

Result<> SharedLocks::retake(kit::Context& context, const Recovery::Rewritten* rewritten,
                             const std::set<ObjectId>* only) {
  std::set<ProcessId> losers;
  for (const auto& [id, process, whole_file, type, start, end] :
       database_.rows<ObjectId, ProcessId, int, int, std::uint64_t, std::uint64_t>(
           "SELECT object, process, whole_file, type, start, finish FROM locks")) {
    if (only != nullptr && !only->contains(id)) continue;
    const auto inode = objects_.open(id);
    // The redo may yet give it its name.
    if (!inode && rewritten == nullptr) continue;
    if (!inode) {
      if (disks_.is_on_missing_disk(id)) {
        postponed_.insert(id);
        // An inherited descriptor would keep a dead disk from being unmounted.
        host_.keep_only({id, whole_file != 0}, {});
        touched_.insert({id, whole_file != 0});
      } else if (objects_.state_of(id).stamp == Objects::stamp_if_removed) {
        continue;  // Nobody else can lock it.
      } else if (losers.insert(process).second) {
        spdlog::warn("process {} loses its locks: the file of one cannot be found", process.hex());
      }
      continue;
    }
    // Lending it rights would change the times that the redo goes by.
    if (rewritten == nullptr && !may_access(*inode, R_OK | W_OK)) continue;
    // An earlier release kept no observation of the locked file, but only its size and time.
    const bool is_unseen = rewritten != nullptr && !read_set_.has_noted_lock(process, id);
    const bool is_written =
        rewritten != nullptr && inode->is_file() && !read_set_.is_spared(process) &&
        (rewritten->contains(id) ? rewritten->at(id)
                                 : is_unseen && objects_.has_changed(id, *inode));
    const Key key{id, whole_file != 0};
    // A kept file may be a copy of the one that the host's programs have open.
    if (!objects_.is_kept(id)) host_.drop_unless_of(key, *inode);
    touched_.insert(key);
    if (!is_written && host_.add(key, *inode, {type, start, end})) {
      if (is_unseen) read_set_.note_locked(process, id);
      continue;
    }
    if (!losers.insert(process).second) continue;
    spdlog::warn("process {} loses its locks: another program has {} {} while this server was down",
                 process.hex(), is_written ? "written to" : "locked",
                 inode->real_path().value_or("a file"));
  }
  evict(context, losers);
  losers_.merge(losers);
  return database_.status();
}

void SharedLocks::after_batch() {
  if (read_set_.has_checked_all()) touched_.merge(std::exchange(unchecked_, {}));
  std::erase_if(removed_, [&](const Key& key) {
    if (objects_.is_kept(key.first)) return false;
    touched_.insert(key);
    return true;
  });
  for (const ProcessId process : std::exchange(finished_, {})) {
    if (!database_.value<int>("SELECT 1 FROM locks WHERE process = ? LIMIT 1", process))
      changers_.erase(process);
  }
  for (const auto& [id, whole_file] : std::exchange(touched_, {})) {
    std::vector<LockRange> ranges;
    bool guards_changes = false;
    database_.each<ProcessId, int, std::uint64_t, std::uint64_t>(
        "SELECT process, type, start, finish FROM locks WHERE object = ? AND whole_file = ?",
        [&](ProcessId process, int type, std::uint64_t start, std::uint64_t end) {
          ranges.push_back({type, start, end});
          guards_changes |= changers_.contains(process);
        },
        id, whole_file);
    for (const Lent& lent : lent_) {
      for (const auto& [key, range] : lent.ranges) {
        if (key == Key{id, whole_file}) ranges.push_back(range);
      }
    }
    const Key key{id, whole_file};
    if (ranges.empty() && has_only_kept_link(objects_, id)) {
      removed_.insert(key);
      continue;
    }
    if (database_.status()) host_.keep_only(key, ranges);
    if (unchecked_.contains(key)) {
      custody_.keep({id.value(), whole_file}, {}, {});
      continue;
    }
    const std::weak_ptr<const Fd> file = host_.descriptor(key);
    // The table has no terms, so a lock that the custodian has not passed on is taken to have none.
    const auto stay = stays_.try_emplace(key, stay_for(calls::no_term)).first;
    custody_.keep({id.value(), whole_file}, file, stay->second, guards_changes);
    if (file.expired()) stays_.erase(stay);
  }
}

void SharedLocks::keep_on_host(ProcessId process, Borrowers&& borrowers) {
  Lent& lent = lent_.emplace_back(std::move(borrowers));
  database_.each<ObjectId, int, int, std::uint64_t, std::uint64_t>(
      "SELECT object, whole_file, type, start, finish FROM locks WHERE process = ?",
      [&](ObjectId id, int whole_file, int type, std::uint64_t start, std::uint64_t end) {
        lent.ranges.emplace(Key{id, whole_file != 0}, LockRange{type, start, end});
      },
      process);
}

void SharedLocks::yield_to_host(kit::Context& context) {
  std::vector<ProcessId> lapsed;
  database_.each<ProcessId>("SELECT DISTINCT process FROM locks", [&](ProcessId process) {
    if (!context.is_standing(process)) lapsed.push_back(process);
  });
  if (lapsed.empty()) return;
  const HostWaiters waiters;
  std::set<ProcessId> losers;
  for (const ProcessId process : lapsed) {
    database_.each<ObjectId, int, int, std::uint64_t, std::uint64_t>(
        "SELECT object, whole_file, type, start, finish FROM locks WHERE process = ?",
        [&](ObjectId id, int whole_file, int type, std::uint64_t start, std::uint64_t end) {
          const auto file = host_.descriptor({id, whole_file != 0}).lock();
          if (file && waiters.wait_for(*file, whole_file != 0, {type, start, end}))
            losers.insert(process);
        },
        process);
  }
  evict(context, losers);
}

void SharedLocks::do_chores(kit::Context& context) {
  Locks::do_chores(context);
  yield_to_host(context);
  std::erase_if(lent_, [&](Lent& lent) {
    if (lent.borrowers.are_any_left()) return false;
    for (const auto& [key, range] : lent.ranges) touched_.insert(key);
    return true;
  });
  custody_.do_chores();
  // The host may have given one a name again.
  touched_.merge(std::exchange(removed_, {}));
  // A copy of the root knows an open file by its size and time.
  for (const ObjectId id : host_.files()) objects_.note_stamp(id);
  read_set_.follow_host();
  // The host does not say when a lock comes free.
  for (const std::uint64_t object : std::exchange(awaited_, {})) context.wake_all(object);
}

Result<> SharedLocks::take_on_host(Key key, const LockRange& range, Duration term) {
  if (!host_.has_room_for(key))
    return fail(ENOLCK, "locked files have half of this server's descriptors");
  touched_.insert(key);
  TRY(host_.add(key, TRY(objects_.open(key.first)), range));
  stays_[key] = std::max(stays_[key], stay_for(term));
  return {};
}

Result<std::optional<LockRange>> SharedLocks::find_on_host(Key key, const LockRange& range) {
  if (range.type == F_UNLCK) return std::nullopt;
  touched_.insert(key);
  return host_.find_conflict(key, TRY(objects_.open(key.first)), range);
}

LockLender::Files SharedLocks::files_on_host(ProcessId process) {
  LockLender::Files files;
  database_.each<ObjectId, int>(
      "SELECT DISTINCT object, whole_file FROM locks WHERE process = ?",
      [&](ObjectId id, int whole_file) {
        files.push_back(host_.descriptor({id, whole_file != 0}));
      },
      process);
  return files;
}

void SharedLocks::on_locked(ProcessId process, ObjectId id) {
  objects_.note_stamp(id);
  read_set_.note_locked(process, id);
}

Result<> SharedLocks::note_call(const kit::Call& call) {
  const ProcessId process = call.holder.process;
  if (call.operation.lease_token() != 0 && heralds_change(call) &&
      changers_.insert(process).second) {
    for (const auto& [id, whole_file] : database_.rows<ObjectId, int>(
             "SELECT DISTINCT object, whole_file FROM locks WHERE process = ?", process))
      custody_.note_change_under({id.value(), whole_file});
  }
  return read_set_.note_call(call);
}

void SharedLocks::forget(ProcessId process) {
  if (changers_.contains(process)) finished_.insert(process);
  read_set_.forget(process);
  gaps_.forget(process);
}

Result<> SharedLocks::check_visitor(ProcessId process, Period gap) {
  return read_set_.check_visitor(
      process, gap, [&](const Inode& folder) { return gaps_.has_time_in(folder, gap); });
}

}  // namespace perdure::servers::storage
