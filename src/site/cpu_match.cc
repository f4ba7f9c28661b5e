#include "site/cpu_match.h"

#include <fmt/format.h>

#include "base/cpu.h"

namespace perdure::site {

std::string register_layout() {
  constexpr std::uint32_t xsave_leaf = 0xd;
  static const std::uint64_t sets = host_xsave_features();
  std::string layout;
  for (std::uint32_t set = 2; set < 63; ++set) {
    if ((sets >> set & 1) == 0) continue;
    layout += fmt::format("{}:{} ", set, fmt::join(host_cpuid(xsave_leaf, set), ","));
  }
  return layout;
}

Result<> check_cpus_match(const std::string& name, const std::string& layout,
                          std::span<const Attendee> nodes) {
  for (const Attendee& node : nodes) {
    if (layout.empty() || !node.reply || node.reply->register_layout() == layout) continue;
    return fail(ENOTSUP,
                "the CPUs of {} and {} lay out their vector registers differently, so a process "
                "that moved between them would be parked",
                name, node.part.name);
  }
  return {};
}

Result<> check_cpu_may_join(const Context& context, const Part& node) {
  constexpr std::size_t witnesses_max = 8;
  std::error_code ignored;
  if (exists(node.dir() / "store", ignored)) return {};
  std::vector<Attendee> witnesses;
  for (const Part& other : context.site.parts_of(Kind::node)) {
    if (other.name != node.name && witnesses.size() < witnesses_max) {
      witnesses.push_back({other, other.address});
    }
  }
  call_roll(context, witnesses, {}, 500ms);
  const Result<> checked = check_cpus_match(node.name, register_layout(), witnesses);
  if (checked) return {};
  return fail(ENOTSUP, "{}; give the site a machine like its others", checked.error().message);
}

}  // namespace perdure::site
