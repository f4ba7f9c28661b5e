#pragma once

#include "io/loop.h"
#include "io/network.h"
#include "kit/copies/folder.h"
#include "kit/copies/seeding.pb.h"

/// Fetches just the damaged blocks of a copy whose rows are sound. Those have each block's
/// checksum, so it may come from any other copy, whatever state that is in.
namespace perdure::kit::copies {

/// The other members that have said how their copies are.
struct Peers {
  std::vector<io::Address> addresses;
  bool has_whole = false;
  bool are_all_known = false;
};

struct Mending {
  /// Of a Copy in Phase::needs_fetch, into which nothing has been fetched since it found `flaws`.
  Path folder;
  VolumeId volume;
  std::vector<Flaw> flaws;
  std::function<Peers()> peers;
  /// If `is_mended`, each flaw is either gone or among the Losses, which takes the answers of all
  /// members, of which none is whole. Otherwise it needs a Fetch. It may drop the Hold.
  std::function<void(bool is_mended)> on_done;
};

Hold mend(io::Loop& loop, io::Network& network, Mending what);

/// The other end. It blocks.
Result<SeedReply> serve_blocks(const Folder& folder, const SeedRequest& request);

}  // namespace perdure::kit::copies
