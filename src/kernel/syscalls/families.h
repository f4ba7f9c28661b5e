#pragma once

#include <span>

#include "kernel/table.h"

namespace perdure::kernel {

// One for each family in this folder.
void add_child_calls(Table& table);
void add_epoll_calls(Table& table);
void add_file_calls(Table& table);
void add_futex_calls(Table& table);
void add_identity_calls(Table& table);
void add_lifecycle_calls(Table& table);
void add_machine_calls(Table& table);
void add_memory_calls(Table& table);
void add_message_calls(Table& table);
void add_perdure_calls(Table& table);
void add_pipe_calls(Table& table);
void add_poll_calls(Table& table);
void add_signal_calls(Table& table);
void add_socket_calls(Table& table);
void add_time_calls(Table& table);
void add_timer_calls(Table& table);

struct Family {
  /// As docs/compatibility.md shows it.
  std::string_view title;
  void (*add)(Table& table);
};
[[nodiscard]] std::span<const Family> families();

/// All of them.
const Table& system_calls();

/// Such as "io_uring_setup", whether or not it is supported. The number, if Linux has no such call.
std::string system_call_name(std::uint64_t number);

}  // namespace perdure::kernel
