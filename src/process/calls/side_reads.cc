#include "process/calls/side_reads.h"

#include "calls/protocol.h"

namespace perdure::process {

SideReads::SideReads(calls::Client& client, ProcessId reader) : reader_(reader) {
  const auto on_outcome = [this](CallId call, calls::Outcome outcome) {
    sent_.extract(call).mapped()(std::move(outcome));
  };
  // Only a write can mismatch, and only a shard can be fenced.
  session_ = client.open_session(
      {.process = reader, .name = "node", .shard = calls::no_shard},
      {.on_outcome = on_outcome, .on_mismatch = [](CallId) {}, .on_fenced = [] {}});
}

void SideReads::send(const std::string& server, HandleId handle,
                     const calls::Capability& capability, calls::Operation read, Done done) {
  auto request = std::make_shared<calls::Request>();
  request->set_process(reader_.bytes());
  request->set_handle(handle.value());
  *request->mutable_capability() = capability;
  *request->mutable_operation() = std::move(read);
  last_call_ = last_call_.next();
  sent_.emplace(last_call_, std::move(done));
  session_->send(last_call_, server, std::move(request));
}

}  // namespace perdure::process
