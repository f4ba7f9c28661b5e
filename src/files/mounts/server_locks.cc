#include "files/mounts/server_locks.h"

#include <algorithm>

#include "files/mounts/locked_work.h"
#include "files/saved_ranges.h"
#include "files/write_behind/write_behind.h"
#include "outside/lock_term.h"
#include "outside/quirks.h"
#include "perdure/ops.h"

namespace perdure::files {
namespace {

calls::Operation about_lock(std::uint32_t code, LockOwner owner, bool whole_file, LockRange range) {
  return make_operation(
      code, {static_cast<std::int64_t>(owner.value()), whole_file ? 1 : 0, range.type,
             static_cast<std::int64_t>(range.start), static_cast<std::int64_t>(range.end)});
}

bool are_sqlites(const LockRanges& held) { return std::ranges::any_of(held, is_sqlites); }

/// Of an unlock.
bool shows_loss(const calls::Outcome& outcome) {
  return outcome.error() == ESTALE || outcome.numbers_size() > 1;
}

/// Of a check. Any other error, such as a dead disk's, says nothing about the locks.
bool denies_lease(const calls::Outcome& outcome) {
  return outcome.error() == ENOLCK || (outcome.error() == ESTALE && !outcome.spares_handle());
}

constexpr Duration letting_go_patience = 10s;

/// In a Memo: the number of the first request for a lock, which also names the wait for it.
const Key first_request("first lock request");

constexpr auto has_left = [](const auto& entry) { return entry.second.has_left; };

}  // namespace

LockOwner ServerLocks::add_owner(HandleId handle, bool whole_file) {
  if (survives_losses()) work().on_asked();
  last_owner_ = last_owner_.next();
  owners_[last_owner_] = {handle, whole_file};
  return last_owner_;
}

void ServerLocks::drop_owner(LockOwner owner) {
  Owner& leaver = owners_.at(owner);
  leaver.has_left = true;
  if (!leaver.held.empty() || leaver.unread_requests > 0)
    leaver.release = services_.last_release = services_.last_release.next();
  survey_.reset();
  work().on_closed({device_, owner.value()});
  if (services_.write_behind != nullptr) leaver.last_write = services_.write_behind->newest();
}

bool ServerLocks::uses(HandleId handle) const {
  return std::ranges::any_of(owners_, [&](const auto& one) { return one.second.handle == handle; });
}

bool ServerLocks::holds_sqlites(HandleId handle) const {
  return std::ranges::any_of(owners_, [&](const auto& one) {
    const Owner& owner = one.second;
    return (owner.handle == handle || owner.taker == services_.author.thread) &&
           are_sqlites(owner.held);
  });
}

bool ServerLocks::has_sqlites(HandleId handle) const {
  return std::ranges::any_of(owners_, [&](const auto& one) {
    return one.second.handle == handle && are_sqlites(one.second.held);
  });
}

bool ServerLocks::holds_any_of_sqlites() const {
  return std::ranges::any_of(owners_, [](const auto& one) { return are_sqlites(one.second.held); });
}

const ServerLocks::Survey& ServerLocks::survey() const {
  if (survey_) return *survey_;
  Survey found;
  std::uint64_t holders_token = 0;
  for (const auto& [id, owner] : owners_) {
    found.has_leaver |= owner.has_left;
    if (owner.held.empty()) continue;
    if (found.oldest_token == 0 || owner.token < found.oldest_token)
      found.oldest_token = owner.token;
    if (owner.has_left || (found.first_holder && owner.token >= holders_token)) continue;
    found.first_holder = found.first_holder.value_or(id);
    found.oldest_holder = id;
    holders_token = owner.token;
  }
  return survey_.emplace(found);
}

std::uint64_t ServerLocks::token() const { return survey().oldest_token; }

bool ServerLocks::survives_losses() const { return services_.has(quirk::survived_lock_losses); }

void ServerLocks::on_lease_ended(std::uint64_t token) {
  is_lost_ |= !survives_losses() && std::ranges::any_of(owners_, [&](const auto& one) {
    return !one.second.held.empty() && one.second.token == token;
  });
}

std::unexpected<Error> ServerLocks::on_refused(const calls::Outcome& refusal) {
  if (survives_losses()) return await_letting_go();
  is_lost_ |= denies_lease(refusal);
  return fail(EIO);
}

void ServerLocks::on_released(LockOwner id, const Owner& owner, const calls::Outcome& outcome,
                              bool is_last) {
  if (is_last) work().end({device_, id.value()}, shows_loss(outcome));
  is_lost_ |= !survives_losses() && denies_lease(outcome) && !owner.held.empty();
}

// That the server has nothing to release proves no loss: it may have run an earlier unlock, whose
// thread died or has yet to read the answer.
void ServerLocks::stamp_release(const Owner& owner, calls::Operation& operation) const {
  if (!survives_losses() && !owner.held.empty()) operation.set_lease_token(owner.token);
}

Result<> ServerLocks::set(Memo& memo, LockOwner id, std::uint64_t domain, const RecordLock& lock,
                          bool waits) {
  if (WriteBehind* old = services_.write_behind) TRY(old->wait_for_preceding(memo, device_));
  if (changes_.has_abandoned(device_)) return blocked();
  TRY(wait_for_releases(memo));
  const Owner& owner = owners_.at(id);
  // The wait itself takes nothing, so a signal may end it, and the handle's calls pass it.
  while (true) {
    const Result<> taken = try_to_set(memo, id, domain, lock, waits);
    if (taken || taken.error().code != EAGAIN || !waits) return taken;
    const std::vector<ServerLocks*> others = others_in_reach(id, lock);
    const auto freed = memo.ask(Key("await lock"), [&] {
      calls::Operation wait = about_lock(PERDURE_OP_AWAIT_LOCK, id, owner.whole_file, lock);
      if (!services_.has(quirk::unconfirmed_locks)) wait.add_numbers(std::max(lock.pid, 0));
      if (!others.empty()) {
        wait.add_numbers(static_cast<std::int64_t>(memo.first(first_request, 0)));
        std::string& marks = *wait.add_strings();
        for (const ServerLocks* other : others) {
          if (const std::string* some = memo.note(other->marks_key())) marks += *some;
        }
      }
      return call(owner.handle, std::move(wait));
    });
    if (!freed && freed.error().code == blocked_code) {
      bool has_news = false;
      for (ServerLocks* other : others) has_news |= TRY(other->follow_waiters(memo, lock.pid));
      if (!has_news) return waiting();
    } else {
      TRY(outcome_of(*TRY(freed)));
    }
    memo.forget_calls();
  }
}

const ServerLocks::Owner* ServerLocks::any_holder_of_records() const {
  for (const auto& [id, owner] : owners_) {
    if (!owner.whole_file && !owner.has_left && !owner.held.empty()) return &owner;
  }
  return nullptr;
}

std::vector<ServerLocks*> ServerLocks::others_in_reach(LockOwner id, const RecordLock& lock) {
  std::vector<ServerLocks*> others;
  if (owners_.at(id).whole_file || lock.pid <= 0 || services_.has(quirk::deadlocks_across_servers))
    return others;
  for (auto& [server, other] : all_) {
    if (&other != this && other.any_holder_of_records() != nullptr) others.push_back(&other);
  }
  return others;
}

Result<bool> ServerLocks::follow_waiters(Memo& memo, int pid) {
  const auto answer = memo.ask(Key("await waiters", device_), [&] {
    const std::string* known = memo.note(marks_key());
    const auto number = static_cast<std::int64_t>(memo.first(first_request, 0));
    return services_.outside.calls.call(
        any_holder_of_records()->handle,
        make_operation(PERDURE_OP_AWAIT_WAITERS, {pid, number}, {known != nullptr ? *known : ""}));
  });
  if (!answer) return false;
  const calls::Outcome& outcome = (*answer)->outcome;
  if (outcome.error() == EDEADLK) return fail(EDEADLK);
  if (outcome.error() != 0 || outcome.strings().empty()) return false;
  memo.set_note(marks_key(), outcome.strings(0));
  return true;
}

Result<> ServerLocks::try_to_set(Memo& memo, LockOwner id, std::uint64_t domain,
                                 const RecordLock& lock, bool waits) {
  Owner& owner = owners_.at(id);
  const bool unlocks = lock.type == F_UNLCK;
  LockRanges held = TRY(with_lock(owner.held, lock));
  // An answer that is read after a resume may be a grant from before it, which has since lapsed.
  const std::uint64_t asked_in =
      memo.first(Key("lock asked in"), services_.outside.time.resumes().count);
  const Key is_unread("lock request is unread");
  const outside::Answer* answer =
      TRY(memo.ask(Key("lock", id.value(), lock.type), [&]() -> Result<CallId> {
        if (lock.type != F_WRLCK && has_strays(owner)) return blocked();
        calls::Operation operation = about_lock(PERDURE_OP_LOCK, id, owner.whole_file, lock);
        const Duration term = services_.has(quirk::default_lock_term)
                                  ? outside::old_lock_term(services_.spec)
                                  : outside::lock_term(services_.spec);
        operation.add_numbers(term.count());
        operation.add_numbers(lock.pid);
        if (waits && !unlocks && !services_.has(quirk::unordered_lock_waits))
          operation.add_numbers(1);
        unlocks ? stamp_release(owner, operation) : stamp(operation);
        const CallId call = TRY(services_.outside.calls.call(owner.handle, operation));
        if (owner.held.empty()) owner.first_grant = call;
        if (waits) std::ignore = memo.first(first_request, call.value());
        if (!unlocks) {
          ++owner.unread_requests;
          memo.set_note(is_unread, {});
        }
        return call;
      }));
  if (!unlocks) {
    const int error = answer->outcome.error();
    if (memo.note(is_unread) != nullptr && (error == 0 || error == EAGAIN)) {
      --owner.unread_requests;
      memo.drop(is_unread);
    }
    const calls::Outcome& outcome = *TRY(outcome_of(*answer));
    if (outcome.numbers().empty()) return fail(EIO);
    if (!holds_any()) confirmed_in_ = asked_in;
    for (auto& [server, other] : all_) {
      if (&other != this && !other.has_any_elsewhere()) other.is_visited_ = false;
    }
    if (owner.held.empty()) {
      owner.token = outcome.numbers(0);
      owner.taker = services_.author.thread;
      owner.awaited_until = {};
      work().begin({device_, id.value()}, domain, owner.handle.value());
    }
  } else {
    on_released(id, owner, answer->outcome, held.empty());
  }
  owner.held = std::move(held);
  survey_.reset();
  return {};
}

Result<std::optional<RecordLock>> ServerLocks::find_conflict(Memo& memo, HandleId handle,
                                                             LockOwner id, LockRange wanted) {
  TRY(wait_for_releases(memo));
  const outside::Answer* answer = TRY(memo.ask(Key("test lock"), [&] {
    return call(handle, about_lock(PERDURE_OP_TEST_LOCK, id, false, wanted));
  }));
  const auto& found = TRY(outcome_of(*answer))->numbers();
  if (found.size() < 4) return std::nullopt;
  return RecordLock{{static_cast<int>(found[0]), static_cast<std::uint64_t>(found[1]),
                     static_cast<std::uint64_t>(found[2])},
                    static_cast<int>(found[3])};
}

bool ServerLocks::is_releasing() const { return survey().has_leaver; }

bool ServerLocks::is_releasing(Releases releases) const {
  return is_releasing() && std::ranges::any_of(owners_, [&](const auto& one) {
           return one.second.has_left && releases.has(one.second.release);
         });
}

Result<> ServerLocks::wait_for_releases(Memo& memo) {
  if (!is_releasing()) return {};
  // Later owners do not count, so that a busy neighbour cannot hold this call up for ever.
  const LockOwner last{memo.first(Key("last lock owner"), last_owner_.value())};
  if (std::any_of(owners_.begin(), owners_.upper_bound(last), has_left)) return blocked();
  return {};
}

Result<CallId> ServerLocks::call(HandleId handle, calls::Operation operation) {
  if (changes_.has_abandoned(device_)) return blocked();
  stamp(operation);
  const bool is_visit = has_any_elsewhere() && !services_.has(quirk::unchecked_read_sets);
  if (is_visit && !std::exchange(is_visited_, true)) ++span_;
  if (span_ != 0) {
    operation.mutable_locks()->set_span(span_);
    operation.mutable_locks()->set_has_any_elsewhere(is_visit);
  }
  return services_.outside.calls.call(handle, operation);
}

bool ServerLocks::has_any_elsewhere() const {
  return std::ranges::any_of(
      all_, [&](const auto& one) { return &one.second != this && one.second.holds_any(); });
}

bool ServerLocks::has_visited_others() const {
  return any_holder() != nullptr && std::ranges::any_of(all_, [&](const auto& one) {
           return &one.second != this && one.second.is_visited_;
         });
}

void ServerLocks::guard(calls::Operation& operation) const {
  const Owner* holder = any_holder();
  if (holder == nullptr || services_.has(quirk::unguarded_writes)) return;
  calls::Operation::Guard& guard = *operation.add_guards();
  guard.set_server(server());
  guard.set_token(holder->token);
}

Result<CallId> ServerLocks::change(HandleId handle, calls::Operation operation,
                                   const Confirmation& others) {
  for (const auto& [server, other] : all_) {
    if (&other != this) other.guard(operation);
  }
  for (const std::string& proof : others.proofs) {
    operation.mutable_locks()->add_proofs(proof);
    operation.mutable_locks()->set_refusals(others.refusals);
  }
  if (has_visited_others()) operation.mutable_locks()->set_checked_gap_ns(checked_gap_ns_);
  return call(handle, std::move(operation));
}

Result<std::string> ServerLocks::check_gaps(Memo& memo, Key round) {
  while (const Owner* holder = any_holder()) {
    const Key key("check gaps", round.value(), holder->handle.value(), holder->token,
                  services_.outside.time.resumes().count, checked_gap_ns_);
    const auto confirm = [&] {
      calls::Operation operation = make_operation(PERDURE_OP_CONFIRM_LOCKS);
      operation.set_lease_token(holder->token);
      if (has_visited_others()) operation.mutable_locks()->set_checked_gap_ns(checked_gap_ns_);
      return services_.outside.calls.call(holder->handle, operation);
    };
    const calls::Outcome& outcome = TRY(memo.ask(key, confirm))->outcome;
    if (outcome.error() == 0) return outcome.strings().empty() ? "" : outcome.strings(0);
    if (!is_refusal(outcome.error()) || outcome.numbers_size() < 2) return on_refused(outcome);
    for (auto& [server, other] : all_) {
      if (&other == this || !other.is_visited_ || TRY(other.has_no_change_in(memo, outcome)))
        continue;
      if (survives_losses()) return await_letting_go();
      is_lost_ = true;
      return fail(EIO);
    }
    checked_gap_ns_ = outcome.numbers(1);
  }
  return {};
}

Result<bool> ServerLocks::has_no_change_in(Memo& memo, const calls::Outcome& refusal) {
  const auto check = [&]() -> Result<CallId> {
    for (const auto& root : roots_) {
      const Result<HandleId> handle = root();
      if (!handle && !must_run_again(handle.error())) continue;
      return call(TRY(handle),
                  make_operation(PERDURE_OP_CHECK_GAP, {refusal.numbers(0), refusal.numbers(1)}));
    }
    return fail(EIO);
  };
  return TRY(memo.ask(Key("check gap", device_, refusal.numbers(1)), check))->outcome.error() == 0;
}

Result<> ServerLocks::confirm(Memo& memo, HandleId handle) {
  const std::uint64_t resumes = services_.outside.time.resumes().count;
  if (!holds_any() || confirmed_in_ == resumes) return {};
  const outside::Answer* answer = TRY(memo.ask(Key("confirm locks", resumes), [&] {
    return call(handle, make_operation(PERDURE_OP_PROBE));
  }));
  TRY(outcome_of(*answer));
  confirmed_in_ = resumes;
  return {};
}

const ServerLocks::Owner* ServerLocks::any_holder() const {
  const std::optional<LockOwner> holder =
      services_.has(quirk::forgotten_lock_losses) ? survey().first_holder : survey().oldest_holder;
  return holder ? &owners_.at(*holder) : nullptr;
}

bool ServerLocks::needs_confirming() const {
  return !services_.has(quirk::unconfirmed_locks) && any_holder() != nullptr;
}

const std::string& ServerLocks::server() const {
  return std::ranges::find(all_, this, [](const auto& one) { return &one.second; })->first;
}

Result<std::string> ServerLocks::confirm_for_elsewhere(Memo& memo, Key round) {
  if (is_lost_) return fail(EIO);
  TRY(check_released(memo));
  if (!needs_confirming()) {
    // A lock that has been closed is not known to have lasted until its release is answered.
    TRY(confirm_for_output(memo));
    return {};
  }
  if (services_.has(quirk::unchecked_read_sets)) {
    TRY(confirm_unless_fresh(memo));
    return {};
  }
  Result<std::string> proof = check_gaps(memo, round);
  if (memo.has_calls() && work().includes_caller(device_))
    std::ignore = memo.first(losses_key(), work().losses());
  return proof;
}

Result<> ServerLocks::confirm_for_output(Memo& memo) {
  if (is_lost_) return fail(EIO);
  const std::uint64_t held = token();
  if (held == 0 || survives_losses()) return {};
  outside::Outside& outside = services_.outside;
  const Key key("confirm for output", device_, held, outside.time.resumes().count, memo.progress());
  // A system call may be attempted any number of times, and must log this only once.
  const Key freshness("is fresh", key.value());
  const bool is_fresh =
      memo.note(freshness) == nullptr && outside.host.read_lease_is_fresh(server(), held);
  if (memo.first(freshness, is_fresh ? 1 : 0) != 0) return {};
  const auto probe = [&] {
    const auto has_it = [&](const auto& one) { return one.second.token == held; };
    calls::Operation operation = make_operation(PERDURE_OP_PROBE);
    operation.set_lease_token(held);
    return outside.calls.call(std::ranges::find_if(owners_, has_it)->second.handle, operation);
  };
  const calls::Outcome& outcome = TRY(memo.ask(key, probe))->outcome;
  if (outcome.error() != 0) return on_refused(outcome);
  return {};
}

Result<> ServerLocks::check_released(Memo& memo) {
  if (memo.note(losses_key()) == nullptr) return {};
  if (memo.first(losses_key(), 0) != work().losses()) return fail(EIO);
  if (any_holder() == nullptr && is_releasing() && work().includes_caller(device_))
    return blocked();
  return {};
}

Result<> ServerLocks::confirm_unless_fresh(Memo& memo) {
  const Owner& holder = *any_holder();
  const std::uint64_t resumes = services_.outside.time.resumes().count;
  const Key key("confirm for elsewhere", holder.handle.value(), holder.token, resumes);
  if (!memo.started(key) && confirmed_in_ == resumes &&
      services_.outside.host.read_lease_is_fresh(server(), holder.token)) {
    return {};
  }
  const outside::Answer* answer = TRY(memo.ask(key, [&] {
    calls::Operation probe = make_operation(PERDURE_OP_PROBE);
    probe.set_lease_token(holder.token);
    return services_.outside.calls.call(holder.handle, probe);
  }));
  if (answer->outcome.error() != 0) return await_letting_go();
  confirmed_in_ = resumes;
  return {};
}

// A taker that does not let go in this time is probably waiting for the caller's work.
std::unexpected<Error> ServerLocks::await_letting_go() {
  work().on_lost(device_);
  if (work().includes_caller(device_)) return fail(EIO);
  for (auto& [id, owner] : owners_) {
    if (owner.has_left || owner.held.empty()) continue;
    if (owner.taker == services_.author.thread) return fail(EIO);
    if (owner.awaited_until != Duration{}) continue;
    owner.awaited_until = services_.outside.time.read_clocks().running + letting_go_patience;
  }
  if (services_.outside.time.last_clocks().running < awaited_until()) return blocked();
  return fail(EIO);
}

Duration ServerLocks::awaited_until() const {
  const Owner* holder = any_holder();
  return holder == nullptr ? Duration{} : holder->awaited_until;
}

Result<ServerLocks::Confirmation> ServerLocks::confirm_others(Memo& memo, std::uint32_t refusals,
                                                              Key change) {
  const Key round = refusals == 0 ? Key("elsewhere") : Key("elsewhere", change.value(), refusals);
  Confirmation confirmation{.refusals = refusals};
  for (auto& [server, other] : all_) {
    if (&other == this) continue;
    std::string proof = TRY(other.confirm_for_elsewhere(memo, round));
    if (!proof.empty()) confirmation.proofs.push_back(std::move(proof));
  }
  return confirmation;
}

void ServerLocks::tidy() {
  if (!is_releasing()) return;
  for (auto next = owners_.begin(); next != owners_.end();) {
    auto& [id, owner] = *next;
    const bool has_gone = owner.has_left && release(id, owner);
    next = has_gone ? owners_.erase(next) : std::next(next);
    if (has_gone) survey_.reset();
  }
}

bool ServerLocks::has_strays(Owner& owner) const {
  if (owner.held.empty() || services_.has(quirk::unguarded_writes)) return false;
  if (work().has_stray_commit()) return true;
  std::vector<CallId> strays;
  std::ranges::merge(services_.outside.calls.stray_writes(), changes_.abandoned(),
                     std::back_inserter(strays));
  // Later ones do not count, so that a busy neighbour cannot hold the release up for ever.
  if (owner.last_stray == CallId{} && !strays.empty()) owner.last_stray = strays.back();
  const auto first = std::ranges::upper_bound(strays, owner.first_grant);
  if (first != strays.end() && *first <= owner.last_stray) return true;
  owner.last_stray = {};
  return false;
}

/// Even an owner that seems to hold nothing is unlocked: a thread may have died awaiting a grant.
bool ServerLocks::release(LockOwner id, Owner& owner) {
  outside::Outside& outside = services_.outside;
  if (!owner.unlocking) {
    const WriteBehind* old = services_.write_behind;
    if (old != nullptr && !old->are_answered_through(owner.last_write, device_)) return false;
    if (changes_.has_abandoned(device_) || has_strays(owner)) return false;
    calls::Operation operation = about_lock(PERDURE_OP_LOCK, id, owner.whole_file, {});
    stamp_release(owner, operation);
    const Result<CallId> call = outside.calls.call(owner.handle, operation);
    if (!call) return false;
    owner.unlocking = *call;
  }
  const outside::Answer* answer = outside.calls.answer(*owner.unlocking);
  if (answer == nullptr) return false;
  on_released(id, owner, answer->outcome, true);
  outside.calls.forget(*owner.unlocking);
  return true;
}

SavedLocks ServerLocks::save() const {
  SavedLocks saved;
  for (const auto& [id, owner] : owners_) {
    SavedLocks::Owner& one = *saved.add_owners();
    one.set_id(id.value());
    one.set_handle(owner.handle.value());
    one.set_whole_file(owner.whole_file);
    one.set_token(owner.token);
    *one.mutable_ranges() = save_ranges(owner.held);
    one.set_has_left(owner.has_left);
    one.set_last_write(owner.last_write.value());
    one.set_unlocking(owner.unlocking.value_or(CallId{}).value());
    one.set_taker(owner.taker);
    one.set_first_grant(owner.first_grant.value());
    one.set_last_stray(owner.last_stray.value());
    one.set_unread_requests(owner.unread_requests);
    one.set_release(owner.release.value());
    one.set_awaited_until_ns(owner.awaited_until.count());
  }
  saved.set_last_owner(last_owner_.value());
  saved.set_span(span_);
  saved.set_checked_gap_ns(checked_gap_ns_);
  saved.set_is_visited(is_visited_);
  saved.set_is_lost(is_lost_);
  if (confirmed_in_) saved.set_confirmed_in(*confirmed_in_);
  return saved;
}

void ServerLocks::restore(const SavedLocks& saved) {
  for (const SavedLocks::Owner& one : saved.owners()) {
    Owner& owner = owners_[LockOwner{one.id()}];
    owner = {HandleId{one.handle()},       one.whole_file(), one.token(),
             restore_ranges(one.ranges()), one.has_left(),   CallId{one.last_write()}};
    if (one.unlocking() != 0) owner.unlocking = CallId{one.unlocking()};
    owner.taker = one.taker();
    owner.first_grant = CallId{one.first_grant()};
    owner.last_stray = CallId{one.last_stray()};
    owner.unread_requests = one.unread_requests();
    owner.release = ReleaseId{one.release()};
    owner.awaited_until = Duration{one.awaited_until_ns()};
  }
  survey_.reset();
  last_owner_ = LockOwner{saved.last_owner()};
  span_ = saved.span();
  checked_gap_ns_ = saved.checked_gap_ns();
  is_visited_ = saved.is_visited();
  is_lost_ = saved.is_lost();
  if (saved.has_confirmed_in()) confirmed_in_ = saved.confirmed_in();
}

}  // namespace perdure::files
