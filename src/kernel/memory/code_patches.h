#pragma once

// Puts a guest::Detour into a program's code, and takes it out.

#include "guest/code/detour.h"

namespace perdure::kernel {

class Space;

/// Code that was mapped from a file and cannot be written. Any other may be moved or rewritten.
[[nodiscard]] bool is_file_code(const Space& space, guest::Range bytes);
/// As much of the code at `address` as a detour needs, or as can be read.
[[nodiscard]] std::string code_for_detour(Space& space, guest::Address address);

/// No thread may be executing in the space. These fail only if it is lost, or has no such code.
Result<> write_code(Space& space, guest::Address address, std::string_view bytes);
Result<> install_detour(Space& space, guest::Address site, const guest::Detour& detour);

}  // namespace perdure::kernel
