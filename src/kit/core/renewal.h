#pragma once

#include <cstdint>
#include <optional>

#include "calls/protocol.h"
#include "kit/core/arrival.h"

namespace perdure::kit {

/// Word of a renewal that has yet to run: from a calls::Notice, or from the queued call itself.
struct Renewal {
  /// Nothing unless it is one that may still renew a lease. It is taken to be heard of `now`.
  [[nodiscard]] static std::optional<Renewal> of(const Arrival& queued, Instant now) {
    const Arrival::Header& header = queued.header;
    if (header.kind != Arrival::Kind::call || header.is_ending) return std::nullopt;
    const std::optional<std::uint64_t> token = calls::renewed_token(queued.operation);
    if (!token) return std::nullopt;
    return Renewal{
        header.shard, header.ballot, header.holder, header.sequence, *token, header.arrived_at,
        now};
  }

  ShardId shard;
  Ballot ballot;
  Holder holder;
  std::uint64_t sequence = 0;
  /// 0 for the process's standing lease.
  std::uint64_t token = 0;
  Instant made_at;
  /// When it was last known to be waiting.
  Instant heard_at;
};

}  // namespace perdure::kit
