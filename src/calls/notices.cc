#include "calls/notices.h"

#include <algorithm>
#include <utility>

#include "calls/encoding.h"

namespace perdure::calls {
namespace {

/// Each notice is good for one term, so this is the shortest term that outlasts a wait in the node.
constexpr Duration unsent_period = 100ms;
/// This is how much of a term the end of a connection can cost.
constexpr Duration sent_period = 500ms;

}  // namespace

void Notices::add(const Rpc& renewal, Instant now) {
  const std::optional<std::uint64_t> token = renewed_token(renewal.decode_request().operation());
  if (!token) return;
  renewals_.push_back({&renewal, *token, now});
  is_due_ = true;
}

void Notices::remove(const Rpc& renewal) {
  std::erase_if(renewals_, [&](const Renewal& one) { return one.rpc == &renewal; });
  is_due_ &= !is_empty();
}

Duration Notices::period() const {
  const auto is_unsent = [](const Renewal& one) { return one.rpc->stage < Rpc::Stage::sent; };
  return std::ranges::any_of(renewals_, is_unsent) ? unsent_period : sent_period;
}

void Notices::compose(std::string& out, std::string_view volume) {
  if (!std::exchange(is_due_, false)) return;
  for (const auto& [rpc, token, made_at] : renewals_) {
    if (rpc->stage == Rpc::Stage::answered || rpc->is_cancelled || rpc->is_void) continue;
    if (!rpc->volume().empty() && rpc->volume() != volume) continue;
    const Caller& caller = rpc->route->caller;
    Notice notice;
    notice.mutable_origin()->set_shard(caller.shard.value());
    notice.mutable_origin()->set_ballot(caller.ballot.value());
    notice.set_process(caller.process.bytes());
    notice.set_handle(rpc->handle.value());
    notice.set_sequence(rpc->sequence);
    notice.set_token(token);
    if (clock_lead_) notice.set_made_at_ns((made_at + *clock_lead_).time_since_epoch().count());
    append_field(out, ToServer::kNoticesFieldNumber, notice);
  }
}

}  // namespace perdure::calls
