#pragma once

#include <functional>
#include <map>
#include <string>

#include "base/file.h"
#include "base/id.h"
#include "volumes/record_log.h"

namespace perdure::hosting {

/// Clears away the copies that a node no longer keeps up.
struct Sweep {
  /// As in Facilities.
  Path folder;
  /// With their servers' names. Their copies move to retired/NAME-VOLUME, for an operator to
  /// delete.
  std::map<VolumeId, std::string> retired;
  /// As in CommittedLog. Their copies are erased.
  std::map<VolumeId, volumes::Stamp> reverted;
  /// Whether the copy is to be erased, since other nodes have taken its place.
  std::function<bool(VolumeId)> is_surplus;

  /// It blocks.
  [[nodiscard]] Result<> run() const;
};

/// Where a node has its copy of that volume, which may have been retired. It blocks.
Result<Path> find_copy(const Path& folder, VolumeId volume);

}  // namespace perdure::hosting
