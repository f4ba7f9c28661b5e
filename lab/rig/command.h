#pragma once

#include <sys/types.h>

#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace perdure::lab {

struct Command {
  /// The program, which is looked up on PATH, and its arguments. No shell sees them.
  std::vector<std::string> words;
  /// NAME=VALUE, on top of the lab's own environment.
  std::vector<std::string> environment = {};
};

/// Starts a child whose descriptors 0, 1, 2 ... are `descriptors`, without copying our memory.
Result<pid_t> spawn(const Command& command, std::span<const int> descriptors);

/// Waits for a child. Returns its exit code, or 128 plus the signal that ended it.
int reap(pid_t child);
int exit_code_of(int wait_status);

/// True once `fd` can be read, and false if `limit` passes first.
bool wait_readable(int fd, Duration limit);

/// Runs a command here and returns its output. If it fails, the error quotes what it said.
Result<std::string> run_command(const Command& command, std::string_view input = {},
                                Duration limit = 120s);

}  // namespace perdure::lab
