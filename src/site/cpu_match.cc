#include "site/cpu_match.h"

#include <fmt/format.h>

#include "base/cpu.h"

namespace perdure::site {

std::string register_layout() {
  constexpr std::uint32_t xsave_leaf = 0xd;
  constexpr std::uint32_t avx = 2;
  constexpr std::uint64_t avx512 = 0xe0;
  return fmt::format("{} {} {}", fmt::join(host_cpuid(xsave_leaf, avx), ","),
                     host_xsave_features() & avx512, is_host_xsave_layout_known());
}

Result<> check_cpus_match(const std::string& name, const std::string& layout,
                          std::span<const Attendee> nodes) {
  for (const Attendee& node : nodes) {
    if (layout.empty() || !node.reply || node.reply->register_layout() == layout) continue;
    return fail(ENOTSUP,
                "the CPUs of {} and {} have different vector registers, so a process that uses "
                "those, as with AVX-512, may be parked",
                name, node.part.name);
  }
  return {};
}

}  // namespace perdure::site
