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
  if (outcome.error() != 0 || outcome.strings().empty()) return false;
  calls::Holdings holdings;
  if (!holdings.ParseFromString(outcome.strings(0)) || holdings.is_partial()) return false;
  return std::ranges::count(holdings.takers(), process.bytes(), &calls::Holdings::Taker::process) ==
         0;
}

}  // namespace

HoldingCheck::HoldingCheck(io::Loop& loop, calls::Client& client, const History& history,
                           const std::set<std::string>& servers, std::function<void(Verdict)> done)
    : process_(history.id()), done_(std::move(done)), patience_(loop, [this] { finish(); }) {
  // The question is the node's own, and no call of the program.
  calls::Caller caller = history.caller();
  caller.shard = calls::no_shard;
  session_ = client.open_session(
      std::move(caller),
      {.on_outcome = [this](CallId, const calls::Outcome& outcome) { on_outcome(outcome); },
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

void HoldingCheck::on_outcome(const calls::Outcome& outcome) {
  may_hold_ = may_hold_ || !denies_holding(outcome, process_);
  if (--unanswered_ == 0) finish();
}

void HoldingCheck::finish() {
  patience_.cancel();
  session_.reset();
  const Verdict otherwise = unanswered_ > 0 ? Verdict::unknown : Verdict::none_held;
  std::exchange(done_, nullptr)(may_hold_ ? Verdict::may_hold : otherwise);
}

}  // namespace perdure::process
