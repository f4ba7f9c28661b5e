#include "kernel/syscalls/families.h"

#include <seccomp.h>

#include <cstdlib>
#include <limits>
#include <memory>

namespace perdure::kernel {

std::span<const Family> families() {
  static constexpr Family all[] = {
      {"Files", add_file_calls},
      {"Memory", add_memory_calls},
      {"Starting and waiting", add_child_calls},
      {"Replacing and ending", add_lifecycle_calls},
      {"Futexes", add_futex_calls},
      {"Signals", add_signal_calls},
      {"Clocks and sleeps", add_time_calls},
      {"Timers", add_timer_calls},
      {"Pipes", add_pipe_calls},
      {"Sockets", add_socket_calls},
      {"Messages", add_message_calls},
      {"Polling", add_poll_calls},
      {"Epoll", add_epoll_calls},
      {"Identity and limits", add_identity_calls},
      {"The machine", add_machine_calls},
      {"Perdure's own", add_perdure_calls},
  };
  return all;
}

const Table& system_calls() {
  static const Table table = [] {
    Table all;
    for (const Family& family : families()) family.add(all);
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
