#pragma once

#include <string_view>

/// What a node itself sends on a life's connection to the trace socket.
namespace perdure::process::trace_marks {

/// The first message of a life that begins before its node owns the shard.
inline constexpr std::string_view rehearsed = "rehearsed";
/// The node owns the shard, and goes on with that life.
inline constexpr std::string_view adopted = "adopted";

}  // namespace perdure::process::trace_marks
