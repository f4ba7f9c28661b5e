#pragma once

#include <map>

#include "process/targets/call_target.h"

namespace perdure::process {

/// Reads back a process's own journals.
class StreamTarget final : public RepeatableTarget {
 public:
  StreamTarget(const TargetContext& context, const Streams& streams)
      : context_(context), streams_(streams) {}

  /// It waits for the repair of a damaged blob, if another replica could supply that.
  void start(Call& call) override { read(call.id, call.decode_request().operation()); }
  [[nodiscard]] CallReport report_on(const Call& call) const override;

 private:
  void read(CallId id, const calls::Operation& operation);

  const TargetContext& context_;
  const Streams& streams_;
  /// The reads that will be tried again.
  std::map<CallId, Hold> retries_;
  Lifetime lifetime_;
};

}  // namespace perdure::process
