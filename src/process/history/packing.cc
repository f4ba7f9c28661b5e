#include "process/history/packing.h"

#include <lz4.h>

#include <cstring>

#include "base/invariant.h"

namespace perdure::process {
namespace {

using Size = std::int32_t;

}  // namespace

PackedBlob pack_blob(BlobId id, std::string_view bytes) {
  const auto size = static_cast<Size>(bytes.size());
  const int bound = LZ4_compressBound(size);
  const auto block = std::make_unique_for_overwrite<char[]>(sizeof size + bound);
  std::memcpy(block.get(), &size, sizeof size);
  const int packed = LZ4_compress_default(bytes.data(), block.get() + sizeof size, size, bound);
  INVARIANT(packed > 0);
  return {id, std::make_shared<const std::string>(block.get(), sizeof size + packed)};
}

Result<std::string> read_packed_blob(store::Store& store, BlobId id) {
  const std::string packed = TRY(store.read_blob(id));
  Size size = -1;
  if (packed.size() > sizeof size) std::memcpy(&size, packed.data(), sizeof size);
  std::string bytes;
  if (size >= 0 && static_cast<std::size_t>(size) <= store::blob_bytes_max) {
    bytes.resize_and_overwrite(size, [&](char* out, std::size_t) {
      const int got = LZ4_decompress_safe(packed.data() + sizeof size, out,
                                          static_cast<int>(packed.size() - sizeof size), size);
      return std::max(got, 0);
    });
  }
  if (std::ssize(bytes) != size) return fail(EIO, "blob {} cannot be decompressed", id.hex());
  return bytes;
}

}  // namespace perdure::process
