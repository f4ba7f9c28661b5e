#include "store/blobs/format.h"

#include <algorithm>
#include <cstring>

#include "base/bulk_hash.h"
#include "base/hash.h"
#include "store/blobs/types.h"

namespace perdure::store {
namespace {

using Checksum = std::uint64_t;

constexpr std::size_t entry_body_bytes = index_entry_bytes - sizeof(Checksum);
static_assert(std::has_unique_object_representations_v<Placement> &&
              sizeof(Placement) <= entry_body_bytes);

Checksum checksum_of(BlobId id, std::size_t number, std::string_view payload) {
  return hash64(hash64(bulk_hash64(payload), id.high), hash64(number, id.low));
}

}  // namespace

std::size_t piece_count(std::size_t blob_bytes) {
  return std::max(1UZ, (blob_bytes + piece_payload_bytes - 1) / piece_payload_bytes);
}

std::size_t stored_bytes(std::size_t blob_bytes) {
  return blob_bytes + piece_count(blob_bytes) * sizeof(Checksum);
}

std::size_t write_piece(BlobId id, std::string_view blob, std::size_t number, char* into) {
  const std::size_t size = blob.copy(into, piece_payload_bytes, number * piece_payload_bytes);
  const Checksum checksum = checksum_of(id, number, {into, size});
  std::memcpy(into + size, &checksum, sizeof checksum);
  return size + sizeof checksum;
}

std::optional<std::string_view> read_piece(BlobId id, std::size_t number, std::string_view piece) {
  Checksum checksum = 0;
  if (piece.size() < sizeof checksum) return std::nullopt;
  const std::string_view payload = piece.substr(0, piece.size() - sizeof checksum);
  std::memcpy(&checksum, payload.end(), sizeof checksum);
  return checksum == checksum_of(id, number, payload) ? std::optional(payload) : std::nullopt;
}

std::string write_index_entry(const Placement& placement) {
  std::string entry(entry_body_bytes, '\0');
  std::memcpy(entry.data(), &placement, sizeof placement);
  const Checksum checksum = hash64(entry);
  return entry.append(reinterpret_cast<const char*>(&checksum), sizeof checksum);
}

std::optional<Placement> read_index_entry(std::string_view entry) {
  if (entry.size() != index_entry_bytes) return std::nullopt;
  Placement placement;
  std::memcpy(&placement, entry.data(), sizeof placement);
  if (placement.size > blob_bytes_max || write_index_entry(placement) != entry) return std::nullopt;
  return placement;
}

}  // namespace perdure::store
