#pragma once

#include <ucontext.h>

#include <cstdint>

namespace perdure::stub {

/// As the Mailbox has it.
struct Cause {
  int signal = 0;
  int code = 0;
  std::uint64_t detail = 0;
};

/// Holds the program until the node resumes it, and puts the registers to resume with in `frame`.
void stop_for_node(const Cause& cause, mcontext_t& frame);
/// The same for a system call, unless the stub can serve it. If `frame.fpregs` is null, the vector
/// registers are still in the CPU.
void on_system_call(int number, mcontext_t& frame);

}  // namespace perdure::stub
