#pragma once

#include <cpuid.h>

#include <array>
#include <cstdint>

namespace perdure {

/// This machine's answer to `cpuid`: EAX, EBX, ECX and EDX.
inline std::array<std::uint32_t, 4> host_cpuid(std::uint32_t leaf, std::uint32_t subleaf = 0) {
  std::array<std::uint32_t, 4> answer{};
  auto& [eax, ebx, ecx, edx] = answer;
  __get_cpuid_count(leaf, subleaf, &eax, &ebx, &ecx, &edx);
  return answer;
}

/// A bit for each set of registers that XSAVE writes on this machine.
inline std::uint64_t host_xsave_features() {
  if ((host_cpuid(1)[2] & bit_OSXSAVE) == 0) return 0;
  std::uint32_t low = 0;
  std::uint32_t high = 0;
  asm volatile("xgetbv" : "=a"(low), "=d"(high) : "c"(0));
  return std::uint64_t{high} << 32 | low;
}

/// Whether `cpuid` puts each of those sets within the area whose size it gives. If not, as when a
/// hypervisor mixes the answers of two CPUs, nothing shows where the registers really are.
inline bool is_host_xsave_layout_known() {
  constexpr std::uint32_t xsave_leaf = 0xd;
  const std::uint64_t sets = host_xsave_features();
  const std::uint32_t area_bytes = host_cpuid(xsave_leaf)[1];
  for (std::uint32_t set = 2; set < 63; ++set) {
    if ((sets >> set & 1) == 0) continue;
    const auto place = host_cpuid(xsave_leaf, set);
    if (place[0] + place[1] > area_bytes) return false;
  }
  return true;
}

}  // namespace perdure
