#include "kit/audit.h"

#include "base/hash.h"

namespace perdure::kit {

void set_digest(Digest& digest, std::string_view bytes) {
  constexpr std::size_t head_bytes = 64;
  digest.set_size(bytes.size());
  digest.set_hash(hash64(bytes));
  digest.mutable_head()->assign(bytes.substr(0, head_bytes));
}

Digest digest_of(std::string_view bytes) {
  Digest digest;
  set_digest(digest, bytes);
  return digest;
}

}  // namespace perdure::kit
