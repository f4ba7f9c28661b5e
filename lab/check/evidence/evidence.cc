#include "lab/check/evidence/evidence.h"

#include "base/hash.h"

namespace perdure::lab::check {

std::uint64_t request_digest(std::uint32_t code, std::uint64_t lease_token,
                             std::span<const std::int64_t> numbers,
                             std::span<const std::uint64_t> string_hashes) {
  std::uint64_t digest = hash64(code, lease_token);
  for (const std::uint64_t hash : string_hashes) digest = hash64(hash, digest);
  return trace::result_digest(numbers, digest);
}

std::uint64_t request_digest(const Request& request, const trace::Issue& issue) {
  std::vector<std::uint64_t> hashes;
  hashes.reserve(request.strings.size());
  for (const std::string& string : request.strings) hashes.push_back(hash64(string));
  return request_digest(request.code, issue.guard_token(), request.numbers, hashes);
}

}  // namespace perdure::lab::check
