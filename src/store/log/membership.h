#pragma once

#include "store/log/contacts.h"
#include "store/log/log.h"

// Whether a replica belongs to its shard, by what its log and its peers say of the members.
namespace perdure::store {

struct Move {
  enum class Kind {
    stay,
    /// It is neither a member nor a spare, and drops its log. That is safe: a quorum of the settled
    /// set holds all of it that can ever count.
    leave,
    /// It is only a spare, so it may keep its log but not the shard.
    step_down,
    /// A tombstone notes later members, which do not include it either.
    note_members,
    /// A tombstone is a member or a spare again, with an empty log.
    rejoin,
  };

  Kind kind = Kind::stay;
  /// Those to go by. Null if it stays.
  const ShardConfig* members = nullptr;
};

[[nodiscard]] Move next_move(const Log& log, const Contacts& contacts, NodeId self);

/// The first entry of a new era, in which this replica goes on alone after the loss of the others.
[[nodiscard]] Entry opening_of_era(const Log& log, NodeId self, Duration wall_time);

}  // namespace perdure::store
