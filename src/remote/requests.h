#pragma once

#include "remote/remote.pb.h"

namespace perdure::remote {

/// Whether a copy of it that arrived late could do harm.
[[nodiscard]] inline bool changes_a_process(const Request& request) {
  switch (request.kind_case()) {
    case Request::kCommand:
      return request.command() != Request::DESCRIBE && request.command() != Request::CHECKPOINT;
    case Request::kRetain:
      return request.retain().ByteSizeLong() > 0;
    case Request::kAcknowledge:
    case Request::kMemoryBytesMax:
    case Request::kRestart:
    case Request::kSpawn:
    case Request::kSignal:
    case Request::kUpgrade:
    case Request::kWithdrawUpgrade:
      return true;
    default:
      return false;
  }
}

}  // namespace perdure::remote
