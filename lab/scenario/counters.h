// Reading what the machines' devices and the site's parts have counted.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "lab/record/run.h"
#include "lab/rig/rig.h"

namespace perdure::lab {

/// What the part in this folder last said of itself, if anything.
nlohmann::json published(const Path& folder);

/// Machines on one host may share a device, which counts once.
void add_device_counts(Rig& rig, const Victims& machines, UsageSample& sample);
void add_metrics(Rig& rig, const Victims& machines, UsageSample& sample);

}  // namespace perdure::lab
