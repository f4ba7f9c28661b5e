#include "guest/code/counter_patch.h"

#include "guest/code/trapped_instructions.h"
#include "perdure/abi.h"

namespace perdure::guest {
namespace {

using namespace std::string_literals;

/// It leaves the flags, the other registers and the red zone as they were. Its size less that of
/// the instruction is the same for both.
std::string read_counter(bool has_core) {
  return "\x48\x8d\x64\x24\x80"s +                          // lea -128(%rsp), %rsp
         "\x9c\x51\x41\x53" +                               // pushf; push %rcx; push %r11
         "\xb8" + operand_bytes(stub::read_counter_call) +  // mov $call, %eax
         "\x49\xbb" + operand_bytes<Address>(PERDURE_ENTRY_ADDRESS) +  // mov $entry, %r11
         "\x41\xff\xd3" +                                              // call *%r11
         "\x48\x89\xc2\x48\xc1\xea\x20" +    // mov %rax, %rdx; shr $32, %rdx
         "\x89\xc0" +                        // mov %eax, %eax
         "\x41\x5b\x59" +                    // pop %r11; pop %rcx
         (has_core ? "\x31\xc9" : "\x90") +  // xor %ecx, %ecx, or nop
         "\x9d\x48\x8d\xa4\x24\x80\0\0\0"s;  // popf; lea 128(%rsp), %rsp
}

}  // namespace

std::size_t CounterPatch::moved_offset(std::size_t offset) {
  return read_counter(false).size() - rdtsc_instruction.size() + offset;
}

std::optional<Detour> CounterPatch::plan(Address site, std::string_view code,
                                         const MemoryMap& map) {
  const bool has_core = code.starts_with(rdtscp_instruction);
  if (!has_core && !code.starts_with(rdtsc_instruction)) return std::nullopt;
  const std::size_t size = (has_core ? rdtscp_instruction : rdtsc_instruction).size();
  return Detour::plan(site, code, size, read_counter(has_core), map);
}

}  // namespace perdure::guest
