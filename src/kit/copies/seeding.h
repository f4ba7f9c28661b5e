#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/id.h"
#include "io/loop.h"
#include "io/network.h"

/// Both ends of "copies/3", by which a copy fetches another's data. Each has its own worker.
namespace perdure::kit::copies {

inline constexpr std::string_view service_name = "copies/3";
/// A machine that loses power closes nothing. A request takes a few MiB of the disk at each end.
inline constexpr Duration peer_patience = 10s;

/// Offers this node's whole copies, while the Hold lasts. It reads only their folders, so a Copy or
/// a server may be at work there. It calls `flush` when it has found one of them unsound, or waits
/// for records that an open Copy has put off. `folder_of` runs on a worker's thread.
Hold serve_seeds(
    io::Loop& loop, io::Port& port, std::function<Result<Path>(VolumeId)> folder_of,
    std::function<void(VolumeId)> flush = [](VolumeId) {});

struct Fetch {
  /// Of a Copy in Phase::needs_fetch, which may go on spooling.
  Path folder;
  VolumeId volume;
  /// Copy::fetch_index_min.
  std::uint64_t index_min = 0;
  /// These two are as in SeedRequest.
  bool salvages = false;
  bool skips_bad_pages = false;
  /// The folder may have rows that no other copy can read. So it is left alone until a source has
  /// listed, and thereby checked, all of its database.
  bool checks_source_first = false;
  /// The other members, the standbys first. It is asked again for each round of tries.
  std::function<std::vector<io::Address>()> sources;
  /// Why a try has failed, with EBADMSG if the source's database is damaged. It tries on.
  std::function<void(const Error&)> on_trouble;
  /// It may drop the Hold.
  std::function<void()> on_done;
};

/// Fetches the chunks that differ, until it has succeeded or the Hold is dropped.
Hold fetch(io::Loop& loop, io::Network& network, Fetch what);

}  // namespace perdure::kit::copies
