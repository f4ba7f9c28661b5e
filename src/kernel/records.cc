#include "kernel/records.h"

#include "guest/loader.h"
#include "kernel/system.h"

namespace perdure::kernel {

rlimit Process::limit(int resource) const {
  if (const auto set = limits.find(resource); set != limits.end()) {
    return set->second;
  }
  switch (resource) {
    case RLIMIT_STACK:
      return {guest::stack_bytes, RLIM_INFINITY};
    case RLIMIT_NOFILE:
      return {static_cast<rlim_t>(descriptors.limit()), files::descriptors_max};
    case RLIMIT_NPROC:
      return {threads_max, threads_max};
    case RLIMIT_CORE:
      return {0, RLIM_INFINITY};
    default:
      return {RLIM_INFINITY, RLIM_INFINITY};
  }
}

bool grow_stack_to(const Thread& thread, Address address) {
  Space& space = *thread.process.space;
  return !space.notes.marked(Mark::grows_down).empty() &&
         space.grow_down_to(address, thread.process.limit(RLIMIT_STACK).rlim_cur);
}

SignalSet Process::ignored_signals() const {
  SignalSet ignored = 0;
  for (const auto& [signal, action] : actions) {
    if (action.handler == SignalAction::ignore) ignored |= signal_bit(signal);
  }
  return ignored;
}

}  // namespace perdure::kernel
