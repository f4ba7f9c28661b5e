#pragma once

#include <optional>
#include <string>

#include "base/id.h"
#include "io/disk.h"

// Each blob is a file, "blob-" and its ID in hexadecimal: its bytes, then eight that name the
// format, then a checksum of the ID and the bytes. All of these calls block.
namespace perdure::store {

[[nodiscard]] std::string blob_file_name(BlobId id);
[[nodiscard]] std::optional<BlobId> blob_of_file(std::string_view name);

/// Replaces any file of this blob. The caller syncs the file and the folder.
[[nodiscard]] Result<std::shared_ptr<io::File>> write_blob_file(io::Disk& disk, BlobId id,
                                                                std::string_view bytes);

/// Fails with EIO if the checksum is wrong.
[[nodiscard]] Result<std::string> read_blob_file(io::Disk& disk, BlobId id);

}  // namespace perdure::store
