#pragma once

#include <poll.h>

#include <cstdint>

#include "kernel/objects/objects.pb.h"

namespace perdure::kernel {

/// A file that can tell edge-triggered epoll whether anything has happened to it.
class EdgeSource {
 public:
  virtual ~EdgeSource() = default;

  /// Rises at each event, and is part of the image.
  [[nodiscard]] virtual std::uint64_t changes() const = 0;
};

/// files::File::edges, from all of a file's changes and those that concern only some.
[[nodiscard]] inline std::uint64_t edges_among(std::uint64_t changes, const SavedEdges& some,
                                               int events) {
  if ((events & (POLLIN | POLLRDNORM)) == 0) changes -= some.input();
  if ((events & (POLLOUT | POLLWRNORM)) == 0) changes -= some.output();
  return changes - some.silent();
}

}  // namespace perdure::kernel
