#pragma once

#include <vector>

#include "process/targets/call_target.h"

namespace perdure::process {

/// Answers once all that the process has recorded is committed.
class SyncTarget final : public RepeatableTarget {
 public:
  explicit SyncTarget(const TargetContext& context) : context_(context) {}

  void start(Call& call) override;
  [[nodiscard]] CallReport report_on(const Call& call) const override;

 private:
  const TargetContext& context_;
};

/// Answers once the node has seen to its other work and the log has room.
class YieldTarget final : public RepeatableTarget {
 public:
  explicit YieldTarget(const TargetContext& context) : context_(context) {}

  void start(Call& call) override;
  [[nodiscard]] CallReport report_on(const Call& call) const override;
  /// Answers those that wait, if the log has room now.
  void check();

 private:
  const TargetContext& context_;
  std::vector<CallId> waiting_;
  io::Timer check_{context_.facilities.loop, [this] { check(); }};
};

}  // namespace perdure::process
