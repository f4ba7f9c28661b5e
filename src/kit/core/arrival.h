#pragma once

#include <any>
#include <cstdint>
#include <list>
#include <optional>
#include <string>
#include <string_view>

#include "kit/core/sealer.h"
#include "kit/service.h"

namespace perdure::kit {

/// Issued by a server for each link that it accepts.
using ConnectionId = Id<struct ConnectionTag>;

/// A call, a cancel or a settle, from its arrival until it has been dealt with. It moves between
/// lists without being copied, and is then used again, so the usual one allocates nothing.
struct Arrival {
  enum class Kind : std::uint8_t { call, cancel, settle };

  /// What can be overwritten at once for the next use. wire.proto explains most fields.
  struct Header {
    Kind kind = Kind::call;
    bool names_process = false;
    /// A call's `cancelled`, a cancel's `abandon`, or a settle's `closed`.
    bool is_ending = false;
    /// It has had a slice of time: see Context::continue_later.
    bool is_sliced = false;
    bool follows_deadline = false;
    ConnectionId connection;
    /// The client's own number for that connection, which fences compare.
    std::uint64_t connection_number = 0;
    /// Its message's place on the connection, from 1. It is 0 once that has had its credit back.
    std::uint64_t message = 0;
    std::uint64_t ticket = 0;
    Duration patience{};
    Instant deadline = Instant::max();
    Instant arrived_at = Instant::max();
    ShardId shard;
    Ballot ballot;
    Holder holder;
    std::uint64_t sequence = 0;
    Seal capability;
    /// As in Context::wait_on.
    std::optional<std::uint64_t> topic;
  };

  Header header;
  std::string process_name;
  calls::Operation operation;
  calls::Parting parting;
  std::any progress;

  /// Reads a calls::Call, Cancel or Settle, and replaces all that was here. False if it is
  /// malformed.
  [[nodiscard]] bool parse(Kind kind, std::string_view bytes);
};

using Arrivals = std::list<Arrival>;

}  // namespace perdure::kit
