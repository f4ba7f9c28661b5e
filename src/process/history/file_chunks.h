#pragma once

#include <vector>

#include "process/history/packing.h"
#include "process/history/record.pb.h"

namespace perdure::process {

/// A pinned file is stored uncompressed, in blobs of this size whose IDs follow from its own.
inline constexpr std::uint64_t file_chunk_bytes = 4 << 20;

[[nodiscard]] inline BlobId chunk_at(FileId file, std::uint64_t offset) {
  return {file.high, file.low + offset / file_chunk_bytes};
}

[[nodiscard]] inline std::vector<BlobId> chunks_of(FileId file, std::uint64_t size) {
  std::vector<BlobId> chunks;
  for (std::uint64_t offset = 0; offset < size; offset += file_chunk_bytes) {
    chunks.push_back(chunk_at(file, offset));
  }
  return chunks;
}

[[nodiscard]] inline std::vector<BlobId> chunks_of(const FileRef& file) {
  return chunks_of(stored_id<FileId>(file.id()), file.size());
}

}  // namespace perdure::process
