#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace perdure::outside {

inline constexpr std::size_t append_bytes_max = 1 << 20;

/// The streams of standard output and error. A journal's name holds no slash.
inline constexpr std::string_view standard_output = "/stdout";
inline constexpr std::string_view standard_error = "/stderr";
/// The private files that a process had at its end. It is kept and removed as the output is.
inline constexpr std::string_view leftovers = "/leftovers";

[[nodiscard]] inline bool is_journal(std::string_view stream) { return !stream.starts_with('/'); }

/// A process's streams: standard output and error, its journals and its leftovers.
class Output {
 public:
  /// Appends whole or not at all, making the stream if it is new. Returns its new end.
  virtual Result<std::uint64_t> append(std::string_view stream, std::string_view bytes) = 0;
  /// The same for a later piece of one write, which retention must not part from the earlier.
  virtual Result<std::uint64_t> append_more(std::string_view stream, std::string_view bytes) = 0;
  /// A piece of a long write to a journal. Nothing of that write can be seen until `append_more`
  /// has ended it, and any other append drops it.
  virtual Result<> append_unfinished(std::string_view stream, std::string_view bytes,
                                     bool is_first) = 0;
  /// Gives up the bytes before `offset`. Offsets do not shift.
  virtual Result<> trim(std::string_view stream, std::uint64_t offset) = 0;
  [[nodiscard]] virtual std::optional<std::uint64_t> stream_end(std::string_view stream) const = 0;
  [[nodiscard]] virtual std::vector<std::string> journals() const = 0;

 protected:
  ~Output() = default;
};

}  // namespace perdure::outside
