#include "process/claims/logged_messages.h"

#include "io/loop_lock.h"
#include "perdure/ops.h"

namespace perdure::process {

bool LoggedMessages::is_take(CallId id) const {
  const io::OnLoop lock;
  const Call* call = calls_.table().find(id);
  return call != nullptr && call->server != nullptr && call->is_take();
}

bool LoggedMessages::is_immediate_dequeue(CallId id) const {
  const io::OnLoop lock;
  const Call* call = calls_.table().find(id);
  return call != nullptr && call->is_dequeue() && !call->may_wait();
}

bool LoggedMessages::has_same_server(CallId id, HandleId handle) const {
  const io::OnLoop lock;
  const Call* call = calls_.table().find(id);
  const auto found = calls_.table().handles().find(handle);
  return call != nullptr && found != calls_.table().handles().end() &&
         found->second.server == call->server;
}

void LoggedMessages::note_peek(CallId id) {
  const io::OnLoop lock;
  takes_.on_peeked(id, calls_.table());
}

void LoggedMessages::expect_work_on(CallId id) {
  const io::OnLoop lock;
  takes_.expect_work_on(id);
}

void LoggedMessages::expect_late_writes(HandleId handle) {
  const io::OnLoop lock;
  takes_.on_change_for(handle);
}

void LoggedMessages::keep_messages(HandleId handle) {
  const io::OnLoop lock;
  // The close of another handle could overtake an ack, so the rest are set aside.
  const auto may_let_go = [&](const Call& call) {
    return call.handle == handle &&
           (call.code == PERDURE_OP_ACK || call.code == PERDURE_OP_RELEASE ||
            call.code == PERDURE_OP_SET_ASIDE);
  };
  if (!takes_.is_untouched(handle)) return;
  if (calls_.table().has_unanswered(may_let_go)) return takes_.on_change_for(handle);
  takes_.keep(handle, calls_.copy_handle(handle));
}

bool LoggedMessages::keeps_for(HandleId closed, HandleId queue) const {
  const io::OnLoop lock;
  const std::optional<HandleId> keeper = takes_.keeper_of(closed, calls_.table());
  const auto& handles = calls_.table().handles();
  return keeper && handles.at(*keeper).server == handles.at(queue).server &&
         handles.at(*keeper).object() == handles.at(queue).object();
}

std::vector<CallId> LoggedMessages::waits_for_kept(HandleId closed) const {
  const io::OnLoop lock;
  std::vector<CallId> waits;
  for (const Call& call : calls_.table().unanswered()) {
    if (call.may_wait() && !call.cancelled && calls_.table().handles().contains(call.handle) &&
        keeps_for(closed, call.handle)) {
      waits.push_back(call.id);
    }
  }
  return waits;
}

void LoggedMessages::return_kept(HandleId closed) {
  const io::OnLoop lock;
  if (const auto keeper = takes_.keeper_of(closed, calls_.table())) calls_.close_first(*keeper);
}

bool LoggedMessages::review_kept(HandleId handle, bool is_over) {
  const io::OnLoop lock;
  const std::optional<HandleId> keeper = takes_.keeper_of(handle, calls_.table());
  if (!keeper) return false;
  if (!is_over && takes_.is_untouched(handle)) return true;
  calls_.close(*keeper);
  return false;
}

bool LoggedMessages::take_change() {
  const io::OnLoop lock;
  return takes_.take_change();
}

}  // namespace perdure::process
