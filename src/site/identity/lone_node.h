#pragma once

#include "site/identity/log_witness.h"
#include "site/site.h"

// A shard's only member has no other to tell it that its node's folder is old, and any node may
// come to be one. So a node's starts are counted both there and in `control/NODE`, in the name of
// an empty file, `starts-N`. A manifest beside each count says whose it is. The servers of a
// site's only node copy that count, in case `control/` goes back with it.

namespace perdure::site {

enum class Vintage {
  /// No start of the node has been counted on this machine.
  uncounted,
  /// Or empty: it then owns nothing until it is refilled, or a loss is accepted.
  current,
  /// It has missed a start, or is another site's.
  old,
};

/// Takes the place of `control/NODE` if the node's user cannot write there, as in /etc.
Path spare_witness_of(const Part& node);

/// Judges the node's folder. A site's only node is refused an old one, whose processes would repeat
/// what they have done since, while the servers would fence all others.
Result<Vintage> check_starts(const Site& site, const Part& node);

/// Makes every earlier copy of the folder an old one. So for a folder that was old or empty, call
/// it only once the store is refilled: until then the right disk can still return.
Result<> count_start(const Site& site, const Part& node);

/// It is idle unless this is a site's only node, and the count or the user's state folder is on
/// another file system than the node's folder. Otherwise a snapshot would have the note too.
Result<LogWitness> log_witness_of(const Site& site, const Part& node);
/// For a `current` folder, whose log ends with that batch. Fails if it is a snapshot.
Result<> check_last_batch(const Site& site, const Part& node, const LogWitness& witness,
                          std::uint64_t batch);
/// After `count_start`.
Result<> begin_witnessing(const Part& node, LogWitness& witness);

/// For a server that has been admitted, so that its folder is this site's and this release's.
Result<> witness_starts(const Site& site, const Part& server);

/// The node's empty store has joined that site.
void note_site_of_starts(const Site& site, const Part& node, SiteId id);

}  // namespace perdure::site
