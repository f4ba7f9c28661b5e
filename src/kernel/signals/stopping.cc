#include "kernel/signals/stopping.h"

#include <sys/wait.h>

#include <algorithm>

#include "kernel/exit.h"
#include "kernel/signals/sending.h"

namespace perdure::kernel {
namespace {

/// No shell is left that could continue such a group.
bool is_orphaned(System& system, int group) {
  return std::ranges::none_of(system.processes(), [&](const auto& entry) {
    const Process& member = entry.second;
    const Process* parent = system.find_process(member.parent);
    return member.group == group && parent != nullptr && parent->group != group &&
           parent->session == member.session;
  });
}

void tell_parent(System& system, Process& child, int wait_status) {
  child.unreported_change = wait_status;
  Process* parent = system.find_process(child.parent);
  if (parent == nullptr || (parent->action(SIGCHLD).flags & SA_NOCLDSTOP) != 0) return;
  std::ignore = send_signal(system, *parent, child_changed(system, child, wait_status));
}

}  // namespace

void stop_process(System& system, Process& process, int signal) {
  if (signal != SIGSTOP && is_orphaned(system, process.group)) return;
  discard_signals(system, process, signal_bit(SIGCONT));
  process.stopped = true;
  tell_parent(system, process, W_STOPCODE(signal));
}

void continue_process(System& system, Process& process) {
  discard_signals(system, process, stopping_signals);
  process.stopped = false;
  tell_parent(system, process, __W_CONTINUED);
}

}  // namespace perdure::kernel
