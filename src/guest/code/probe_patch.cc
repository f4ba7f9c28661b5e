#include "guest/code/probe_patch.h"

#include "base/invariant.h"

namespace perdure::guest {
namespace {

using namespace std::string_literals;
using stub::ProbeCounters;

constexpr Address counters_address = stub::shared_address + offsetof(stub::Shared, probes);
static_assert(counters_address == 0x6f00'0001'1000 && offsetof(ProbeCounters, rcx) == 8 &&
              offsetof(ProbeCounters, may_pass) == 16 && offsetof(ProbeCounters, left) == 24);

constexpr std::size_t rax_saved_at = 10;
constexpr std::size_t rcx_saved_at = 24;
constexpr std::size_t counted_at = 53;

}  // namespace

std::optional<Detour> ProbePatch::plan(Address site, std::string_view code, std::size_t slot,
                                       const MemoryMap& map) {
  const std::string counters = operand_bytes(counters_address);
  const std::string left = operand_bytes(
      static_cast<std::uint32_t>(offsetof(ProbeCounters, left) + slot * sizeof(std::uint64_t)));
  const std::string prologue = "\x48\xa3" + counters +  //  0: mov %rax, counters
                               "\x48\xb8" + counters +  // 10: mov $counters, %rax
                               "\x48\x89\x48\x08" +     // 20: mov %rcx, rcx(%rax)
                               "\x48\x8b\x48\x10" +     // 24: mov may_pass(%rax), %rcx
                               "\xe3\x0b" +             // 28: jrcxz 41
                               "\x48\x8b\x88" + left +  // 30: mov left(%rax), %rcx
                               "\xe3\x02" +             // 37: jrcxz 41
                               "\xeb\x01" +             // 39: jmp 42
                               "\xcc" +                 // 41: int3
                               "\x48\x8d\x49\xff" +     // 42: lea -1(%rcx), %rcx
                               "\x48\x89\x88" + left +  // 46: mov %rcx, left(%rax)
                               "\x48\x8b\x48\x08" +     // 53: mov rcx(%rax), %rcx
                               "\x48\x8b\x00"s;         // 57: mov (%rax), %rax
  INVARIANT(prologue.size() == prologue_bytes);
  return Detour::plan(site, code, 0, prologue, map);
}

bool ProbePatch::unwind(std::size_t offset, const ProbeCounters& counters,
                        stub::Registers& registers) {
  if (offset >= rax_saved_at) registers.rax = counters.rax;
  if (offset >= rcx_saved_at) registers.rcx = counters.rcx;
  return offset >= counted_at;
}

}  // namespace perdure::guest
