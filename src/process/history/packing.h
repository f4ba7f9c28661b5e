#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <string_view>

#include "image/absent_pages.h"
#include "store/store.h"

namespace perdure::process {

/// A blob as the store gets it. Each 64 KiB is compressed apart, by LZ4 or Zstandard, so that a
/// part can be read. Before the blocks come little-endian 32-bit numbers: a format, the size, and
/// where each ends.
struct PackedBlob {
  BlobId id;
  std::shared_ptr<const std::string> bytes;
};

/// `all_bytes` is the size of the checkpoint that it is part of. A large one is worth more trouble.
PackedBlob pack_blob(BlobId id, std::string_view bytes, std::size_t all_bytes = 0);
Result<std::string> unpack_blob(BlobId id, std::string_view packed);
/// A store::BuildBlob. It packs those parts of the origins' unpacked bytes, end to end.
Result<store::Bytes> build_blob(std::span<const store::BlobPart> origins,
                                const store::ReadParts& read);
/// Whether that would pack its bytes the same way.
bool can_be_built(const PackedBlob& blob);
/// Blocks.
Result<std::string> read_packed_blob(store::Store& store, BlobId id);

class PackedParts final : public image::PartSource {
 public:
  explicit PackedParts(store::Store& store) : store_(store) {}

  Result<std::string> read(BlobId id, std::size_t offset, std::size_t size,
                           bool is_urgent) override;
  [[nodiscard]] bool has_failed_on(BlobId id) override;

 private:
  Result<std::string> try_to_read(BlobId id, std::size_t offset, std::size_t size,
                                  store::Urgency urgency);
  Result<std::string> read_stored(store::BlobPart part, store::Urgency urgency);

  store::Store& store_;
  std::mutex mutex_;
  /// What comes before the blocks, of some blobs that were read lately.
  std::map<BlobId, std::string> headers_;
  std::set<BlobId> failed_;
};

/// For IDs in records that have passed their checksum.
template <typename Id>
Id stored_id(std::string_view bytes) {
  return Id::parse(bytes).value();
}

}  // namespace perdure::process
