#include "process/claims/holding_check.h"

#include <algorithm>
#include <utility>

#include "calls/holdings.pb.h"
#include "calls/protocol.h"

namespace perdure::process {
namespace {

/// The program stands still meanwhile.
constexpr Duration patience = 5s;

bool denies_holding(const calls::Outcome& outcome, ProcessId process) {
  // Release 0.1.0 gives no number. It lists no takers, whatever it is asked.
  if (outcome.error() != 0 || outcome.numbers().empty() || outcome.strings().empty()) return false;
  calls::Holdings holdings;
  if (!holdings.ParseFromString(outcome.strings(0)) || holdings.is_partial()) return false;
  return std::ranges::count(holdings.takers(), process.bytes(), &calls::Holdings::Taker::process) ==
         0;
}

}  // namespace

HoldingCheck::HoldingCheck(io::Loop& loop, calls::Client& client, const History& history,
                           const std::set<std::string>& servers, std::function<void(bool)> done)
    : process_(history.id()),
      done_(std::move(done)),
      servers_(servers.begin(), servers.end()),
      silent_servers_(servers),
      patience_(loop, [this] { finish(unanswered_ > 0); }) {
  // The question is the node's own, and no call of the program.
  calls::Caller caller = history.caller();
  caller.shard = calls::no_shard;
  session_ = client.open_session(std::move(caller),
                                 {.on_outcome = std::bind_front(&HoldingCheck::on_outcome, this),
                                  .on_mismatch = [](CallId) {},
                                  .on_fenced = [] {}});
  calls::HoldingsQuery query;
  // A take under release 0.1.0 has no taker's name.
  query.set_takers("*");
  auto request = std::make_shared<calls::Request>();
  request->set_process(process_.bytes());
  *request->mutable_operation() =
      calls::make_operation(PERDURE_OP_HOLDINGS, {}, {query.SerializeAsString()});
  for (const std::string& server : servers) {
    session_->send(CallId{++unanswered_}, server, request);
  }
  patience_.set_after(unanswered_ > 0 ? patience : 0s);
}

void HoldingCheck::on_outcome(CallId call, const calls::Outcome& outcome) {
  const std::string& server = servers_.at(call.value() - 1);
  silent_servers_.erase(server);
  if (outcome.error() == 0 && outcome.numbers().empty()) old_servers_.insert(server);
  may_hold_ = may_hold_ || !denies_holding(outcome, process_);
  if (--unanswered_ == 0) finish(may_hold_);
}

void HoldingCheck::finish(bool may_hold) {
  patience_.cancel();
  session_.reset();
  std::exchange(done_, nullptr)(may_hold);
}

}  // namespace perdure::process
