#include "calls/unlogged_session.h"

#include <algorithm>

#include "base/invariant.h"

namespace perdure::calls {

Route& UnloggedSession::route_to(const std::string& server) {
  if (const auto found = routes_.find(server); found != routes_.end()) return found->second;
  return routes_.emplace(server, gate_.make_route(server)).first->second;
}

void UnloggedSession::send(CallId call, const std::string& server,
                           std::shared_ptr<const Request> request) {
  const auto [place, is_new] = calls_.try_emplace(call);
  INVARIANT(is_new);
  Rpc& rpc = place->second;
  rpc.id = call;
  rpc.request = encode(*request);
  rpc.index_request();
  rpc.is_guarded = write_life_ > Duration{} && !rpc.is_read() && !rpc.is_waiter();
  rpc.route = &route_to(server);
  if (rpc.code != PERDURE_OP_END_PROCESS) return gate_.admit(rpc, *rpc.route, {});
  endings_.push_back(&rpc);
  // Other calls may follow it in this turn.
  admit_endings_.schedule();
}

void UnloggedSession::cancel(CallId call) {
  const auto found = calls_.find(call);
  if (found != calls_.end() && found->second.stage != Rpc::Stage::idle) {
    gate_.cancel(found->second, {});
  }
}

void UnloggedSession::settle(const std::string& server, HandleId handle, std::uint64_t sequence,
                             bool closed) {
  gate_.settle(route_to(server), handle, sequence, closed, {});
}

void UnloggedSession::on_answer(Rpc& rpc, Answer::Kind kind) {
  if (kind == Answer::LATE) {
    // Or it would never be in time for a slow server.
    if (rpc.is_guarded) write_life_ = std::max(write_life_, loop_.now() - rpc.released_at);
    return gate_.take_back(rpc);
  }
  const CallId call = rpc.id;
  Outcome outcome;
  decode_outcome(rpc.reply, outcome);
  if (kind != Answer::OUTCOME) gate_.shut();
  gate_.retire(rpc, {});
  calls_.erase(call);
  admit_endings();

  const auto events = events_;
  if (kind == Answer::OUTCOME) {
    events->on_outcome(call, std::move(outcome));
  } else if (kind == Answer::FENCED) {
    events->on_fenced();
  } else {
    events->on_mismatch(call);
  }
}

// Once an ending is settled, the server frees the process's records. It is answered last, so that
// no call can be sent again after its record has gone.
void UnloggedSession::admit_endings() {
  std::erase_if(endings_, [this](Rpc* ending) {
    bool is_behind_others = false;
    for (auto& [call, other] : calls_) {
      if (other.route != ending->route || other.code == PERDURE_OP_END_PROCESS) continue;
      is_behind_others = true;
      if (other.is_waiter()) gate_.cancel(other, {});
    }
    if (!is_behind_others) gate_.admit(*ending, *ending->route, {});
    return !is_behind_others;
  });
}

}  // namespace perdure::calls
