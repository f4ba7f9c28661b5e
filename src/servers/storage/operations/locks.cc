#include "servers/storage/operations/locks.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "servers/storage/operations/rules.h"

namespace perdure::servers::storage {
namespace {

constexpr int format_version = 1;
constexpr const char* schema = R"(
  CREATE TABLE locks (
    object INTEGER, process BLOB, owner INTEGER, start INTEGER, finish INTEGER NOT NULL,
    type INTEGER NOT NULL, whole_file INTEGER NOT NULL, pid INTEGER NOT NULL,
    PRIMARY KEY (object, process, owner, start)) WITHOUT ROWID;
  CREATE INDEX locks_of_process ON locks (process);
)";

/// Places among the numbers of PERDURE_OP_LOCK.
constexpr int term_index = 5;
constexpr int pid_index = 6;
/// And among those of PERDURE_OP_AWAIT_LOCK.
constexpr int waiters_pid_index = 5;

std::unexpected<Error> is_locked() { return fail(EAGAIN, "the file is locked"); }

}  // namespace

Result<std::set<ObjectId>> Locks::start(kit::Context& context) {
  TRY(database_.declare("locks", format_version, schema));
  TRY(sights_.start());
  objects_.keep_paths_of([this](ObjectId id) {
    return database_.value<int>("SELECT 1 FROM locks WHERE object = ? LIMIT 1", id).has_value();
  });
  std::set<ObjectId> locked;
  database_.each<ObjectId>("SELECT object FROM locks", [&](ObjectId id) { locked.insert(id); });
  if (!locked.empty()) lender_.await_old_loans();
  TRY(retake(context, nullptr));
  return locked;
}

Result<> Locks::after_redo(kit::Context& context, const Recovery::Rewritten& rewritten) {
  return retake(context, &rewritten);
}

Result<> Locks::retake_postponed(kit::Context& context) {
  if (postponed_.empty()) return {};
  const std::set<ObjectId> files = std::exchange(postponed_, {});
  const Recovery::Rewritten rewritten;
  return retake(context, &rewritten, &files);
}

Result<> Locks::retake(kit::Context& context, const Recovery::Rewritten* rewritten,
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
      } else if (objects_.state_of(id).stamp == Objects::stamp_if_removed) {
        continue;  // Nobody else can lock it.
      } else if (losers.insert(process).second) {
        spdlog::warn("process {} loses its locks: the file of one cannot be found", process.hex());
      }
      continue;
    }
    // Lending it rights would change the times that the redo goes by.
    if (rewritten == nullptr && !may_access(*inode, R_OK | W_OK)) continue;
    // An earlier release kept no sight of the locked file, but only its size and time.
    const bool is_unseen = rewritten != nullptr && !sights_.has_noted_lock(process, id);
    const bool is_written =
        rewritten != nullptr && inode->is_file() &&
        (rewritten->contains(id) ? rewritten->at(id)
                                 : is_unseen && objects_.has_changed(id, *inode));
    if (!is_written && host_.add({id, whole_file != 0}, *inode, {type, start, end})) {
      if (is_unseen) sights_.note_locked(process, id);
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

Result<Locks::Wish> Locks::wish_of(const kit::Call& call) {
  const std::int64_t type = call.number(2);
  const LockRange range{static_cast<int>(type), static_cast<std::uint64_t>(call.number(3)),
                        static_cast<std::uint64_t>(call.number(4))};
  if ((type != F_RDLCK && type != F_WRLCK && type != F_UNLCK) || call.number(3) < 0 ||
      range.end <= range.start) {
    return fail(EINVAL, "a lock needs a type and at least one byte");
  }
  return Wish{call.number(0), call.number(1) != 0, range};
}

Result<kit::Outcome> Locks::lock(const kit::Call& call) {
  const Wish wish = TRY(wish_of(call));
  const Conflicts conflicts = find_conflicts(call, wish);
  if (conflicts.standing) return is_locked();
  const LockRanges before = held(call, wish);
  const LockRanges ranges = TRY(with_lock(before, wish.range));
  const ObjectId id{call.object.id};
  const HostLocks::Key key{id, wish.whole_file};
  std::uint64_t token = 0;
  if (wish.range.type != F_UNLCK) {
    touched_.insert(key);
    TRY(host_.add(key, TRY(objects_.open(id)), wish.range));
    token = TRY(call.context.stand(call.holder.process, Duration(call.number(term_index))));
    objects_.note_stamp(id);
  }
  if (wish.range.type != F_WRLCK) touched_.insert(key);
  evict(call.context, conflicts.lapsed);
  store(call, wish, ranges);
  if (wish.range.type != F_UNLCK) {
    sights_.note_locked(call.holder.process, id);
  } else if (!database_.value<int>("SELECT 1 FROM locks WHERE object = ? AND process = ? LIMIT 1",
                                   id, call.holder.process)) {
    sights_.note_unlocked(call.holder.process, id);
    forget_if_unlocked(call.holder.process);
  }
  if (wish.range.type != F_WRLCK) call.context.wake_all(call.object.id);
  return kit::success({static_cast<std::int64_t>(token)});
}

Result<kit::Outcome> Locks::test(const kit::Call& call) {
  const Wish wish = TRY(wish_of(call));
  Conflicts conflicts = find_conflicts(call, wish);
  if (!conflicts.standing) {
    if (const auto range = TRY(find_on_host(call, wish))) conflicts.standing = {{}, *range};
  }
  if (const auto& other = conflicts.standing) {
    return kit::success({other->range.type, static_cast<std::int64_t>(other->range.start),
                         static_cast<std::int64_t>(other->range.end),
                         other->process == call.holder.process ? other->pid : 0});
  }
  // The caller will act on their being gone, as SQLite does when it rolls back a journal.
  evict(call.context, conflicts.lapsed);
  return kit::success();
}

Result<kit::Outcome> Locks::await(const kit::Call& call) {
  const Wish wish = TRY(wish_of(call));
  LockWaits::end(call);
  if (find_conflicts(call, wish).standing) {
    // Linux looks for no deadlock among the locks of flock(2).
    const std::int64_t pid = call.number(waiters_pid_index);
    if (wish.whole_file || pid == 0) return is_locked();
    TRY(waits_.begin(call, {{call.holder.process, pid}, call.object.id, wish.range},
                     [&](const auto& wait) { return find_holders(call.context, wait); }));
    return is_locked();
  }
  if (!TRY(find_on_host(call, wish))) return kit::success();
  awaited_.insert(call.object.id);
  return is_locked();
}

Result<kit::Outcome> Locks::confirm(const kit::Call& call) {
  LockLender::Files files;
  database_.each<ObjectId, int>(
      "SELECT DISTINCT object, whole_file FROM locks WHERE process = ?",
      [&](ObjectId id, int whole_file) {
        files.push_back(host_.descriptor({id, whole_file != 0}));
      },
      call.holder.process);
  kit::Outcome outcome = kit::success();
  outcome.add_strings(lender_.offer(call.holder.process, std::move(files)));
  return outcome;
}

Result<kit::Outcome> Locks::check_gap(const kit::Call& call) {
  const Period gap{call.number(0), call.number(1)};
  TRY(sights_.check_visitor(call.holder.process, gap,
                            [&](const Inode& folder) { return gaps_.has_time_in(folder, gap); }));
  return kit::success();
}

Result<std::optional<kit::Outcome>> Locks::screen(const kit::Call& call) {
  TRY(sights_.note_call(call));
  const calls::Operation::Locks& locks = call.operation.locks();
  if (!borrower_.borrow(call)) return fail(ERESTART, "the caller's locks must be confirmed again");
  if (!locks.has_checked_gap_ns()) return std::nullopt;
  const std::optional<Period> gap = gaps_.gap_after(call.holder.process, locks.checked_gap_ns());
  if (!gap) return std::nullopt;
  kit::Outcome refusal = kit::success({gap->began_ns, gap->ended_ns});
  refusal.set_error(ERESTART);
  return refusal;
}

std::vector<LockWaits::Party> Locks::find_holders(const kit::Context& context,
                                                  const LockWaits::Wait& wait) {
  std::vector<LockWaits::Party> holders;
  database_.each<ProcessId, std::int64_t, int, std::uint64_t, std::uint64_t>(
      "SELECT process, pid, type, start, finish FROM locks WHERE object = ? AND NOT whole_file",
      [&](ProcessId process, std::int64_t pid, int type, std::uint64_t start, std::uint64_t end) {
        if (LockWaits::Party(process, pid) != wait.party && context.is_standing(process) &&
            LockRange{type, start, end}.excludes(wait.range)) {
          holders.emplace_back(process, pid);
        }
      },
      wait.object);
  return holders;
}

Result<std::optional<LockRange>> Locks::find_on_host(const kit::Call& call, const Wish& wish) {
  if (wish.range.type == F_UNLCK) return std::nullopt;
  const HostLocks::Key key{ObjectId{call.object.id}, wish.whole_file};
  touched_.insert(key);
  return host_.find_conflict(key, TRY(objects_.open(key.first)), wish.range);
}

void Locks::after_batch() {
  for (const auto& [id, whole_file] : std::exchange(touched_, {})) {
    std::vector<LockRange> ranges;
    database_.each<int, std::uint64_t, std::uint64_t>(
        "SELECT type, start, finish FROM locks WHERE object = ? AND whole_file = ?",
        [&](int type, std::uint64_t start, std::uint64_t end) {
          ranges.push_back({type, start, end});
        },
        id, whole_file);
    if (database_.status()) host_.keep_only({id, whole_file}, ranges);
  }
}

void Locks::do_chores(kit::Context& context) {
  // A copy of the root knows an open file by its size and time.
  for (const ObjectId id : host_.files()) objects_.note_stamp(id);
  sights_.follow_host();
  // The host does not say when a lock comes free.
  for (const std::uint64_t object : std::exchange(awaited_, {})) context.wake_all(object);
}

Locks::Conflicts Locks::find_conflicts(const kit::Call& call, const Wish& wish) {
  Conflicts conflicts;
  const ProcessId caller = call.holder.process;
  database_.each<ProcessId, int, std::uint64_t, std::uint64_t, std::int64_t>(
      "SELECT process, type, start, finish, pid FROM locks "
      "WHERE object = ? AND whole_file = ? AND NOT (process = ? AND owner = ?)",
      [&](ProcessId process, int type, std::uint64_t start, std::uint64_t end, std::int64_t pid) {
        const LockRange range{type, start, end};
        if (conflicts.standing || !range.excludes(wish.range)) return;
        if (process == caller || call.context.is_standing(process)) {
          conflicts.standing = {process, range, pid};
        } else {
          conflicts.lapsed.insert(process);
        }
      },
      call.object.id, wish.whole_file, caller, wish.owner);
  return conflicts;
}

void Locks::evict(kit::Context& context, const std::set<ProcessId>& processes) {
  for (const ProcessId process : processes) {
    context.revoke(process);
    release_process(context, process);
  }
}

LockRanges Locks::held(const kit::Call& call, const Wish& wish) {
  LockRanges ranges;
  database_.each<int, std::uint64_t, std::uint64_t>(
      "SELECT type, start, finish FROM locks WHERE object = ? AND process = ? AND owner = ?",
      [&](int type, std::uint64_t start, std::uint64_t end) {
        ranges.push_back({type, start, end});
      },
      call.object.id, call.holder.process, wish.owner);
  return ranges;
}

void Locks::store(const kit::Call& call, const Wish& wish, const LockRanges& ranges) {
  database_.run("DELETE FROM locks WHERE object = ? AND process = ? AND owner = ?", call.object.id,
                call.holder.process, wish.owner);
  for (const LockRange& range : ranges) {
    database_.run("INSERT INTO locks VALUES (?, ?, ?, ?, ?, ?, ?, ?)", call.object.id,
                  call.holder.process, wish.owner, range.start, range.end, range.type,
                  wish.whole_file, call.number(pid_index));
  }
}

void Locks::list(kit::Context& context, const calls::HoldingsQuery& query,
                 calls::Holdings& holdings) {
  const auto add = [&](std::uint64_t object, ProcessId process, std::int64_t owner, int type,
                       std::uint64_t start, std::uint64_t end, int whole_file) {
    if (holdings.locks_size() == calls::Holdings::locks_max) return holdings.set_is_partial(true);
    calls::Holdings::Lock& shown = *holdings.add_locks();
    shown.set_object(object);
    shown.set_process(process.bytes());
    shown.set_owner(owner);
    shown.set_whole_file(whole_file != 0);
    shown.set_exclusive(type == F_WRLCK);
    shown.set_start(start);
    shown.set_end(end);
    shown.set_lapsed(!context.is_standing(process));
  };
  const auto each = [&](const char* sql, auto key) {
    database_.each<std::uint64_t, ProcessId, std::int64_t, int, std::uint64_t, std::uint64_t, int>(
        sql, add, key);
  };
  if (const auto process = ProcessId::parse(query.process())) {
    each(
        "SELECT object, process, owner, type, start, finish, whole_file FROM locks "
        "WHERE process = ?",
        *process);
  }
  for (const std::uint64_t object : query.objects()) {
    each(
        "SELECT object, process, owner, type, start, finish, whole_file FROM locks "
        "WHERE object = ?",
        object);
  }
}

void Locks::end_process(kit::Context& context, ProcessId process) {
  release_process(context, process);
  sights_.end_visits(process);
}

void Locks::release_process(kit::Context& context, ProcessId process) {
  for (const auto& [id, whole_file] : database_.rows<ObjectId, int>(
           "DELETE FROM locks WHERE process = ? RETURNING object, whole_file", process)) {
    touched_.emplace(id, whole_file != 0);
    context.wake_all(id.value());
  }
  forget_if_unlocked(process);
}

void Locks::forget_if_unlocked(ProcessId process) {
  if (database_.value<int>("SELECT 1 FROM locks WHERE process = ? LIMIT 1", process)) return;
  sights_.forget(process);
  gaps_.forget(process);
  lender_.withdraw(process);
}

void Locks::release_all() {
  sights_.end_visits(std::nullopt);
  for (const auto& [id, whole_file, process] : database_.rows<ObjectId, int, ProcessId>(
           "DELETE FROM locks RETURNING object, whole_file, process")) {
    touched_.emplace(id, whole_file != 0);
    forget_if_unlocked(process);
  }
}

}  // namespace perdure::servers::storage
