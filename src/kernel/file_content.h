#pragma once

#include <cstdint>
#include <string>

#include "files/file.h"
#include "kernel/syscall.h"

namespace perdure::kernel {

/// The most that is copied into memory from a file that cannot be mapped: else ENOMEM.
inline constexpr std::uint64_t copied_bytes_max = 1ULL << 30;

/// Up to `size` bytes of a file from `offset`, fewer only at its end. It may block, and keeps what
/// it has read in the thread's Memo under `key`.
Result<std::string> read_content(const Syscall& call, files::File& file, files::Key key,
                                 std::uint64_t offset, std::uint64_t size);

}  // namespace perdure::kernel
