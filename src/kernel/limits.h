#pragma once

#include "kernel/syscall.h"
#include "kernel/system.h"

/// What the limits of setrlimit(2) do. The old emulation keeps only those on descriptors, threads
/// and the stack.
namespace perdure::kernel {

/// Among Process::timers.
inline constexpr int cpu_limit_timer = -4;

/// For a new or converted process: fills in the limits that it lacks, and watches its CPU time.
void start_limits(Process& process);
void set_limit(System& system, Process& process, int resource, rlimit limit);

/// The timer has expired: sends SIGXCPU or SIGKILL.
void on_cpu_limit(System& system, Process& process);

/// Whether a process that uses this space has set RLIMIT_AS or RLIMIT_DATA.
[[nodiscard]] bool has_mapping_limit(System& system, const Space& space);
/// ENOMEM if the caller may not map that much more, of which `data_bytes` are private and writable.
Result<> check_mapping_limits(const Syscall& call, std::uint64_t bytes, std::uint64_t data_bytes);

/// EAGAIN if the image has as many signals queued as the process may be sent.
Result<> check_signal_limit(System& system, const Process& receiver);

/// How many of `size` bytes the caller may write there. If none, EFBIG with SIGXFSZ.
Result<std::size_t> bytes_within_file_limit(const Syscall& call, files::File& file,
                                            files::Offset at, std::size_t size);
/// The same error, unless the caller may make a file that long. One that is longer may
/// still be shortened.
Result<> check_file_limit(const Syscall& call, std::uint64_t size,
                          const std::function<Result<files::Status>()>& status);

}  // namespace perdure::kernel
