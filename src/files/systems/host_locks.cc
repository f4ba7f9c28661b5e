#include "files/systems/host_locks.h"

#include <algorithm>

#include "base/file.h"
#include "files/saved_ranges.h"
#include "host/paths.h"
#include "host/query.h"
#include "outside/quirks.h"

namespace perdure::files {
namespace {

/// Past this, a lock's last gap grows.
constexpr int gaps_max = 32;
/// A file's times come from a clock that moves in ticks.
constexpr Duration tick = 10ms;
/// More than the image's wall clock can be ahead of the host's.
constexpr Duration clock_slack = 1s;
/// For a lock that a writer is in the way of.
constexpr Duration retry_pause = 100ms;

// Places among the numbers of an answer to `query_lock`.
constexpr int time_index = 4;
constexpr int life_index = 5;

bool is_on_database(const SavedHostLocks::Lock& lock, std::string_view path) {
  return lock.has_database() && !lock.ranges().empty() && path == lock.scope();
}

bool is_beside(const SavedHostLocks::Lock& lock, std::string_view path, std::string_view ending) {
  return path.ends_with(ending) &&
         is_on_database(lock, path.substr(0, path.size() - ending.size()));
}

bool is_log_of(const SavedHostLocks::Lock& lock, std::string_view path) {
  return is_beside(lock, path, "-wal");
}

}  // namespace

std::uint64_t HostLocks::next_id() {
  state_.set_last_id(state_.last_id() + 1);
  return state_.last_id();
}

Result<> HostLocks::take(Memo& memo, Owner owner, const LockRange& range, const std::string& path,
                         const std::function<Copy()>& copy, calls::Operation query,
                         const std::function<Result<bool>(const calls::Outcome&)>& vouches) {
  const Key key("host lock");
  const std::uint64_t asked_in =
      memo.first(Key("host lock asked in"), services_.outside.time.resumes().count);
  const auto answer = memo.ask(key, [&]() -> Result<CallId> {
    const std::uint64_t id = next_id();
    query.add_strings(std::to_string(id));
    const CallId call = TRY(services_.outside.calls.ask_host(query));
    std::ignore = memo.first(Key("host lock's ID"), id);
    if (!holds_any() && !services_.has(quirk::unchecked_read_sets)) read_set_.begin();
    // Its owner's end releases it, even if this thread never gets the answer.
    Lock& lock = *state_.add_locks();
    lock.set_id(id);
    lock.set_owner(owner);
    *lock.mutable_ranges() = save_ranges({range});
    query.set_numbers(1, 0);
    lock.set_query(query.SerializeAsString());
    return call;
  });
  const calls::Outcome& outcome = TRY(answer)->outcome;
  const Result<bool> is_kept = vouches(outcome);
  if (!is_kept && must_run_again(is_kept.error())) return blocked();
  const std::uint64_t id = memo.first(Key("host lock's ID"), 0);
  const auto lock = std::ranges::find(*state_.mutable_locks(), id, &Lock::id);
  // Another thread may have released it already.
  if (lock != state_.locks().end() && !lock->ranges().empty()) {
    lock->clear_ranges();
    if (is_kept.value_or(false)) {
      release(owner, range);
      *lock->mutable_ranges() = save_ranges({range});
      lock->set_held_in(asked_in);
      lock->set_held_at_ns(outcome.numbers(time_index) - tick.count());
      // One on some bytes guards their file, and those that continue its name, as a journal does.
      if (range.start != 0 || range.end != LockRange::no_end) lock->set_scope(path);
      if (is_sqlites(range)) {
        *lock->mutable_database() = copy();
        lock->set_process(author_.process);
      }
    }
  }
  TRY(is_kept);
  return {};
}

void HostLocks::release(Owner owner, const LockRange& range) {
  for (Lock& lock : *state_.mutable_locks()) {
    if (lock.owner() != owner) continue;
    const auto left = with_lock(restore_ranges(lock.ranges()), {F_UNLCK, range.start, range.end});
    if (left) *lock.mutable_ranges() = save_ranges(*left);
  }
}

LockRanges HostLocks::held_by(Owner owner) const {
  LockRanges held;
  for (const Lock& lock : state_.locks()) {
    if (lock.owner() == owner)
      std::ranges::copy(restore_ranges(lock.ranges()), std::back_inserter(held));
  }
  return held;
}

bool HostLocks::is_near_a_lock(std::string_view path) const {
  return std::ranges::any_of(state_.locks(), [&](const Lock& lock) {
    calls::Operation query;
    return query.ParseFromString(lock.query()) && !query.strings().empty() &&
           host::is_within(path, Path(query.strings(0)).parent_path().native());
  });
}

Result<> HostLocks::allow_reading(Memo& memo, std::string_view path,
                                  const std::vector<HostChange>& changes) {
  tidy();
  bool has_change = false;
  bool has_doubt = false;
  for (Lock& lock : *state_.mutable_locks()) {
    if (lock.ranges().empty() || !path.starts_with(lock.scope())) continue;
    if (lock.retaking() != 0) return blocked();
    // A new copy of that file, as for another connection, fits whatever is opened after it.
    if (path == lock.scope()) {
      if (!lock.is_lost()) lock.clear_gaps();
      continue;
    }
    // That lock keeps no writer from the log anyway. See `allow_open`.
    if (is_log_of(lock, path)) continue;
    for (const HostChange& change : changes) {
      if (std::ranges::any_of(lock.gaps(), [&](const auto& gap) { return change.may_lie_in(gap); }))
        (change.is_doubt ? has_doubt : has_change) = true;
    }
    if (has_change) break;
  }
  if (!has_change && (!has_doubt || TRY(is_view_current(memo)))) return {};
  return refuse(
      "a host file was refused, since it or the way to it changed while no node held the "
      "program's shared lock");
}

Result<bool> HostLocks::is_view_current(Memo& memo) {
  if (services_.has(quirk::unchecked_read_sets)) return false;
  if (std::ranges::any_of(state_.locks(), &Lock::retaking)) return blocked();
  if (std::ranges::any_of(state_.locks(), &Lock::is_lost)) return false;
  const std::uint64_t resumes = services_.outside.time.resumes().count;
  return read_set_.are_unchanged(resumes, [&](const HostReadSet::Observation& observation) {
    return memo.ask(Key("host sight", resumes, observation.SerializeAsString()),
                    [&] { return services_.outside.calls.ask_host(make_query_(observation)); });
  });
}

void HostLocks::note_answer(HostReadSet::Observation query, const calls::Outcome& outcome) {
  if (holds_any() && !services_.has(quirk::unchecked_read_sets))
    read_set_.note(std::move(query), outcome, !has_gaps());
}

void HostLocks::note_read(const std::string& path, const Status& status) {
  if (holds_any()) read_set_.note_read(path, status);
}

void HostLocks::on_thread_ended(int thread) {
  auto& uses = *state_.mutable_uses();
  const auto use = std::ranges::find(uses, thread, &Use::thread);
  if (use != uses.end()) uses.erase(use);
}

void HostLocks::note_use(std::string_view path, const Copy& copy) {
  const auto is_on_it = [&](const Lock& lock) { return is_on_database(lock, path); };
  if (std::ranges::none_of(state_.locks(), is_on_it)) return;
  auto& uses = *state_.mutable_uses();
  const auto found = std::ranges::find(uses, author_.thread, &Use::thread);
  Use& use = found != uses.end() ? *found : *uses.Add();
  use.set_thread(author_.thread);
  use.mutable_path()->assign(path);
  use.set_content(copy.content());
}

std::optional<HostLocks::Copy> HostLocks::later_locked_copy(std::string_view path,
                                                            const Copy& copy) const {
  const auto is_on_later = [&](const Lock& lock) {
    const Copy& locked = lock.database();
    return is_on_database(lock, path) && lock.process() == author_.process &&
           locked.file() == copy.file() && locked.content() != copy.content() &&
           locked.modified_ns() >= copy.modified_ns();
  };
  const auto lock = std::ranges::find_if(state_.locks(), is_on_later);
  return lock != state_.locks().end() ? std::optional(lock->database()) : std::nullopt;
}

Result<> HostLocks::allow_using(std::string_view path, const Copy& copy) {
  note_use(path, copy);
  if (!later_locked_copy(path, copy)) return {};
  return refuse(
      "a read of a host's database was refused, since that has changed after the program opened "
      "it; close all connections to it first");
}

Result<> HostLocks::allow_open(
    std::string_view path,
    const std::function<Result<std::uint64_t>(const std::string&)>& content_of) {
  const auto lock =
      std::ranges::find_if(state_.locks(), [&](const Lock& one) { return is_log_of(one, path); });
  if (lock == state_.locks().end()) return {};
  const auto use = std::ranges::find(state_.uses(), author_.thread, &Use::thread);
  const bool is_known = use != state_.uses().end() && use->path() == lock->scope();
  const std::uint64_t content = is_known ? use->content() : lock->database().content();
  if (TRY(content_of(lock->scope())) == content) return {};
  return refuse(
      "the log of a host's database was refused, since the database has changed after the program "
      "opened it; close all connections to it first");
}

bool HostLocks::is_beside_database(std::string_view path, std::string_view ending) const {
  return std::ranges::any_of(state_.locks(), [&](const Lock& lock) {
    return lock.process() == author_.process && is_beside(lock, path, ending);
  });
}

bool HostLocks::has_gaps() {
  tidy();
  return std::ranges::any_of(state_.locks(), [](const Lock& lock) { return !lock.gaps().empty(); });
}

Result<> HostLocks::refuse(const std::string& why) {
  if (reported_.insert(why).second) services_.outside.control.report(why);
  return fail(ENOLCK);
}

void HostLocks::tidy() {
  outside::Outside& outside = services_.outside;
  auto& locks = *state_.mutable_locks();
  for (auto next = locks.begin(); next != locks.end();) {
    if (!next->ranges().empty()) {
      keep(*next++);
      continue;
    }
    const Result<CallId> call = outside.calls.ask_host(
        make_operation(host::query_unlock, {}, {std::to_string(next->id())}));
    if (!call) return;
    outside.calls.forget(*call);
    if (next->retaking() != 0) outside.calls.forget(CallId{next->retaking()});
    next = locks.erase(next);
  }
  if (!locks.empty()) return;
  ways_.clear();
  read_set_.clear();
  state_.clear_uses();
}

SavedHostLocks HostLocks::save() const {
  SavedHostLocks saved = state_;
  ways_.save(saved);
  read_set_.save(saved);
  return saved;
}

void HostLocks::restore(const SavedHostLocks& saved) {
  state_ = saved;
  state_.clear_steps();
  state_.clear_observations();
  state_.clear_verdict();
  ways_.restore(saved);
  read_set_.restore(saved);
}

void HostLocks::keep(Lock& lock) {
  outside::Outside& outside = services_.outside;
  if (!lock.has_held_in()) return;
  const outside::Resumes resumes = outside.time.resumes();
  const outside::Clocks now = outside.time.last_clocks();
  if (lock.held_in() != resumes.count) {
    const bool was_held = lock.retaking() == 0 && !lock.is_lost();
    const bool has_new_gap = was_held && lock.gaps_size() < gaps_max;
    if (has_new_gap) lock.add_gaps()->set_began_ns(lock.held_at_ns());
    lock.mutable_gaps()->rbegin()->set_ended_ns(INT64_MAX);
    lock.clear_outage_ns();
    if (has_new_gap && resumes.count == lock.held_in() + 1 && lock.has_away_ns()) {
      lock.set_outage_ns(resumes.away.count() - lock.away_ns());
    }
    return retake(lock);
  }
  lock.set_away_ns(resumes.away.count());
  if (lock.retaking() != 0) return finish_retaking(lock);
  if (!lock.is_lost()) {
    lock.set_held_at_ns(std::max(lock.held_at_ns(), (now.host_wall() - clock_slack).count()));
  } else if (now.running >= Duration(lock.tried_at_ns()) + retry_pause) {
    retake(lock);
  }
}

void HostLocks::retake(Lock& lock) {
  outside::Outside& outside = services_.outside;
  if (lock.retaking() != 0) outside.calls.forget(CallId{lock.retaking()});
  calls::Operation query;
  query.ParseFromString(lock.query());
  const Result<CallId> call = outside.calls.ask_host(std::move(query));
  lock.set_retaking(call.value_or(CallId{}).value());
  lock.set_is_lost(!call);
  lock.set_held_in(outside.time.resumes().count);
  lock.set_tried_at_ns(outside.time.last_clocks().running.count());
}

// The lock passes to whatever file has its path now, as on another host.
void HostLocks::finish_retaking(Lock& lock) {
  outside::Outside& outside = services_.outside;
  const CallId call{lock.retaking()};
  const outside::Answer* answer = outside.calls.answer(call);
  if (answer == nullptr) return;
  const calls::Outcome& now = answer->outcome;
  SavedHostLocks::Gap& gap = *lock.mutable_gaps()->rbegin();
  // An idle program has taken no step for long before its node's end.
  if (lock.has_outage_ns() && now.numbers_size() > life_index) {
    const std::int64_t end_ns = now.numbers(life_index) - lock.outage_ns() - clock_slack.count();
    gap.set_began_ns(std::max(gap.began_ns(), end_ns));
  }
  const bool is_held = now.numbers_size() > time_index && now.numbers(0) == 0;
  lock.set_is_lost(!is_held && now.error() != ENOENT);
  if (!lock.is_lost()) {
    gap.set_ended_ns(is_held ? now.numbers(time_index)
                             : outside.time.last_clocks().host_wall().count());
    lock.set_held_at_ns(gap.ended_ns() - tick.count());
  }
  outside.calls.forget(call);
  lock.clear_retaking();
  lock.set_tried_at_ns(outside.time.last_clocks().running.count());
}

}  // namespace perdure::files
