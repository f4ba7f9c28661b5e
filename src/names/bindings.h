#pragma once

#include <string>
#include <vector>

#include "base/id.h"
#include "control/store.h"
#include "names/names.pb.h"

// The durable bindings of names to volumes. An Entry from here names no incarnation.

namespace perdure::names {

void list_bindings(control::Store& store, control::Done<std::vector<Entry>> done);

/// Gives the binding of the proposal's name, which becomes the proposal if there is none.
void bind(control::Store& store, const Entry& proposal, control::Done<Entry> done);

/// An operator's decision: the name means this volume from now on, and its old one never again.
void rebind(control::Store& store, const std::string& name, const std::string& kind,
            VolumeId volume, control::Done<void> done);

}  // namespace perdure::names
