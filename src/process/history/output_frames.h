#pragma once

#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

namespace perdure::process {

/// Standard output and error share this stream, which keeps their order. Each write is a frame:
/// twice its size, plus 1 for standard error, in four little-endian bytes, and then its bytes.
inline constexpr std::string_view output_stream = "/output";

struct OutputFrame {
  bool is_error = false;
  std::string_view bytes;

  [[nodiscard]] std::string encode() const {
    const auto header = static_cast<std::uint32_t>((bytes.size() * 2) + (is_error ? 1 : 0));
    return std::string(reinterpret_cast<const char*>(&header), sizeof header).append(bytes);
  }

  /// Takes one frame from the front of `stream`, if a whole one is there.
  static std::optional<OutputFrame> take(std::string_view& stream) {
    std::uint32_t header = 0;
    if (stream.size() < sizeof header) return std::nullopt;
    std::memcpy(&header, stream.data(), sizeof header);
    if (stream.size() - sizeof header < header / 2) return std::nullopt;
    const OutputFrame frame{header % 2 == 1, stream.substr(sizeof header, header / 2)};
    stream.remove_prefix(sizeof header + frame.bytes.size());
    return frame;
  }
};

}  // namespace perdure::process
