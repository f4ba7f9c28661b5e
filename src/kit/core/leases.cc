#include "kit/core/leases.h"

#include <algorithm>

#include "calls/no_term.h"

namespace perdure::kit {
namespace {

/// A reply that is quicker than this moves no term, which would cost a second write.
constexpr Duration slow_reply_min = 250ms;

}  // namespace

Leases::Leases(Backend& backend, Timeline& timeline) : backend_(backend), timeline_(timeline) {
  load();
  for (const auto& [token, lease] : leases_) {
    if (lease.holder.handle != HandleId{}) inherited_.insert(inherited_.end(), token);
  }
}

void Leases::load() {
  while (!leases_.empty()) forget(leases_.begin()->first);
  // The positions that a roll-back undoes are used again.
  std::erase_if(unanswered_,
                [&](const auto& entry) { return entry.second > timeline_.saved_position(); });
  for (Lease& lease : backend_.leases()) remember(std::move(lease));
}

Result<Outcome> Leases::acquire(const Call& call) {
  const Token token = TRY(grant({.object = call.object.id,
                                 .name = std::string(call.string(0)),
                                 .holder = call.holder,
                                 .term = Duration(call.number(0))}));
  return success({static_cast<std::int64_t>(token)}, {std::to_string(call.object.id)});
}

Result<Leases::Token> Leases::grant(Lease lease) {
  const bool is_endless = lease.term == calls::no_term && lease.holder.handle == HandleId{};
  if (lease.term <= Duration{} || (lease.term > term_max && !is_endless)) {
    return fail(EINVAL, "a lease's term must be above 0 and at most {} hours", term_max / 1h);
  }
  if (lease.name.size() > name_bytes_max) {
    return fail(ENAMETOOLONG, "a lease's name holds at most {} bytes", name_bytes_max);
  }
  if (names_.contains({lease.object, lease.name})) return fail(EAGAIN, "the lease is held");
  if (leases_.size() >= count_max) {
    return fail(ENOSPC, "a server grants at most {} leases at a time", count_max);
  }
  const Token token = lease.token = timeline_.next_token();
  lease.expires = timeline_.running_time() + lease.term;
  backend_.save(lease);
  remember(std::move(lease));
  return token;
}

Result<Outcome> Leases::renew(const Call& call) {
  const Token token = TRY(own_token(call));
  start_term(token);
  if (awaits_departures_) unanswered_[token] = timeline_.saved_position() + 1;
  return success();
}

void Leases::on_departures(std::span<const Departure> departures) {
  if (departures.empty()) return;
  std::erase_if(unanswered_, [&](const auto& entry) {
    const auto& [token, position] = entry;
    const auto left = std::ranges::lower_bound(departures, position, {}, &Departure::position);
    if (left == departures.end()) return false;
    if (!is_held(token)) return true;
    const Lease& lease = leases_.at(token);
    const Duration ago = timeline_.now() - left->at;
    const Duration gain = timeline_.running_time() - ago + lease.term - lease.expires;
    if (gain >= std::min(slow_reply_min, lease.term / 4)) start_term(token, -ago);
    return true;
  });
}

void Leases::start_term(Token token, Duration grace) {
  if (leases_.at(token).term == calls::no_term) return;
  const auto spared = spared_until_.extract(token);
  Lease lease = forget(token);
  lease.expires = std::max({lease.expires, timeline_.running_time() + grace + lease.term,
                            spared ? spared.mapped() : Duration{}});
  backend_.save(lease);
  remember(std::move(lease));
}

Result<std::uint64_t> Leases::stand(ProcessId process, Duration term) {
  const std::optional<Token> token = standing_token(process);
  if (!token) return grant({.name = process.hex(), .holder = {process, {}}, .term = term});
  if (term == calls::no_term) drop_term(process);
  start_term(*token);
  return *token;
}

std::uint64_t Leases::renew_standing(ProcessId process, Duration grace) {
  const std::optional<Token> token = standing_token(process);
  if (token) start_term(*token, std::clamp(grace, {}, term_max));
  return token.value_or(0);
}

bool Leases::is_standing(ProcessId process) const {
  const std::optional<Token> token = standing_token(process);
  return token && leases_.at(*token).expires > timeline_.running_time();
}

void Leases::revoke(ProcessId process) {
  if (const auto token = standing_token(process)) end(*token, audit_kind::lease_expired);
}

void Leases::drop_term(ProcessId process) {
  const std::optional<Token> token = standing_token(process);
  if (!token || leases_.at(*token).term == calls::no_term) return;
  Lease lease = forget(*token);
  lease.term = calls::no_term;
  lease.expires = timeline_.running_time() + lease.term;
  backend_.save(lease);
  remember(std::move(lease));
}

void Leases::extend_standing(const std::function<Duration(Duration term)>& extra_for) {
  for (auto& [token, lease] : leases_) {
    const Duration extra = extra_for(lease.term);
    if (extra <= Duration{} || lease.holder.handle != HandleId{} ||
        by_expiry_.erase({lease.expires, token}) == 0)
      continue;
    lease.expires += extra;
    by_expiry_.emplace(lease.expires, token);
    backend_.save(lease);
  }
}

std::optional<Leases::Token> Leases::standing_token(ProcessId process) const {
  const Holder holder{process, {}};
  const auto found = by_holder_.lower_bound({holder, 0});
  if (found == by_holder_.end() || found->first != holder) return std::nullopt;
  return found->second;
}

Result<Outcome> Leases::release(const Call& call) {
  backend_.erase_lease(forget(TRY(own_token(call))).token);
  return success();
}

Result<Leases::Token> Leases::own_token(const Call& call) const {
  const auto found = leases_.find(call.number(0));
  if (found == leases_.end() || found->second.holder.process != call.holder.process) {
    return fail(ENOLCK, "the lease has ended, or is another process's");
  }
  return found->first;
}

void Leases::await(const Renewal& renewal, Duration made, Duration heard) {
  const ProcessId process = renewal.holder.process;
  const Token token = renewal.token != 0 ? renewal.token : standing_token(process).value_or(0);
  const auto found = leases_.find(token);
  if (found == leases_.end()) return;
  const Lease& lease = found->second;
  if (lease.holder.process != process || lease.term == calls::no_term) return;
  Duration& until = spared_until_.try_emplace(token, lease.expires).first->second;
  if (made >= std::max(until, lease.expires)) return;
  until = std::max(until, heard + lease.term);
  // A crash would forget it, and may take the holder away for longer than the old term has left.
  if (lease.holder.handle != HandleId{} && heard - made >= slow_reply_min &&
      until - lease.expires >= lease.term / 4) {
    start_term(token, until - timeline_.running_time() - lease.term);
  }
}

void Leases::charge(const Testament& testament,
                    const std::function<bool(const Renewal&)>& may_run) {
  // The last incarnation may have run on beside this one, and no moment must count twice.
  const Duration unsaved = testament.running - timeline_.running_time();
  const std::set<Token> inherited = std::exchange(inherited_, {});
  if (unsaved <= Duration{}) return;

  std::map<Token, Duration> ends;
  for (const Token token : inherited) ends.emplace(token, leases_.at(token).expires);
  for (const auto& [renewal, made, heard] : testament.renewals) {
    const auto end = ends.find(renewal.token);
    if (end == ends.end() || made >= end->second) continue;
    const Lease& lease = leases_.at(renewal.token);
    if (lease.holder.process != renewal.holder.process) continue;
    // One that has run may have waited for its reply, but a repeat of it must add nothing.
    const Duration latest = may_run(renewal) ? Duration::max() : lease.expires + unsaved;
    end->second = std::max(end->second, std::min(heard + lease.term, latest));
  }
  for (const auto& [token, end] : ends) {
    const auto spared = spared_until_.extract(token);
    Lease lease = forget(token);
    lease.expires = std::max(end - unsaved, spared ? spared.mapped() : Duration{});
    backend_.save(lease);
    remember(std::move(lease));
  }
}

bool Leases::expire() {
  const Duration now = timeline_.running_time();
  bool has_lapsed = false;
  while (!by_expiry_.empty() && by_expiry_.begin()->first <= now) {
    const Token token = by_expiry_.begin()->second;
    const auto spared = spared_until_.find(token);
    if (spared != spared_until_.end() && spared->second > now) {
      start_term(token, spared->second - now - leases_.at(token).term);
    } else if (leases_.at(token).holder.handle == HandleId{}) {
      by_expiry_.erase(by_expiry_.begin());
      has_lapsed = true;
    } else if (unanswered_.contains(token)) {
      // Its term will begin later still.
      start_term(token);
    } else {
      end(token, audit_kind::lease_expired);
    }
  }
  return has_lapsed;
}

std::optional<Duration> Leases::next_expiry() const {
  if (by_expiry_.empty()) return std::nullopt;
  return by_expiry_.begin()->first;
}

void Leases::list(ProcessId process, calls::Holdings& holdings) const {
  for (auto next = by_holder_.lower_bound({{process, {}}, 0});
       next != by_holder_.end() && next->first.process == process; ++next) {
    if (holdings.leases_size() == calls::Holdings::leases_max) return holdings.set_is_partial(true);
    const Lease& lease = leases_.at(next->second);
    calls::Holdings::Lease& shown = *holdings.add_leases();
    shown.set_token(lease.token);
    shown.set_handle(lease.holder.handle.value());
    if (lease.holder.handle != HandleId{}) shown.set_name(lease.name);
    if (lease.term == calls::no_term) continue;
    shown.set_term_ns(lease.term.count());
    shown.set_left_ns((lease.expires - timeline_.running_time()).count());
  }
}

void Leases::drop_process(ProcessId process) {
  drop_between({process, HandleId{0}}, {process, HandleId{UINT64_MAX}});
}

void Leases::drop_between(const Holder& first, const Holder& last) {
  for (auto next = by_holder_.lower_bound({first, 0});
       next != by_holder_.end() && next->first <= last;) {
    end((next++)->second, audit_kind::lease_dropped);
  }
}

void Leases::drop_all() {
  while (!leases_.empty()) end(leases_.begin()->first, audit_kind::lease_dropped);
}

void Leases::end(Token token, std::string_view why) {
  const Lease lease = forget(token);
  backend_.erase_lease(token);
  timeline_.note(why, lease.holder, lease.object, success({}, {lease.name}), token);
}

void Leases::remember(Lease lease) {
  const Token token = lease.token;
  names_.emplace(lease.object, lease.name);
  if (lease.term != calls::no_term) by_expiry_.emplace(lease.expires, token);
  by_holder_.emplace(lease.holder, token);
  if (lease.holder.handle != HandleId{}) ++ordinary_;
  leases_.emplace(token, std::move(lease));
}

Lease Leases::forget(Token token) {
  Lease lease = std::move(leases_.extract(token).mapped());
  names_.erase({lease.object, lease.name});
  by_expiry_.erase({lease.expires, token});
  by_holder_.erase({lease.holder, token});
  spared_until_.erase(token);
  inherited_.erase(token);
  if (lease.holder.handle != HandleId{}) --ordinary_;
  return lease;
}

}  // namespace perdure::kit
