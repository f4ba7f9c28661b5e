#pragma once

#include "kit/copies/mending.h"

/// A block that no disk could read may be read later. So a copy never stops looking for its Losses.
namespace perdure::kit::copies {

struct LossSearch {
  /// Of a whole copy, on which a server may be running.
  Path folder;
  VolumeId volume;
  std::function<Peers()> peers;
  /// Blocks that have become sound in the folder itself have been taken off the list. It gets the
  /// summary of the rest, and may drop the Hold.
  std::function<void(std::string summary)> on_shortened;
  /// Another copy has one of them, which a mending would now get. It must drop the Hold.
  std::function<void()> on_found;
};

/// Looks again and again, ever more seldom.
Hold search_for_losses(io::Loop& loop, io::Network& network, LossSearch what);

}  // namespace perdure::kit::copies
