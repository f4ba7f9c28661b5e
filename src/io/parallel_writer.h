#pragma once

#include <linux/aio_abi.h>

#include <span>

#include "io/disk.h"

namespace perdure::io {

/// Gives a device several writes at once, and waits for them all. It serves one thread at a time.
/// It uses Linux's AIO, for DirectWriter's reasons.
class ParallelWriter {
 public:
  static constexpr std::size_t writes_max = 8;

  struct Write {
    std::uint64_t offset = 0;
    /// From `aligned_within`.
    std::string_view bytes;
  };

  ParallelWriter() = default;
  ParallelWriter(const ParallelWriter&) = delete;
  ParallelWriter& operator=(const ParallelWriter&) = delete;
  ~ParallelWriter();

  /// As File::write for each, which it falls back on. They must not overlap.
  [[nodiscard]] Result<> write(File& file, std::span<const Write> writes);

 private:
  aio_context_t context_ = 0;
};

}  // namespace perdure::io
