#pragma once

#include <functional>
#include <string>

#include "base/fd.h"
#include "base/id.h"
#include "base/result.h"
#include "outside/spec.pb.h"
#include "process/life/facilities.h"

namespace perdure::process {

/// The host's listener for a process that was run with `--publish`. It outlasts the process's lives
/// on this node, which find it in Facilities::published. While the port is taken, it keeps trying.
class PublishedPort {
 public:
  /// Fails if a new process could not have its port now. One of the same name may hold it.
  static Result<> check(const Facilities& facilities, const outside::Spec& spec);

  PublishedPort(Facilities& facilities, ProcessId id, const outside::Spec& spec,
                std::function<void(std::string)> report);
  PublishedPort(const PublishedPort&) = delete;
  PublishedPort& operator=(const PublishedPort&) = delete;
  ~PublishedPort();

  /// It does not block. An error's message is for the operator.
  [[nodiscard]] const Result<Fd>& listener() const { return listener_; }
  [[nodiscard]] Instant wanted_at() const { return wanted_at_; }
  /// HOST:PORT. It needs a listener.
  [[nodiscard]] std::string address() const;

 private:
  void open();

  Facilities& facilities_;
  ProcessId id_;
  std::string name_;
  std::uint16_t host_port_;
  std::function<void(std::string)> report_;
  Instant wanted_at_ = facilities_.loop.now();
  Result<Fd> listener_;
  Hold retry_;
};

}  // namespace perdure::process
