#pragma once

#include <functional>

#include "names/names.pb.h"
#include "site/context.h"

namespace perdure::cli {

/// The part of a rebind that concerns data. The caller holds the server's folder.
struct Renewal {
  const site::Context& context;
  const site::Part& server;
  /// What its name means so far.
  names::Entry bound;
  bool is_switched_off = false;
  /// Gives the name to that volume, and fences the others. It can be repeated.
  std::function<Result<>(VolumeId)> bind;
};

/// Makes a new volume of what the server's folder holds or, for a replicated server with nothing
/// there, of the best copy that the nodes have. It finishes what an interrupted rebind has begun.
Result<VolumeId> renew(const Renewal& renewal);

}  // namespace perdure::cli
