#pragma once

#include "io/loop.h"
#include "io/network.h"
#include "kit/copies/folder.h"
#include "kit/copies/seeding.pb.h"
#include "kit/sqlite/object_files.h"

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
  /// It asks each peer once, and changes nothing, so the copy may be whole.
  bool only_looks = false;
  std::function<Peers()> peers;
  /// It gets the flaws that are left, in order, or why a block could not be written. Any are left
  /// only while a peer is whole. Otherwise they join the Losses, once all members have answered and
  /// any failed reads have lasted. It may drop the Hold.
  std::function<void(Result<std::vector<Flaw>> left)> on_done;
};

Hold mend(io::Loop& loop, io::Network& network, Mending what);

/// Whether that block now has that checksum.
Result<bool> is_sound_in(sqlite::ObjectFiles& files, const Flaw& flaw);

/// The other end. It blocks.
Result<SeedReply> serve_blocks(const Folder& folder, const SeedRequest& request);

}  // namespace perdure::kit::copies
