#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "store/store.h"

namespace perdure::process {

/// A blob as the store gets it: its size in four little-endian bytes, then one LZ4 block.
struct PackedBlob {
  BlobId id;
  std::shared_ptr<const std::string> bytes;
};

PackedBlob pack_blob(BlobId id, std::string_view bytes);
/// Blocks.
Result<std::string> read_packed_blob(store::Store& store, BlobId id);

/// For IDs in records that have passed their checksum.
template <typename Id>
Id stored_id(std::string_view bytes) {
  return Id::parse(bytes).value();
}

}  // namespace perdure::process
