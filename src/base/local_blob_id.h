#pragma once

#include "base/id.h"

/// A *local* blob is stored by one node, and named by no log. Its ID says so, and that is how a
/// store that starts tells it from garbage.
namespace perdure {

/// The first 56 bits. The other 72 are random.
inline constexpr std::uint64_t local_blob_mark = 0x6c'6f63'616c'2d31;

[[nodiscard]] constexpr bool is_local_blob_id(BlobId id) { return id.high >> 8 == local_blob_mark; }

[[nodiscard]] inline BlobId make_local_blob_id() {
  const BlobId random = BlobId::random();
  return {local_blob_mark << 8 | (random.high & 0xff), random.low};
}

}  // namespace perdure
