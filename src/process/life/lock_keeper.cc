#include "process/life/lock_keeper.h"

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
        history_.caller(), {.on_outcome = [this](CallId id, const auto&) { renewing_.erase(id); },
                            .on_mismatch = [](CallId) {},
                            .on_fenced = [] {}});
  }
  auto request = std::make_shared<calls::Request>();
  request->set_process(history_.id().bytes());
  request->mutable_operation()->set_code(PERDURE_OP_STAND_BY);
  for (const std::string& server : servers) {
    if (std::ranges::count(std::views::values(renewing_), server) > 0) continue;
    last_call_ = last_call_.next();
    renewing_[last_call_] = server;
    session_->send(last_call_, server, request);
  }
}

}  // namespace perdure::process
