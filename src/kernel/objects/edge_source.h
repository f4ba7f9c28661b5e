#pragma once

#include <cstdint>

namespace perdure::kernel {

/// A file that can tell edge-triggered epoll whether anything has happened to it.
class EdgeSource {
 public:
  virtual ~EdgeSource() = default;

  /// Rises at each event, and is part of the image.
  [[nodiscard]] virtual std::uint64_t changes() const = 0;
};

}  // namespace perdure::kernel
