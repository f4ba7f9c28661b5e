#pragma once

#include "io/loop.h"
#include "io/network.h"
#include "kit/copies/seeding.pb.h"
#include "kit/copies/spooled_records.h"

/// Collects the sound records of other nodes' spools, for a copy that lacks records which the log
/// no longer has, when there is no whole copy to seed it from.
namespace perdure::kit::copies {

struct Gathering {
  VolumeId volume;
  /// Only the records after this one are wanted.
  std::uint64_t after = 0;
  /// Each is asked once.
  std::vector<io::Address> peers;
  /// It may drop the Hold.
  std::function<void(SpooledRecords)> on_done;
};

Hold gather(io::Loop& loop, io::Network& network, Gathering what);

/// The other end: the first few MiB of those records. It blocks.
SeedReply serve_spooled(const Folder& folder, std::uint64_t after);

}  // namespace perdure::kit::copies
