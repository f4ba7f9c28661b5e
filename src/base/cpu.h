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

}  // namespace perdure
