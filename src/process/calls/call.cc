#include "process/calls/call.h"

#include <vector>

#include "base/invariant.h"
#include "base/thread_cache.h"
#include "perdure/ops.h"

namespace perdure::process {
namespace {

constexpr std::size_t spares_max = 256;
/// A record that has held more is not kept.
constexpr std::size_t spare_bytes_max = 4 << 10;

/// The latest is the likeliest to be in the cache.
thread_local ThreadCache<std::vector<std::unique_ptr<Call>>> spares;

}  // namespace

bool Call::is_take() const { return (code & ~PERDURE_OP_WAIT_BIT) == PERDURE_OP_TAKE; }

bool Call::is_dequeue() const {
  return server != nullptr && (code & ~PERDURE_OP_WAIT_BIT) == PERDURE_OP_DEQUEUE;
}

bool Call::counts_messages() const {
  return code == PERDURE_OP_QUEUE_LENGTH || code == PERDURE_OP_QUEUE_STATUS ||
         (code | PERDURE_OP_WAIT_BIT) == PERDURE_OP_AWAIT_MESSAGE;
}

bool Call::has_message() const {
  const calls::Outcome& got = answer.outcome;
  return is_answered && server != nullptr && !request.empty() && (is_take() || is_dequeue()) &&
         got.error() == 0 && !got.numbers().empty() && !got.strings().empty();
}

void Call::mark_answered() {
  is_answered = true;
  if (reply.capacity() > spare_bytes_max) std::string().swap(reply);
  if (request.capacity() > spare_bytes_max && !has_message()) std::string().swap(request);
}

CallPtr answered_call(calls::Outcome outcome) {
  CallPtr call = blank_call();
  call->answer.outcome = std::move(outcome);
  call->mark_answered();
  return call;
}

calls::Outcome outcome_of(const Error& error) {
  calls::Outcome outcome;
  outcome.set_error(error.code);
  outcome.set_message(error.message);
  return outcome;
}

calls::Outcome outcome_of(std::string bytes) {
  calls::Outcome outcome;
  outcome.add_strings(std::move(bytes));
  return outcome;
}

CallPtr blank_call() {
  if (spares->empty()) return CallPtr(new Call);
  CallPtr call(spares->back().release());
  spares->pop_back();
  return call;
}

void RecycleCall::operator()(Call* call) const {
  std::unique_ptr<Call> owned(call);
  INVARIANT(!call->in_gate.is_linked() && !call->in_outbox.is_linked());
  const std::size_t bytes =
      call->request.capacity() + call->reply.capacity() + calls::string_bytes(call->answer.outcome);
  if (spares->size() == spares_max || bytes > spare_bytes_max) return;
  static_cast<CallState&>(*call) = {};
  static_cast<CallProgress&>(*call) = {};
  call->stage = Call::Stage::idle;
  call->request.clear();
  call->reply.clear();
  call->answer.outcome.Clear();
  call->answer.opened.reset();
  call->answer.pinned.reset();
  spares->push_back(std::move(owned));
}

}  // namespace perdure::process
