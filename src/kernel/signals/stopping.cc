#include "kernel/signals/stopping.h"

#include <sys/wait.h>

#include <algorithm>
#include <set>

#include "kernel/exit.h"
#include "kernel/signals/sending.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

/// Its parent is outside its group, as a shell is that could continue that.
bool is_controlled(System& system, const Process& member) {
  const Process* parent = system.find_process(member.parent);
  return parent != nullptr && parent->group != member.group && parent->session == member.session;
}

bool is_orphaned(System& system, int group) {
  return std::ranges::none_of(system.processes(), [&](const auto& entry) {
    const Process& member = entry.second;
    if (member.group != group || !is_controlled(system, member)) return false;
    return system.has(quirk::lax_process_groups) ||
           (!member.wait_status && !system.find_process(member.parent)->wait_status);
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

void hang_up_stopped_groups(System& system, const Process& ended) {
  if (system.has(quirk::lax_process_groups)) return;
  std::set<int> let_go;
  for (const auto& [id, each] : system.processes()) {
    const bool is_its_own = id == ended.id || each.parent == ended.id;
    if (is_its_own && is_controlled(system, each)) let_go.insert(each.group);
  }
  std::set<int> stopped;
  for (const auto& [id, each] : system.processes()) {
    if (each.stopped && let_go.contains(each.group) && is_orphaned(system, each.group)) {
      stopped.insert(each.group);
    }
  }
  for (auto& [id, each] : system.processes()) {
    if (!stopped.contains(each.group)) continue;
    for (const int signal : {SIGHUP, SIGCONT}) {
      std::ignore = send_signal(system, each, signal_from_kernel(signal));
    }
  }
}

void continue_process(System& system, Process& process) {
  discard_signals(system, process, stopping_signals);
  process.stopped = false;
  tell_parent(system, process, __W_CONTINUED);
}

}  // namespace perdure::kernel
