#pragma once

#include <optional>
#include <string>

#include "process/pins/pinned_files.h"
#include "process/targets/call_target.h"

namespace perdure::process {

/// Gives a process its standard input, from the stored copy or else as a command sends it.
class InputTarget final : public RepeatableTarget {
 public:
  InputTarget(const TargetContext& context, const PinnedFiles& files)
      : context_(context), files_(files) {}

  void start(Call& call) override;
  [[nodiscard]] CallReport report_on(const Call& call) const override;

  /// The process waits for a command to `feed` it, and all that it was given before is committed.
  [[nodiscard]] bool is_waiting() const { return waiting_.has_value(); }
  /// Delivers the answer at once.
  void feed(std::string bytes);

 private:
  void read(CallId id);

  const TargetContext& context_;
  const PinnedFiles& files_;
  std::optional<CallId> waiting_;
  Lifetime lifetime_;
};

}  // namespace perdure::process
