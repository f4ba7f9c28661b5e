#include "process/pins/code_check.h"

namespace perdure::process {

CodeCheck::CodeCheck(HostFileCheck& host, HostFileCheck::Request user, calls::Client& client,
                     const LoadedCode& code, std::function<void()> on_answer) {
  const auto note = [this,
                     on_answer = std::move(on_answer)](const std::vector<std::string>& changed) {
    has_changed_ = has_changed_ || !changed.empty();
    --unanswered_;
    on_answer();
  };
  user.files.assign(code.host_files().begin(), code.host_files().end());
  host.check(std::move(user), lifetime_.guard(note));
  unanswered_ += mounted_.emplace(client, code, note).server_count();
}

}  // namespace perdure::process
