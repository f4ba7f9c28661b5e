#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "base/id.h"

namespace perdure::files {

/// A private file's bytes, in chunks, so that a checkpoint saves only the ones that changed.
/// Whatever no chunk holds reads as zeros.
class Content {
 public:
  static constexpr std::size_t chunk_bytes = 64 << 10;

  struct Copy {
    BlobId pack;
    std::uint32_t offset = 0;
  };
  struct Chunk {
    std::string bytes;
    /// Where the last checkpoint has these very bytes.
    std::optional<Copy> saved;
  };
  /// By offset divided by `chunk_bytes`.
  using Chunks = std::map<std::uint64_t, Chunk>;

  Content() = default;
  explicit Content(Chunks chunks);
  Content(Content&&) = default;
  Content& operator=(Content&&) = default;
  ~Content() { cut(0); }

  [[nodiscard]] std::string read(std::uint64_t offset, std::size_t size) const;
  /// How much `held_bytes` would rise with such a write.
  [[nodiscard]] std::uint64_t growth(std::uint64_t offset, std::size_t size) const;
  void write(std::uint64_t offset, std::string_view bytes);
  /// Makes zeros of the bytes from `start` up to `end`, and frees those that end a chunk.
  void clear(std::uint64_t start, std::uint64_t end);
  /// Drops the bytes from `size` on.
  void cut(std::uint64_t size) { clear(size, UINT64_MAX); }

  [[nodiscard]] std::uint64_t held_bytes() const { return held_bytes_; }
  /// For the saver, which may set `saved` and nothing else.
  [[nodiscard]] Chunks& chunks() { return chunks_; }

 private:
  Chunks chunks_;
  std::uint64_t held_bytes_ = 0;
};

}  // namespace perdure::files
