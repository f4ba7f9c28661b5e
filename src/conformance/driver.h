#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "conformance/suite.h"
#include "kit/core/engine.h"

namespace perdure::conformance {

/// A handle as a process holds it. A copy is a checkpoint, whose calls repeat their IDs.
struct Handle {
  /// The next call on the handle.
  calls::Call call(calls::Operation operation);
  /// Of every call so far.
  [[nodiscard]] calls::Settle settle(bool closed = false) const;

  ProcessId process{1, 1};
  HandleId id;
  calls::Capability capability;
  std::uint64_t sequence = 0;
  Ballot ballot{1};
};

/// One server process, driven batch by batch, with no network and a clock of its own.
class Driver {
 public:
  explicit Driver(Open open) : open_(std::move(open)) {}

  /// Ends the running incarnation, if any, with no farewell.
  void stop();
  Result<> restart();
  /// As `perdure server rebind`, and then a start.
  Result<> rebind();

  /// Delivers one message, and gives an answer for each call, in order. None may wait.
  Result<std::vector<calls::Answer>> send(std::vector<calls::Call> calls,
                                          const std::vector<calls::Settle>& settles = {});
  Result<calls::Answer> ask(Handle& handle, calls::Operation operation);
  /// Fails unless the call succeeds.
  Result<kit::Outcome> call(Handle& handle, calls::Operation operation);
  Result<Handle> attach(ProcessId process = {1, 1});
  /// The handle that `outcome` opened for the process of `through`.
  Handle adopt(const Handle& through, const kit::Outcome& outcome);

  void pass(Duration time) { clocks_.now += time; }
  void set_wall_time(Duration time) { clocks_.wall_time = time; }
  /// What the latest reply has shown.
  [[nodiscard]] names::Position position() const { return engine_->lineage().current(); }
  [[nodiscard]] kit::Lineage lineage() const { return engine_->lineage(); }
  [[nodiscard]] kit::Backend& backend() const { return *program_->backend; }
  [[nodiscard]] const kit::Service& service() const { return *program_->service; }

  static constexpr const char* server_name = "subject";

 private:
  Open open_;
  std::optional<kit::Program> program_;
  std::unique_ptr<kit::Engine> engine_;
  kit::Engine::Clocks clocks_{.wall_time = 1h};
  std::uint64_t nonce_ = 0;
  HandleId last_handle_;
};

}  // namespace perdure::conformance
