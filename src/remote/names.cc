#include "remote/names.h"

#include <algorithm>
#include <cctype>

#include "base/hash.h"

namespace perdure::remote {
namespace {

constexpr std::size_t name_bytes_max = 128;

bool is_alphanumeric(char c) { return std::isalnum(static_cast<unsigned char>(c)) != 0; }

}  // namespace

Result<> check_process_name(std::string_view name) {
  const auto is_allowed = [](char c) {
    return is_alphanumeric(c) || c == '-' || c == '_' || c == '.';
  };
  if (!name.empty() && name.size() <= name_bytes_max && is_alphanumeric(name.front()) &&
      std::ranges::all_of(name, is_allowed)) {
    return {};
  }
  return fail(EINVAL,
              "'{}' cannot name a process; use up to {} letters, digits, '-', '_' and '.', "
              "starting with a letter or digit",
              name, name_bytes_max);
}

std::string_view fleet_of(std::string_view name) {
  return name.substr(0, name.find_last_not_of("0123456789") + 1);
}

ShardId shard_of(std::string_view name, std::uint64_t shard_count) {
  const std::size_t stem = fleet_of(name).size();
  std::uint64_t turn = 0;
  for (const char digit : name.substr(stem)) turn = ((turn * 10) + (digit - '0')) % shard_count;
  return ShardId{((hash64(name.substr(0, stem)) % shard_count) + turn) % shard_count};
}

}  // namespace perdure::remote
