#pragma once

#include "net/keys.h"
#include "site/site.h"

namespace perdure::site {

/// Call it just before this process becomes etcd, with the keys of its certificates. It forks a
/// keeper, which relays etcd's messages, answers part.proto for it, has it promoted if it is a
/// learner, and ends with it.
///
/// The keeper starts the member again in three cases. etcd reads its authorities only as it starts,
/// so it is killed when the keys change. A member whose data is old or damaged dies of it, one that
/// was removed exits, and one that fails its Review is killed; its data is then set aside, so that
/// it applies as an empty one. And one that dies on a full disk is started to wait for room.
Result<> start_keeper(const Site& site, const Part& member, const net::KeySet& keys);

}  // namespace perdure::site
