#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "guest/address_space.h"
#include "image/snapshot.h"

namespace perdure::guest {

/// The first thread's stack, as it starts. Its top is off a 2 MiB boundary, so that the host
/// does not spend a huge page on a shallow stack.
inline constexpr std::uint64_t stack_bytes = 8 << 20;
inline constexpr Range stack_range{user_range.end - page_bytes - stack_bytes,
                                   user_range.end - page_bytes};
/// For arguments and environment together, with their pointers: else E2BIG.
inline constexpr std::uint64_t argument_bytes_max = stack_bytes / 4;

/// What a program finds on its first stack.
struct Startup {
  /// AT_EXECFN.
  std::string path;
  std::vector<std::string> arguments;
  /// Each is NAME=VALUE.
  std::vector<std::string> environment;
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;
  std::array<char, 16> random{};
};

/// Bytes of a file, and where they belong in memory.
struct FilePart {
  Address address = 0;
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
};

struct LoadedProgram {
  /// Where the heap of brk(2) starts: a page boundary, with free space above it.
  Address heap_start = 0;
  /// As /proc/self/auxv gives it.
  std::string auxiliary_vector;
  /// What the memory shows of the program's file, and of its interpreter's.
  std::vector<FilePart> parts;
  std::vector<FilePart> interpreter_parts;
  /// Their texts, on the first stack.
  Range arguments;
  Range environment;
};

/// The path of the dynamic loader that this program needs, or nothing if it is static.
/// ENOEXEC, saying what the file is instead, unless it is a sound x86-64 executable.
Result<std::optional<std::string>> interpreter_of(const image::PinnedFile& program);

/// Replaces all that `space` holds with the program, and sets every register for its first
/// instruction. After a failure other than ENOEXEC or E2BIG, the old contents may be gone.
Result<LoadedProgram> load_program(AddressSpace& space, const MappableFile& program,
                                   const std::optional<MappableFile>& interpreter,
                                   const Startup& startup);

}  // namespace perdure::guest
