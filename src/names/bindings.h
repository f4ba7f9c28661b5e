#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/id.h"
#include "control/store.h"
#include "names/names.pb.h"

// The durable bindings of names to volumes. An Entry from here names no incarnation.

namespace perdure::names {

void list_bindings(control::Store& store, control::Done<std::vector<Entry>> done);

/// Gives the binding of the proposal's name, which becomes the proposal if there is none, or only
/// an earlier one, as in a store that was restored from a snapshot.
void bind(control::Store& store, const Entry& proposal, control::Done<Entry> done);

/// An operator's decision: the name means this volume from now on, or without one it is retired.
/// Its old volumes, those in `known` too, never have it again. `known` is from the name service.
void rebind(control::Store& store, const Entry& known, std::optional<VolumeId> volume,
            control::Done<void> done);

}  // namespace perdure::names
