#include "process/calls/lock_keeper.h"

#include <algorithm>
#include <utility>

#include "calls/protocol.h"
#include "outside/lock_term.h"
#include "perdure/ops.h"

namespace perdure::process {
namespace {

constexpr int renewals_in_a_term = 8;
/// A renewal that is due waits for a tick, and then for the quorum.
constexpr Duration renewal_slack = 500ms;

}  // namespace

// A lock with a longer term, or none, can still be lost to a rebind or in a gap.
Duration LockKeeper::sure_time(const outside::Spec& spec) {
  return std::min<Duration>(outside::lock_term(spec), 30s);
}

LockKeeper::Lease& LockKeeper::lease_on(const std::string& server) {
  return leases_.try_emplace(server, Lease{.term = sure_time(history_.spec())}).first->second;
}

void LockKeeper::follow(const std::map<std::string, std::uint64_t>& tokens) {
  for (auto& [server, lease] : leases_) {
    lease.has_locks = false;
    lease.held = 0;
  }
  for (const auto& [server, token] : tokens) {
    Lease& lease = lease_on(server);
    lease.has_locks = true;
    lease.held = token;
  }
}

void LockKeeper::on_locked(const std::string& server) {
  Lease& lease = lease_on(server);
  lease.has_locks = true;
  renew_if_due(server, lease);
}

void LockKeeper::doubt(const std::string& server) {
  if (const auto found = leases_.find(server); found != leases_.end() && found->second.has_locks)
    found->second.doubted_until = last_call_.next();
}

void LockKeeper::keep(const std::string& server, Duration term) {
  Lease& lease = lease_on(server);
  if (!lease.kept_from || term < lease.term) {
    lease.term = term;
    lease.due = {};
  }
  lease.kept_from = last_call_.next();
  renew_if_due(server, lease);
}

bool LockKeeper::tick() {
  bool has_any = false;
  for (auto& [server, lease] : leases_) {
    if (!lease.has_locks && !lease.kept_from) continue;
    has_any = true;
    if (lease.has_locks && is_in_doubt(server, lease)) lease.due = {};
    renew_if_due(server, lease);
  }
  return has_any;
}

Result<Instant> LockKeeper::sure_until(const std::string& server, std::uint64_t token) {
  Lease& lease = lease_on(server);
  if (is_recent(lease, token)) return lease.sure_until;
  if (token != lease.token && token <= lease.judged) return fail(ENOLCK);
  lease.granted = std::max(lease.granted, token);
  renew(server, lease);
  // A slow server's renewals may never be fresh.
  if (token == lease.token && facilities_.loop.now() < lease.sure_until) return lease.sure_until;
  return fail(EAGAIN);
}

bool LockKeeper::is_recent(const Lease& lease, std::uint64_t token) const {
  return lease.token == token && facilities_.loop.now() + lease.term / 2 < lease.sure_until;
}

bool LockKeeper::is_in_doubt(const std::string& server, const Lease& lease) const {
  return lease.doubted_until || facilities_.client.state_of(server).rebuilt_at > lease.answered_at;
}

bool LockKeeper::is_fresh(const std::string& server, std::uint64_t token) const {
  const auto found = leases_.find(server);
  if (found == leases_.end()) return false;
  const Lease& lease = found->second;
  if (lease.token != token || is_in_doubt(server, lease)) return false;
  const Duration term = outside::lock_term(history_.spec());
  return facilities_.loop.now() + term / 2 < lease.sure_until - lease.term + term;
}

void LockKeeper::renew_if_due(const std::string& server, Lease& lease) {
  if (facilities_.loop.now() >= lease.due) renew(server, lease);
}

void LockKeeper::renew(const std::string& server, Lease& lease) {
  if (std::exchange(lease.is_renewing, true)) return;
  lease.due = facilities_.loop.now() + lease.term / renewals_in_a_term;
  // A node that is cut off must let the locks lapse, for all it knows of who runs the process.
  history_.log().when_confirmed(
      lifetime_.guard([this, server, &lease] { send_renewal(server, lease); }));
}

void LockKeeper::send_renewal(const std::string& server, Lease& lease) {
  if (!session_) {
    // Once fenced, a session sends nothing more.
    session_ = facilities_.client.open_session(
        history_.caller(), {.on_outcome = std::bind_front(&LockKeeper::on_renewed, this),
                            .on_mismatch = [](CallId) {},
                            .on_fenced = [] {}});
  }
  auto request = std::make_shared<calls::Request>();
  request->set_process(history_.id().bytes());
  // The process may go down just before the next renewal, and is owed a whole term from then.
  const Duration grace = lease.term / renewals_in_a_term + renewal_slack;
  *request->mutable_operation() = calls::make_operation(PERDURE_OP_STAND_BY, {grace.count()});
  // An earlier release may have asked for these locks, with a term.
  if (lease.has_locks && !outside::has_lock_term(history_.spec()))
    request->mutable_operation()->add_numbers(1);
  lease.call = last_call_ = last_call_.next();
  lease.sent_at = facilities_.loop.now();
  lease.granted_when_sent = lease.granted;
  lease.held_when_sent = lease.held;
  session_->send(lease.call, server, request);
}

void LockKeeper::on_renewed(CallId id, const calls::Outcome& outcome) {
  auto& [server, lease] =
      *std::ranges::find(leases_, id, [](const auto& one) { return one.second.call; });
  lease.is_renewing = false;
  // A failure names no token.
  lease.token = outcome.numbers().empty() ? 0 : static_cast<std::uint64_t>(outcome.numbers(0));
  lease.sure_until = lease.sent_at + lease.term;
  lease.answered_at = facilities_.loop.now();
  lease.judged = lease.granted_when_sent;
  if (lease.doubted_until <= id) lease.doubted_until.reset();
  if (lease.token == 0 && lease.kept_from <= id) lease.kept_from.reset();
  if (outcome.error() == 0 && lease.held_when_sent != 0 && lease.held_when_sent != lease.token)
    on_lost_(server, lease.held_when_sent);
  if (on_news_) on_news_();
}

}  // namespace perdure::process
