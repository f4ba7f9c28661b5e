#pragma once

#include "process/pins/mounted_code_check.h"

namespace perdure::process {

/// Finds out whether all the code that a program has loaded is as it was then.
class CodeCheck {
 public:
  /// `user` has no files. `on_answer` is called whenever there may be a verdict, but not from here.
  CodeCheck(HostFileCheck& host, HostFileCheck::Request user, calls::Client& client,
            const LoadedCode& code, std::function<void()> on_answer);

  [[nodiscard]] bool has_verdict() const { return has_changed_ || unanswered_ == 0; }
  /// False while that is not known.
  [[nodiscard]] bool is_same() const { return !has_changed_ && unanswered_ == 0; }

 private:
  /// The host, and the servers.
  std::size_t unanswered_ = 1;
  bool has_changed_ = false;
  std::optional<MountedCodeCheck> mounted_;
  Lifetime lifetime_;
};

}  // namespace perdure::process
