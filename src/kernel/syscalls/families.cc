#include "kernel/syscalls/families.h"

#include <seccomp.h>

#include <cstdlib>
#include <limits>
#include <memory>

namespace perdure::kernel {

const Table& system_calls() {
  static const Table table = [] {
    Table all;
    for (const auto add :
         {add_child_calls, add_epoll_calls, add_file_calls, add_futex_calls, add_identity_calls,
          add_lifecycle_calls, add_machine_calls, add_memory_calls, add_message_calls,
          add_perdure_calls, add_pipe_calls, add_poll_calls, add_signal_calls, add_socket_calls,
          add_time_calls, add_timer_calls}) {
      add(all);
    }
    return all;
  }();
  return table;
}

std::string system_call_name(std::uint64_t number) {
  if (const Table::Entry* entry = system_calls().find(number)) return std::string(entry->name);
  if (number > std::numeric_limits<int>::max()) return std::to_string(number);
  const std::unique_ptr<char, decltype(&std::free)> name(
      seccomp_syscall_resolve_num_arch(SCMP_ARCH_X86_64, static_cast<int>(number)), std::free);
  return name ? name.get() : std::to_string(number);
}

}  // namespace perdure::kernel
