#include "process/pins/code_check.h"

namespace perdure::process {

CodeCheck::CodeCheck(HostFileCheck& host, HostFileCheck::Request user, calls::Client& client,
                     const CallTable& table, const LoadedFiles& loaded,
                     std::function<void()> on_answer) {
  const auto note = [this,
                     on_answer = std::move(on_answer)](const std::vector<std::string>& changed) {
    has_changed_ = has_changed_ || !changed.empty();
    --unanswered_;
    on_answer();
  };
  user.files = loaded.all();
  std::erase_if(user.files, [](const LoadedFile& file) { return !is_code(file.path()); });
  host.check(std::move(user), lifetime_.guard(note));
  unanswered_ += mounted_.emplace(client, table, loaded.mounted(), note).server_count();
}

}  // namespace perdure::process
