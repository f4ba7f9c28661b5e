#pragma once

#include <functional>
#include <map>
#include <memory>

#include "calls/client.h"

namespace perdure::process {

/// Reads that a node makes for itself, with its processes' capabilities. Nothing of them is logged.
/// Destroying it forgets those in flight.
class SideReads {
 public:
  using Done = std::move_only_function<void(calls::Outcome)>;

  /// A server keeps nothing for a caller that only reads, so `reader` may be any ID but a
  /// process's.
  SideReads(calls::Client& client, ProcessId reader);

  /// Those on one handle are answered in order. It waits for as long as the server is away.
  void send(const std::string& server, HandleId handle, const calls::Capability& capability,
            calls::Operation read, Done done);

 private:
  ProcessId reader_;
  CallId last_call_;
  std::map<CallId, Done> sent_;
  std::unique_ptr<calls::Session> session_;
};

}  // namespace perdure::process
