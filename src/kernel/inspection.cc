#include "kernel/inspection.h"

#include <sys/syscall.h>

#include "files/mounts/mounted_file.h"
#include "kernel/syscalls/families.h"
#include "kernel/system.h"

namespace perdure::kernel {

std::vector<ThreadInfo> threads_of(System& system) {
  std::vector<ThreadInfo> threads;
  for (const auto& [id, thread] : system.threads()) {
    if (thread.ended) continue;
    ThreadInfo& info = threads.emplace_back(thread.process.id, id, thread.name);
    const bool may_doze = id == system.schedule.running_thread && thread.process.space;
    const auto dozes_in = may_doze ? thread.process.space->guest().dozes_in() : std::nullopt;
    if (!thread.progress && !dozes_in) continue;
    const std::uint64_t number =
        system.starting ? SYS_execve : dozes_in.value_or(thread.registers.rax);
    const Table::Entry* entry = system_calls().find(number);
    info.waits_in = entry != nullptr ? std::string(entry->name) : system_call_name(number);
    info.waits_for_its_own =
        thread.progress && !thread.progress->deadline &&
        (thread.progress->futex || number == SYS_wait4 || number == SYS_waitid);
  }
  return threads;
}

HandlePaths handle_paths_of(System& system) {
  HandlePaths paths;
  for (const auto& [id, process] : system.processes()) {
    for (const auto& [number, entry] : process.descriptors.entries()) {
      if (const auto* file = dynamic_cast<const files::MountedFile*>(entry.file.get())) {
        paths.emplace(file->handle(), file->name());
      }
    }
  }
  return paths;
}

}  // namespace perdure::kernel
