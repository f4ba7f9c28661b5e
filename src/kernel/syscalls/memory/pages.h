#pragma once

#include "kernel/syscall.h"
#include "kernel/system.h"

/// What the calls on memory share.
namespace perdure::kernel {

[[nodiscard]] inline Space& space_of(const Syscall& call) { return *call.process().space; }
[[nodiscard]] inline guest::Memory& memory_of(const Syscall& call) {
  return space_of(call).memory();
}

/// The whole pages of a program's address and size.
inline Result<guest::Range> pages_of(Address address, std::uint64_t size) {
  if (address % guest::page_bytes != 0) return fail(EINVAL);
  if (size > guest::user_range.end || address > guest::user_range.end) return fail(ENOMEM);
  return guest::Range{address, address + guest::page_ceil(size)};
}

class Table;
void add_advice_calls(Table& table);

}  // namespace perdure::kernel
