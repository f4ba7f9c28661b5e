#include "servers/storage/operations/locks.h"

#include <fnmatch.h>

#include <cstring>

#include "base/hash.h"

namespace perdure::servers::storage {
namespace {

constexpr int format_version = 2;
constexpr const char* schema = R"(
  CREATE TABLE locks (
    object INTEGER, process BLOB, owner INTEGER, start INTEGER, finish INTEGER NOT NULL,
    type INTEGER NOT NULL, whole_file INTEGER NOT NULL, pid INTEGER NOT NULL,
    PRIMARY KEY (object, process, owner, start)) WITHOUT ROWID;
  CREATE INDEX locks_of_process ON locks (process);
)";
/// If a process is lost with its shard, its name is the only way to find that shard.
constexpr const char* to_version_2 = "ALTER TABLE locks ADD COLUMN name TEXT NOT NULL DEFAULT ''";

/// Places among the numbers of PERDURE_OP_LOCK.
constexpr int term_index = 5;
constexpr int pid_index = 6;
constexpr int would_wait_index = 7;
/// And among those of PERDURE_OP_AWAIT_LOCK.
constexpr int waiters_pid_index = 5;
constexpr int wait_number_index = 6;

std::uint64_t mark_of(const kit::Call& call, std::int64_t wait_number) {
  return hash64(call.holder.process.bytes(), wait_number);
}

std::string packed(const LockWaits::Marks& marks) {
  std::string bytes;
  for (const std::uint64_t mark : marks)
    bytes.append(reinterpret_cast<const char*>(&mark), sizeof mark);
  return bytes;
}

/// Of a call of PERDURE_OP_AWAIT_LOCK.
LockWaits::Marks marks_of(const kit::Call& call) {
  if (call.number(wait_number_index) == 0) return {};
  LockWaits::Marks marks{mark_of(call, call.number(wait_number_index))};
  std::uint64_t mark = 0;
  for (std::string_view rest = call.string(0); rest.size() >= sizeof mark;
       rest.remove_prefix(sizeof mark)) {
    std::memcpy(&mark, rest.data(), sizeof mark);
    marks.insert(mark);
  }
  return marks;
}

std::unexpected<Error> is_locked() { return fail(EAGAIN, "the file is locked"); }

}  // namespace

Result<> Locks::declare_table() {
  return database_.declare("locks", format_version, schema, {to_version_2});
}

Result<kit::Outcome> Locks::perform(const kit::Call& call) {
  switch (call.code()) {
    case PERDURE_OP_LOCK:
      return lock(call);
    case PERDURE_OP_TEST_LOCK:
      return test(call);
    case PERDURE_OP_AWAIT_LOCK & ~PERDURE_OP_WAIT_BIT:
      return await(call);
    case PERDURE_OP_AWAIT_WAITERS & ~PERDURE_OP_WAIT_BIT:
      return await_waiters(call);
    case PERDURE_OP_CONFIRM_LOCKS:
      return kit::success({},
                          {lender_.offer(call.holder.process, files_on_host(call.holder.process))});
    case PERDURE_OP_CHECK_GAP:
      TRY(check_visitor(call.holder.process, {call.number(0), call.number(1)}));
      return kit::success();
    default:
      return fail(EOPNOTSUPP, "a storage server has no operation {:#x}", call.code());
  }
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
  // One that would not wait may pass, since nobody holds the lock.
  const bool gives_way =
      call.number(would_wait_index) != 0 && turns_.is_anothers(call.object.id, wish.turn(call));
  Result<kit::Outcome> outcome = gives_way ? is_locked() : grant(call, wish);
  turns_.end(call.context, call.object.id, wish.turn(call), outcome.has_value());
  if (outcome) {
    places_.leave(call.object.id, wish.turn(call));
  } else if (outcome.error().code == EAGAIN && call.number(would_wait_index) != 0) {
    places_.on_refused(call.object.id, wish.turn(call), call.context.wall_time());
  }
  return outcome;
}

Result<kit::Outcome> Locks::grant(const kit::Call& call, const Wish& wish) {
  const Conflicts conflicts = find_conflicts(call, wish.turn(call));
  if (conflicts.standing) return is_locked();
  const LockRanges before = held(call, wish);
  const LockRanges ranges = TRY(with_lock(before, wish.range));
  const ObjectId id{call.object.id};
  const Key key = wish.key(call);
  std::uint64_t token = 0;
  if (wish.range.type != F_UNLCK) {
    const Duration term(call.number(term_index));
    TRY(take_on_host(key, wish.range, term));
    token = TRY(call.context.stand(call.holder.process, term));
  }
  if (wish.range.type != F_WRLCK) on_weakened(key);
  evict(call.context, conflicts.lapsed);
  store(call, wish, ranges);
  if (wish.range.type != F_UNLCK) {
    on_locked(call.holder.process, id);
  } else if (!database_.value<int>("SELECT 1 FROM locks WHERE object = ? AND process = ? LIMIT 1",
                                   id, call.holder.process)) {
    on_unlocked(call.holder.process, id);
    forget_if_unlocked(call.holder.process);
  }
  if (wish.range.type != F_WRLCK) call.context.wake_all(call.object.id);
  if (wish.range.type == F_UNLCK && before.empty()) return kit::success({0, 1});
  return kit::success({static_cast<std::int64_t>(token)});
}

Result<kit::Outcome> Locks::test(const kit::Call& call) {
  const Wish wish = TRY(wish_of(call));
  Conflicts conflicts = find_conflicts(call, wish.turn(call));
  if (!conflicts.standing) {
    if (const auto range = TRY(find_on_host(wish.key(call), wish.range)))
      conflicts.standing = {{}, *range};
  }
  if (const auto& other = conflicts.standing) {
    return kit::success({other->range.type, static_cast<std::int64_t>(other->range.start),
                         static_cast<std::int64_t>(other->range.end),
                         other->process == call.holder.process || other->pid < 0 ? other->pid : 0});
  }
  // The caller will act on their being gone, as SQLite does when it rolls back a journal.
  evict(call.context, conflicts.lapsed);
  return kit::success();
}

Result<kit::Outcome> Locks::await(const kit::Call& call) {
  const Wish wish = TRY(wish_of(call));
  const LockTurns::Turn turn = wish.turn(call);
  // These end with the call, or at its next try.
  auto& held = call.context.progress().emplace<std::vector<std::shared_ptr<const void>>>();
  held.push_back(places_.on_waiting(call.object.id, turn));
  if (!is_free_for(call, turn) || defers(call, turn)) {
    // Linux looks for no deadlock among the locks of flock(2).
    const std::int64_t pid = call.number(waiters_pid_index);
    if (wish.whole_file || pid == 0) return is_locked();
    held.push_back(
        TRY(waits_.begin({{call.holder.process, pid}, call.object.id, wish.range, marks_of(call)},
                         [&](const auto& wait) { return find_holders(call.context, wait); })));
    return is_locked();
  }
  if (!TRY(find_on_host(wish.key(call), wish.range))) {
    turns_.give(call.object.id, turn);
    held.clear();
    return kit::success();
  }
  on_awaited(ObjectId{call.object.id});
  return is_locked();
}

Result<kit::Outcome> Locks::await_waiters(const kit::Call& call) {
  LockWaits::Marks marks =
      waits_.marks_behind({call.holder.process, call.number(0)},
                          [&](const auto& wait) { return find_holders(call.context, wait); });
  const std::uint64_t own = mark_of(call, call.number(1));
  if (marks.contains(own)) return fail(EDEADLK, "the lock's holder waits for the caller");
  marks.erase(marks.begin(), marks.lower_bound(own));
  if (const std::string bytes = packed(marks); bytes != call.string(0))
    return kit::success({}, {bytes});
  watched_.insert(call.object.id);
  return fail(EAGAIN);
}

void Locks::do_chores(kit::Context& context) {
  turns_.do_chores(context);
  for (const std::uint64_t object : std::exchange(watched_, {})) context.wake_all(object);
}

bool Locks::is_free_for(const kit::Call& call, const LockTurns::Turn& wanted) {
  return !turns_.is_anothers(call.object.id, wanted) && !find_conflicts(call, wanted).standing;
}

bool Locks::defers(const kit::Call& call, const LockTurns::Turn& wanted) {
  if (!turns_.must_defer(call.object.id, wanted)) return false;
  const auto can_lock = [&](const LockTurns::Turn& other) {
    if (!is_free_for(call, other)) return false;
    const auto on_host = find_on_host({ObjectId{call.object.id}, other.whole_file}, other.range);
    return on_host && !*on_host;
  };
  const LockTurns::Turn* senior =
      places_.find_senior(call.object.id, wanted, call.context.wall_time(), can_lock);
  if (senior != nullptr) turns_.give(call.object.id, *senior);
  return senior != nullptr;
}

Result<std::optional<kit::Outcome>> Locks::screen(const kit::Call& call) {
  TRY(note_call(call));
  const calls::Operation::Locks& locks = call.operation.locks();
  if (!borrower_.borrow(call)) return fail(ERESTART, "the caller's locks must be confirmed again");
  if (!locks.has_checked_gap_ns()) return std::nullopt;
  const std::optional<Period> gap = gap_after(call.holder.process, locks.checked_gap_ns());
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

Locks::Conflicts Locks::find_conflicts(const kit::Call& call, const LockTurns::Turn& wanted) {
  Conflicts conflicts;
  database_.each<ProcessId, int, std::uint64_t, std::uint64_t, std::int64_t>(
      "SELECT process, type, start, finish, pid FROM locks "
      "WHERE object = ? AND whole_file = ? AND NOT (process = ? AND owner = ?)",
      [&](ProcessId process, int type, std::uint64_t start, std::uint64_t end, std::int64_t pid) {
        const LockRange range{type, start, end};
        if (conflicts.standing || !range.excludes(wanted.range)) return;
        if (process == wanted.process || call.context.is_standing(process)) {
          conflicts.standing = {process, range, pid};
        } else {
          conflicts.lapsed.insert(process);
        }
      },
      call.object.id, wanted.whole_file, wanted.process, wanted.owner);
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
  database_.defer("DELETE FROM locks WHERE object = ? AND process = ? AND owner = ?",
                  call.object.id, call.holder.process, wish.owner);
  for (const LockRange& range : ranges) {
    database_.defer("INSERT INTO locks VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)", call.object.id,
                    call.holder.process, wish.owner, range.start, range.end, range.type,
                    wish.whole_file, call.number(pid_index), std::string(call.process_name));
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
  if (query.has_takers()) {
    database_.each<ProcessId, std::string>(
        "SELECT process, max(name) FROM locks WHERE length(name) > 0 GROUP BY process",
        [&](ProcessId process, const std::string& name) {
          if (::fnmatch(query.takers().c_str(), name.c_str(), 0) != 0) return;
          if (holdings.takers_size() == calls::Holdings::takers_max)
            return holdings.set_is_partial(true);
          calls::Holdings::Taker& taker = *holdings.add_takers();
          taker.set_process(process.bytes());
          taker.set_name(name);
        });
  }
  for (const std::uint64_t object : query.objects()) {
    each(
        "SELECT object, process, owner, type, start, finish, whole_file FROM locks "
        "WHERE object = ?",
        object);
  }
}

void Locks::release_process(kit::Context& context, ProcessId process) {
  turns_.end_all_of(context, process);
  places_.leave_all(process);
  if (Borrowers borrowers = lender_.withdraw(process); borrowers.are_any_left())
    keep_on_host(process, std::move(borrowers));
  const auto released = database_.rows<ObjectId, int>(
      "SELECT object, whole_file FROM locks WHERE process = ?", process);
  if (!released.empty()) database_.defer("DELETE FROM locks WHERE process = ?", process);
  for (const auto& [id, whole_file] : released) {
    on_weakened({id, whole_file != 0});
    context.wake_all(id.value());
  }
  forget_if_unlocked(process);
}

void Locks::forget_if_unlocked(ProcessId process) {
  if (database_.value<int>("SELECT 1 FROM locks WHERE process = ? LIMIT 1", process)) return;
  forget(process);
  lender_.withdraw(process);
}

void Locks::release_all() {
  for (const auto& [id, whole_file, process] : database_.rows<ObjectId, int, ProcessId>(
           "DELETE FROM locks RETURNING object, whole_file, process")) {
    on_weakened({id, whole_file != 0});
    forget_if_unlocked(process);
  }
}

}  // namespace perdure::servers::storage
