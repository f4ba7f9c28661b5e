#pragma once

#include <cstdint>

#include "base/result.h"
#include "guest/memory/memory_map.h"
#include "image/snapshot.h"

/// Finds rdrand and rdseed in code that no CodeSurvey has them for: a static executable, a member
/// of a bundle, or a copy or snapshot of a mounted file. It goes by the ELF file as it lies in the
/// program's memory, so a replay finds the same.
namespace perdure::guest {

class HostProcess;
class Memory;

/// A library that has a cpuid is left alone, since it is told that those instructions are missing.
/// A program's cpuid shows nothing of the kind: it may be the C library's.
enum class CodeRole : std::uint8_t { library, program, static_program };

/// Call it once `code` has all its bytes, and the file's constants are mapped too. `offset` is its
/// place in the ELF file, and `file` is what it maps, unless it is a copy. It fails only if the
/// process is lost.
Result<> patch_loaded_code(HostProcess& host, Memory& memory, const Region& code,
                           std::uint64_t offset, const image::PinnedFile* file, CodeRole role);

}  // namespace perdure::guest
