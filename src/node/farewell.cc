#include "node/farewell.h"

#include "perdure/ops.h"

namespace perdure::node {

Farewell::Farewell(calls::Client& client, process::History& history, Task done)
    : client_(client), history_(history), done_(std::move(done)) {
  for (const std::string& server : history_.checkpoint().servers()) {
    history.log().farewells().begin(history.spec().name(), server, history.id(),
                                    history.standing().has_abandoned_calls());
  }
  history.log().when_confirmed(lifetime_.guard([this] { start(); }));
}

void Farewell::start() {
  // If this owner has been fenced, its successor says farewell instead.
  session_ = client_.open_session(
      history_.caller(), {.on_outcome = [this](CallId call, const auto&) { on_answered(call); },
                          .on_mismatch = [this](CallId call) { on_answered(call); },
                          .on_fenced = [] {}});
  auto request = std::make_shared<calls::Request>();
  request->set_process(history_.id().bytes());
  request->mutable_operation()->set_code(PERDURE_OP_END_PROCESS);
  *request->mutable_parting() = history_.checkpoint().parting();
  for (const std::string& server : history_.checkpoint().servers()) {
    const CallId call{servers_.size() + 1};
    servers_.emplace(call, server);
    session_->send(call, server, request);
  }
}

void Farewell::on_answered(CallId call) {
  const std::string server = servers_.extract(call).mapped();
  session_->settle(server, HandleId{0}, 0, true);
  history_.log().farewells().end(history_.spec().name(), server, history_.id());
  if (!servers_.empty()) return;
  process::Checkpoint checkpoint = history_.checkpoint();
  checkpoint.clear_servers();
  history_.append(std::move(checkpoint), history_.standing());
  done_();
}

}  // namespace perdure::node
