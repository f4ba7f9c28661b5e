#include "volumes/layout.h"

#include "store/log/config.h"

namespace perdure::volumes {

Layout Layout::after(std::uint64_t shard_count) {
  return {.first_shard = shard_count, .count = store::volume_shard_count(shard_count)};
}

}  // namespace perdure::volumes
