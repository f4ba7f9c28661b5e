#include "guest/code/counter_patch.h"

#include "guest/code/random_sites.h"
#include "guest/code/trapped_instructions.h"
#include "perdure/abi.h"

namespace perdure::guest {
namespace {

using namespace std::string_literals;

/// It leaves the flags, the other registers and the red zone as they were.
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

/// It leaves the flags as a successful draw does, and the rest as `read_counter` does.
std::string draw_number(const std::string& load) {
  return "\x48\x8d\x64\x24\x80"s +                  // lea -128(%rsp), %rsp
         "\x50\x51\x41\x53" +                       // push %rax; push %rcx; push %r11
         "\xb8" + operand_bytes(stub::draw_call) +  // mov $call, %eax
         "\x49\xbb" + operand_bytes<Address>(PERDURE_ENTRY_ADDRESS) +  // mov $entry, %r11
         "\x41\xff\xd3" +                                              // call *%r11
         "\x41\x5b\x59\x50" +             // pop %r11; pop %rcx; push %rax
         "\xb0\xf0\x04\x11" +             // mov $0xf0, %al; add $0x11, %al: only carry
         "\x48\x8b\x44\x24\x08" + load +  // mov 8(%rsp), %rax; mov (%rsp), target
         "\x48\x8d\xa4\x24\x90\0\0\0"s;   // lea 144(%rsp), %rsp
}

/// What stands in for the first instruction of some code, and the size of that.
struct Replacement {
  std::string prologue;
  std::size_t size = 0;
};

/// Its size is 0 if the instruction is none of those.
Replacement replacement_for(std::string_view code) {
  if (code.starts_with(rdtscp_instruction)) return {read_counter(true), rdtscp_instruction.size()};
  if (code.starts_with(rdtsc_instruction)) return {read_counter(false), rdtsc_instruction.size()};
  const std::optional<RandomDraw> draw = RandomDraw::decode(code);
  if (!draw || draw->as_load().empty()) return {};
  return {draw_number(draw->as_load()), draw->size()};
}

}  // namespace

std::size_t CounterPatch::moved_offset(std::string_view code, std::size_t offset) {
  const Replacement replacement = replacement_for(code);
  return replacement.prologue.size() - replacement.size + offset;
}

std::optional<Detour> CounterPatch::plan(Address site, std::string_view code,
                                         const MemoryMap& map) {
  const Replacement replacement = replacement_for(code);
  if (replacement.size == 0) return std::nullopt;
  return Detour::plan(site, code, replacement.size, replacement.prologue, map);
}

}  // namespace perdure::guest
