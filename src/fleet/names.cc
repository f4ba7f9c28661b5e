#include "fleet/names.h"

#include <charconv>

#include "outside/variables.h"
#include "remote/names.h"

namespace perdure::fleet {

std::string member_name(std::string_view fleet, std::uint32_t index) {
  return fmt::format("{}-{}", fleet, index);
}

std::optional<MemberName> parse_member_name(std::string_view name) {
  const std::size_t dash = name.rfind('-');
  if (dash == std::string_view::npos) return std::nullopt;
  MemberName parsed{.fleet = name.substr(0, dash)};
  const std::string_view number = name.substr(dash + 1);
  std::from_chars(number.begin(), number.end(), parsed.index);
  return number == std::to_string(parsed.index) ? std::optional(parsed) : std::nullopt;
}

Result<> check_fleet_name(std::string_view name) {
  TRY(remote::check_process_name(name));
  return remote::check_process_name(member_name(name, count_max - 1));
}

std::unexpected<Error> no_such_fleet(const std::string& name) {
  return fail(ENOENT, "no fleet is named {}; `perdure fleet status` lists them", name);
}

Result<> check_count(const outside::Spec& spec, std::uint32_t count) {
  if (count > count_max) return fail(EINVAL, "a fleet has at most {} processes", count_max);
  if (count <= 1 || spec.publication().host_port() == 0) return {};
  return fail(EINVAL,
              "many processes cannot share a port; with --publish 0:{} each gets a free one",
              spec.publication().port());
}

outside::Spec spec_of_member(outside::Spec spec, std::string_view fleet, std::uint32_t index) {
  spec.set_name(member_name(fleet, index));
  outside::set_variable(spec, fmt::format("PERDURE_INDEX={}", index));
  return spec;
}

}  // namespace perdure::fleet
