#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "guest/memory/memory_map.h"
#include "image/ranges.h"
#include "image/snapshot.h"

namespace perdure::guest {

/// What a loader needs of an x86-64 executable. Addresses are as linked.
struct ElfFile {
  struct Segment {
    Address address = 0;
    std::uint64_t memory_size = 0;
    std::uint64_t file_offset = 0;
    std::uint64_t file_size = 0;
    int protection = 0;
  };

  /// ENOEXEC, saying what is wrong, unless every segment lies within the file and can be mapped.
  static Result<ElfFile> parse(const image::PinnedFile& file);

  /// In the file: what its sections or symbols say is data. Empty if it has no table of sections.
  static image::Ranges data_sections(const image::PinnedFile& file);

  bool position_independent = false;
  Address entry = 0;
  /// At least one.
  std::vector<Segment> segments;
  /// The pages from the lowest segment to the highest.
  Range span;
  /// What a position-independent file's displacement must be a multiple of: a power of two.
  std::uint64_t alignment = page_bytes;
  Address headers_address = 0;
  std::uint64_t header_count = 0;
  std::optional<std::string> interpreter;
  /// Of .eh_frame_hdr, or zero.
  Address unwinding_index = 0;
  bool executable_stack = false;
};

}  // namespace perdure::guest
