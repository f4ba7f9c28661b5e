#pragma once

#include <ucontext.h>

#include <cstdint>

namespace perdure::stub {

/// To or from the program's memory, at an address that it gave. False if that faults.
bool copy_carefully(std::uint64_t to, std::uint64_t from, std::uint64_t size);

/// It touches each page. After a restore one may be absent, and a system call would fail on it
/// rather than wait.
bool is_readable(std::uint64_t address, std::uint64_t size);

/// For a page at most. No byte changes.
bool is_writable(std::uint64_t address, std::uint64_t size);

/// For a fault in the stub: true if it was in one of those, which is then set to fail.
bool end_faulty_copy(mcontext_t& frame);

}  // namespace perdure::stub
