#include "kernel/objects/process_file.h"

#include <poll.h>

#include "kernel/system.h"
#include "outside/quirks.h"

namespace perdure::kernel {

void ProcessFile::add_kind(files::Restorer& restorer, System& system) {
  restorer.add_kind("pidfd", [&](const files::SavedFile& file) -> Result<files::FileRef> {
    const auto saved = TRY(files::parse_saved<SavedProcessFile>(file.state()));
    return std::make_shared<ProcessFile>(system, saved.process(), file.flags());
  });
}

Result<int> ProcessFile::process_behind(const Syscall& call, int descriptor) {
  const files::FileRef file = TRY(call.caller().file(descriptor));
  if (const auto* own = dynamic_cast<const ProcessFile*>(file.get())) return own->process_;
  // A process's folder in /proc serves too.
  const std::string name = file->name();
  for (const auto& [id, process] : call.system().processes()) {
    const bool is_shown = id == call.process().id || !call.has(quirk::small_proc);
    if (is_shown && name == fmt::format("/proc/{}", id)) return id;
  }
  return fail(EBADF);
}

int ProcessFile::poll() {
  const Process* process = system_.find_process(process_);
  const bool has_ended = process == nullptr || (process->wait_status && !process->awaits_writes);
  return has_ended ? POLLIN | POLLRDNORM : 0;
}

std::string ProcessFile::save(files::Saver&) const {
  SavedProcessFile saved;
  saved.set_process(process_);
  return saved.SerializeAsString();
}

}  // namespace perdure::kernel
