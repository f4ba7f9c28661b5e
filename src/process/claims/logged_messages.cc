#include "process/claims/logged_messages.h"

#include "io/loop_lock.h"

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

}  // namespace perdure::process
