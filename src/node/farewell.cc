#include "node/farewell.h"

#include <algorithm>

#include "calls/no_term.h"
#include "perdure/ops.h"
#include "process/calls/lock_keeper.h"

namespace perdure::node {

Farewell::Farewell(io::Loop& loop, calls::Client& client, process::History& history, Task done)
    : client_(client),
      history_(history),
      done_(std::move(done)),
      deadline_(loop, [this] { tell_lock_servers(); }) {
  for (const std::string& server : history_.checkpoint().servers()) {
    history.log().farewells().begin(history.spec().name(), server, history.id(),
                                    history.standing().has_abandoned_calls());
  }
}

void Farewell::start_once_confirmed() {
  if (!std::exchange(is_held_, false)) return;
  history_.log().when_confirmed(lifetime_.guard([this] { start(); }));
}

void Farewell::start() {
  // If this owner has been fenced, its successor says farewell instead.
  session_ = client_.open_session(history_.caller(),
                                  {.on_outcome = std::bind_front(&Farewell::on_answered, this),
                                   .on_mismatch = [this](CallId call) { on_answered(call, {}); },
                                   .on_fenced = [] {}});
  const auto& servers = history_.checkpoint().servers();
  const bool may_commit = !history_.spec().connections().empty();
  const bool may_have_strays =
      (history_.standing().has_abandoned_calls() || may_commit) && servers.size() > 1;
  if (may_have_strays) {
    deadline_.set_after(may_commit ? calls::no_term
                                   : process::LockKeeper::sure_time(history_.spec()));
  }
  for (const std::string& server : servers) {
    // The answer to a renewal says whether it has a lease there.
    const bool must_ask = may_have_strays && std::ranges::count(history_.spec().mounts(), server,
                                                                &outside::Mount::server) > 0;
    send(server, must_ask ? PERDURE_OP_STAND_BY : PERDURE_OP_END_PROCESS);
  }
}

void Farewell::send(const std::string& server, std::uint32_t code) {
  auto request = std::make_shared<calls::Request>();
  request->set_process(history_.id().bytes());
  request->mutable_operation()->set_code(code);
  *request->mutable_parting() = history_.checkpoint().parting();
  last_call_ = last_call_.next();
  unanswered_[last_call_] = {server, code};
  session_->send(last_call_, server, request);
}

void Farewell::tell_lock_servers() {
  for (const std::string& server : std::exchange(lock_servers_, {}))
    send(server, PERDURE_OP_END_PROCESS);
}

void Farewell::on_answered(CallId call, const calls::Outcome& outcome) {
  const auto [server, code] = unanswered_.extract(call).mapped();
  if (code == PERDURE_OP_END_PROCESS) {
    session_->settle(server, HandleId{0}, 0, true);
    history_.log().farewells().end(history_.spec().name(), server, history_.id());
  } else if (!outcome.numbers().empty() && outcome.numbers(0) != 0) {
    lock_servers_.push_back(server);
  } else {
    send(server, PERDURE_OP_END_PROCESS);
  }
  if (unanswered_.empty() || !deadline_.is_set()) tell_lock_servers();
  if (!unanswered_.empty()) return;
  process::Checkpoint checkpoint = history_.checkpoint();
  checkpoint.clear_servers();
  history_.append(std::move(checkpoint), history_.standing());
  done_();
}

}  // namespace perdure::node
