#pragma once

#include <optional>
#include <string>

#include "process/life/life.h"
#include "remote/watching.pb.h"

/// Reads a life for an operator. It is done only on request, and changes nothing.
namespace perdure::node {

[[nodiscard]] remote::Stuck make_stuck(remote::Stuck::Cause cause, std::string_view why,
                                       std::optional<Duration> lasted = {});

/// The likeliest cause among a live process's waits that have lasted `after`, if any has.
[[nodiscard]] std::optional<remote::Stuck> diagnose(const process::Life& life,
                                                    const process::Facilities& facilities,
                                                    ShardId shard, Duration after);

/// `life` is null unless it is live.
[[nodiscard]] remote::Inspection inspect(const process::History& history, const process::Life* life,
                                         const process::Facilities& facilities);

/// Those that have an unanswered call of a live one.
[[nodiscard]] std::set<std::string> servers_awaited(const process::Life& life);

}  // namespace perdure::node
