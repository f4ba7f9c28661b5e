#pragma once

// Where the time went after each power cut. These figures explain, and stop no clock.

#include <nlohmann/json.hpp>

#include "lab/check/history/history.h"

namespace perdure::lab::check {

/// `recoveries`, with a table for each restart or loss of machines, `steady_hosts` and `no_fault`.
[[nodiscard]] nlohmann::ordered_json phases_of(const History& history);

/// The same for people, from an object that has those members.
[[nodiscard]] std::string describe_phases(const nlohmann::ordered_json& figures);

}  // namespace perdure::lab::check
