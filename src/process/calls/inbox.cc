#include "process/calls/inbox.h"

#include "base/invariant.h"
#include "calls/channel.h"
#include "calls/conversation.h"
#include "process/log/tape.h"

namespace perdure::process {

void Inbox::resume() {
  is_paused_ = false;
  deliver();
}

void Inbox::answer(CallId id, const calls::Outcome& outcome, std::shared_ptr<const Pin> pin) {
  Call& call = *table_.find(id);
  outcome.SerializeToString(&call.reply);
  call.pin = std::move(pin);
  add_reply(id);
  deliver_.schedule();
}

void Inbox::add_reply(CallId id) {
  const Arrival arrival{id, Arrival::Kind::reply};
  if (mappings_.end_watch(id) || (held_.empty() && !mappings_.has_watches()))
    return arrivals_.push(arrival);
  const Call& call = *table_.find(id);
  if (call.target == SavedCall::SYNC || call.target == SavedCall::YIELD)
    return arrivals_.push(arrival);
  held_.emplace_back(arrival, mappings_.require(call.server));
}

void Inbox::release_held() {
  for (; !held_.empty() && mappings_.has_passed(held_.front().second); held_.pop_front())
    arrivals_.push(held_.front().first);
}

void Inbox::time_out(CallId id) {
  const Arrival arrival{id, Arrival::Kind::timeout};
  if (held_.empty()) {
    arrivals_.push(arrival);
  } else {
    // It must not overtake its call's reply.
    held_.emplace_back(arrival, MappingCheck::Ticket{});
  }
  deliver_.schedule();
}

void Inbox::deliver() {
  release_held();
  while (!is_paused_ && !arrivals_.empty()) {
    const auto [id, kind] = arrivals_.pop();
    Call* call = table_.find(id);
    if (kind == Arrival::Kind::mismatch) {
      events_.on_divergence("a server holds another request under its ID");
    } else if (kind == Arrival::Kind::reply) {
      INVARIANT(call != nullptr && !call->is_answered);
      deliver_reply(*call);
    } else if (call != nullptr && events_.confirm_timeout(*call)) {
      deliver_timeout(*call);
    }
  }
}

// Before the reply is logged, so that a replay gives what the program saw under any release.
void Inbox::keep_to_grants(Call& call) const {
  const std::uint32_t code = call.code & ~PERDURE_OP_WAIT_BIT;
  if ((code != PERDURE_OP_TRANSFER && code != PERDURE_OP_TRANSFER_ONCE) || !call.is_to_server() ||
      grants_.has_all_of(call.server->name)) {
    return;
  }
  calls::Outcome outcome;
  if (!outcome.ParseFromString(call.reply)) return;
  grants_.hide_payees_balance(call.server->name, call.decode_request().operation(), outcome);
  call.reply = outcome.SerializeAsString();
}

void Inbox::deliver_reply(Call& call) {
  keep_to_grants(call);
  // For Host::read_time_frozen.
  if (call.is_to_server() && call.code == calls::conversation_turn)
    facilities_.running_clock.watch_for(1h);
  Entry& event = reused_entry(Entry::kAnswered);
  event.set_fingerprint(call.fingerprint);
  Entry::Answered& answered = *event.mutable_answered();
  answered.set_call(call.id.value());
  answered.set_outcome(call.reply);
  if (call.is_to_server()) {
    call.server->abridge(call.route->channel.last_seen(), *answered.mutable_seen());
  } else {
    answered.mutable_seen()->Clear();
  }
  answered.clear_pinned();
  if (call.pin) *answered.mutable_pinned() = std::exchange(call.pin, nullptr)->ref();
  events_.on_event(std::move(event));
}

void Inbox::deliver_timeout(const Call& call) {
  ++facilities_.meters.timeouts;
  Entry event;
  event.set_timed_out(call.id.value());
  event.set_fingerprint(call.fingerprint);
  events_.on_event(std::move(event));
}

}  // namespace perdure::process
