#include "process/calls/lock_keeper.h"

#include <algorithm>
#include <ranges>

#include "outside/lock_term.h"
#include "perdure/ops.h"

namespace perdure::process {
namespace {

constexpr int renewals_in_a_term = 4;

}  // namespace

void LockKeeper::tick(std::vector<std::string> servers) {
  const Instant now = facilities_.loop.now();
  if (servers.empty() || awaits_quorum_ || now < due_) return;
  due_ = now + outside::lock_term(history_.spec()) / renewals_in_a_term;
  // A node that is cut off must let the locks lapse, for all it knows of who runs the process.
  awaits_quorum_ = true;
  history_.log().when_confirmed(lifetime_.guard([this, servers = std::move(servers)] {
    awaits_quorum_ = false;
    renew(servers);
  }));
}

void LockKeeper::renew(const std::vector<std::string>& servers) {
  if (!session_) {
    // Once fenced, a session sends nothing more.
    session_ = facilities_.client.open_session(
        history_.caller(), {.on_outcome = std::bind_front(&LockKeeper::on_renewed, this),
                            .on_mismatch = [](CallId) {},
                            .on_fenced = [] {}});
  }
  auto request = std::make_shared<calls::Request>();
  request->set_process(history_.id().bytes());
  request->mutable_operation()->set_code(PERDURE_OP_STAND_BY);
  for (const std::string& server : servers) {
    if (std::ranges::count(std::views::values(renewing_), server, &Renewal::server) > 0) continue;
    last_call_ = last_call_.next();
    renewing_[last_call_] = {server, facilities_.loop.now()};
    session_->send(last_call_, server, request);
  }
}

void LockKeeper::on_renewed(CallId id, const calls::Outcome& outcome) {
  const Renewal renewal = std::move(renewing_.extract(id).mapped());
  const Duration term = outside::lock_term(history_.spec());
  // A failure names no token.
  leases_[renewal.server] = {
      outcome.numbers().empty() ? 0 : static_cast<std::uint64_t>(outcome.numbers(0)),
      renewal.sent_at + term - term / renewals_in_a_term};
}

bool LockKeeper::is_fresh(const std::string& server, std::uint64_t token) const {
  const auto lease = leases_.find(server);
  return lease != leases_.end() && lease->second.token == token &&
         facilities_.loop.now() < lease->second.fresh_until;
}

}  // namespace perdure::process
