#pragma once

#include <string_view>

#include "base/result.h"
#include "image/pages.h"
#include "image/snapshot.h"

/// Where the host cannot trap cpuid, each one in a program's code is changed so that it faults.
/// The instructions of xsave_sites.h are found and changed in the same pass.
namespace perdure::guest {

class HostProcess;
class Memory;
struct Region;

inline constexpr std::string_view patched_cpuid_instruction = "\xf4\xa2";

/// How much `is_cpuid_at` would like to see on each side.
inline constexpr std::size_t cpuid_context_bytes = 384;

/// Whether the two bytes of a cpuid at `place` are that instruction. They also turn up within other
/// instructions, and in tables among the code. So they count only if decoding lands on them after
/// a long run of ordinary instructions, one of the last of which names eax.
[[nodiscard]] bool is_cpuid_at(std::string_view code, std::size_t place);

/// The same for any opcode, which may follow a prefix of size and a REX. It need not follow eax.
[[nodiscard]] bool is_prefixed_opcode_at(std::string_view code, std::size_t place);

/// Call it for each new region. Some linkers put constants in the segment of the code, and only
/// the file says where.
void note_constants(HostProcess& host, const Region& region, const image::PinnedFile& file);

/// Puts a hlt in place of an opcode's first byte.
Result<> make_fault(HostProcess& host, Memory& memory, image::Address site, int protection);

/// Before each run: patches the code that is new since the last, unless it is writable or shared.
/// It fails only if the process is lost.
Result<> patch_new_code(HostProcess& host, Memory& memory);

}  // namespace perdure::guest
