#include "guest/counter_patch.h"

#include <Zydis/Zydis.h>

#include <bitset>
#include <utility>

#include "guest/loader.h"
#include "guest/trapped_instructions.h"
#include "perdure/abi.h"

namespace perdure::guest {
namespace {

using namespace std::string_literals;

/// Each is a whole instruction, and raises a general protection fault.
constexpr std::string_view privileged_bytes = "\xf4\xfa\xfb\x6c\x6d\x6e\x6f\xec\xed\xee\xef";
/// No mapping is placed here, and the first stack never reaches it.
constexpr Range spare_range{placement_top, placement_top + 0x7000'0000};

template <typename Number>
std::string bytes_of(Number number) {
  return {reinterpret_cast<const char*>(&number), sizeof number};
}

/// It leaves the flags, the other registers and the red zone as they were. Its size less that of
/// the instruction is the same for both.
std::string read_counter(bool has_core) {
  return "\x48\x8d\x64\x24\x80"s +                                // lea -128(%rsp), %rsp
         "\x9c\x51\x41\x53" +                                     // pushf; push %rcx; push %r11
         "\xb8" + bytes_of(stub::read_counter_call) +             // mov $call, %eax
         "\x49\xbb" + bytes_of<Address>(PERDURE_ENTRY_ADDRESS) +  // mov $entry, %r11
         "\x41\xff\xd3" +                                         // call *%r11
         "\x48\x89\xc2\x48\xc1\xea\x20" +                         // mov %rax, %rdx; shr $32, %rdx
         "\x89\xc0" +                                             // mov %eax, %eax
         "\x41\x5b\x59" +                                         // pop %r11; pop %rcx
         (has_core ? "\x31\xc9" : "\x90") +                       // xor %ecx, %ecx, or nop
         "\x9d\x48\x8d\xa4\x24\x80\0\0\0"s;                       // popf; lea 128(%rsp), %rsp
}

/// The instructions that begin within the jump.
struct Displaced {
  std::size_t end = 0;
  std::bitset<CounterPatch::jump_bytes> starts;
  /// Of the offsets from rip.
  std::vector<std::size_t> places_to_adjust;
};

std::optional<Displaced> decode(std::string_view code, std::size_t from) {
  ZydisDecoder decoder{};
  ::ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  Displaced displaced{.end = from};
  while (displaced.end < CounterPatch::jump_bytes) {
    const std::string_view rest = code.substr(displaced.end);
    ZydisDecodedInstruction next{};
    if (!ZYAN_SUCCESS(
            ::ZydisDecoderDecodeInstruction(&decoder, nullptr, rest.data(), rest.size(), &next)) ||
        next.meta.branch_type != ZYDIS_BRANCH_TYPE_NONE || next.raw.imm[0].is_relative != 0 ||
        next.meta.category == ZYDIS_CATEGORY_SYSCALL ||
        next.meta.category == ZYDIS_CATEGORY_INTERRUPT) {
      return std::nullopt;
    }
    if ((next.attributes & ZYDIS_ATTRIB_IS_RELATIVE) != 0)
      displaced.places_to_adjust.push_back(displaced.end + next.raw.disp.offset);
    displaced.starts.set(displaced.end);
    displaced.end += next.length;
  }
  return displaced;
}

/// The jump's offset. Above the site, anywhere but `spare_range` could be in the heap's way.
std::optional<std::int32_t> find_place(Address site, const Displaced& displaced,
                                       const MemoryMap& map) {
  const std::size_t size = CounterPatch::moved_offset(displaced.end) + CounterPatch::jump_bytes;
  for (std::uint32_t high = 0; high <= UINT16_MAX; ++high) {
    const auto offset = static_cast<std::int32_t>(high << 16 | 0xf400);
    const std::string jump = "\xe9" + bytes_of(offset);
    const auto is_safe = [&](std::size_t place) {
      return !displaced.starts[place] || privileged_bytes.contains(jump[place]);
    };
    const Address start = site + jump.size() + offset;
    const Range pages{page_floor(start), page_ceil(start + size)};
    const Range bounds = offset < 0 ? Range{user_range.start, site} : spare_range;
    if (is_safe(3) && is_safe(4) && bounds.start <= pages.start && pages.start < pages.end &&
        pages.end <= bounds.end && map.is_free(pages)) {
      return offset;
    }
  }
  return std::nullopt;
}

}  // namespace

std::size_t CounterPatch::moved_offset(std::size_t offset) {
  return read_counter(false).size() - rdtsc_instruction.size() + offset;
}

std::optional<CounterPatch> CounterPatch::plan(Address site, std::string_view code,
                                               const MemoryMap& map) {
  const bool has_core = code.starts_with(rdtscp_instruction);
  if (!has_core && !code.starts_with(rdtsc_instruction)) return std::nullopt;
  const std::size_t size = (has_core ? rdtscp_instruction : rdtsc_instruction).size();
  const std::optional<Displaced> displaced = decode(code, size);
  if (!displaced) return std::nullopt;
  const std::optional<std::int32_t> offset = find_place(site, *displaced, map);
  if (!offset) return std::nullopt;

  const Address address = site + jump_bytes + *offset;
  const auto distance = static_cast<std::int64_t>(address + moved_offset(0) - site);
  // As if it lay at the site, where its last instruction jumps to itself.
  std::string moved =
      std::string(code.substr(0, displaced->end)) + "\xe9" + bytes_of(-int{jump_bytes});
  std::vector<std::size_t> places = displaced->places_to_adjust;
  places.push_back(displaced->end + 1);
  for (const std::size_t place : places) {
    std::int32_t old = 0;
    moved.copy(reinterpret_cast<char*>(&old), sizeof old, place);
    if (!std::in_range<std::int32_t>(old - distance)) return std::nullopt;
    moved.replace(place, sizeof old, bytes_of(static_cast<std::int32_t>(old - distance)));
  }
  return CounterPatch{"\xe9" + bytes_of(*offset), address,
                      read_counter(has_core) + moved.substr(size)};
}

}  // namespace perdure::guest
