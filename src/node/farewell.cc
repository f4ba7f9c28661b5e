#include "node/farewell.h"

#include "perdure/ops.h"

namespace perdure::node {

Farewell::Farewell(calls::Client& client, process::Dossier& dossier, Task done)
    : dossier_(dossier), done_(std::move(done)) {
  dossier.log().when_confirmed(lifetime_.guard([this, &client] { start(client); }));
}

void Farewell::start(calls::Client& client) {
  // If this owner has been fenced, its successor says farewell instead.
  session_ = client.open_session(
      dossier_.caller(), {.on_outcome = [this](CallId call, const auto&) { on_answered(call); },
                          .on_mismatch = [this](CallId call) { on_answered(call); },
                          .on_fenced = [] {}});
  auto request = std::make_shared<calls::Request>();
  request->set_process(dossier_.id().bytes());
  request->mutable_operation()->set_code(PERDURE_OP_END_PROCESS);
  for (const std::string& server : dossier_.checkpoint().servers()) {
    const CallId call{servers_.size() + 1};
    servers_.emplace(call, server);
    session_->send(call, server, request);
  }
}

void Farewell::on_answered(CallId call) {
  session_->settle(servers_.extract(call).mapped(), HandleId{0}, 0, true);
  if (!servers_.empty()) return;
  process::Checkpoint checkpoint = dossier_.checkpoint();
  checkpoint.clear_servers();
  dossier_.append(std::move(checkpoint), dossier_.standing());
  done_();
}

}  // namespace perdure::node
