#pragma once

#include <cstdint>
#include <vector>

#include "base/id.h"
#include "outside/spec.pb.h"

namespace perdure::outside {

inline constexpr std::uint32_t bundles_version = 1;
inline constexpr std::uint64_t bundle_page_bytes = 4096;

struct UploadedFile {
  FileId id;
  std::uint64_t size = 0;
};

/// The archive of its bundles. A Spec that has none gives the ID 0.
[[nodiscard]] inline FileId bundle_archive(const Spec& spec) {
  return FileId::parse(spec.bundles().archive()).value_or(FileId{});
}

[[nodiscard]] inline FileId stored_input(const Spec& spec) {
  return FileId::parse(spec.stored_input().file()).value_or(FileId{});
}

/// What `perdure run` uploads, and stays pinned for as long as the process lasts.
[[nodiscard]] inline std::vector<UploadedFile> uploaded_files(const Spec& spec) {
  std::vector<UploadedFile> files{
      {FileId::parse(spec.executable()).value_or(FileId{}), spec.executable_size()}};
  if (spec.has_bundles()) files.push_back({bundle_archive(spec), spec.bundles().archive_size()});
  if (spec.has_stored_input()) files.push_back({stored_input(spec), spec.stored_input().size()});
  return files;
}

}  // namespace perdure::outside
