#pragma once

#include <optional>
#include <string_view>

#include "volumes/record_log.h"

namespace perdure::volumes {

/// A ServerRecord of volumes.proto, read in place. Nearly every record of a volume shard is one of
/// these, and each member reads it on its loop.
struct ServerRecordView {
  /// Empty if the payload is any other Record, or makes no sense. The result views it.
  static std::optional<ServerRecordView> of(std::string_view payload);

  VolumeId volume;
  Stamp stamp;
  /// Empty if they are in the blob.
  std::string_view bytes;
  std::optional<BlobId> blob;
  std::uint32_t blob_bytes = 0;
};

}  // namespace perdure::volumes
