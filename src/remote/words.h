#pragma once

#include <string>
#include <string_view>

#include "base/time.h"
#include "remote/remote.pb.h"

namespace perdure::remote {

/// "0.3 s", "12 s", "5 min", "3 h" or "2 d".
[[nodiscard]] std::string in_words(Duration duration);
/// Control characters, and bytes that are not UTF-8, become escapes such as \n. So a program's text
/// cannot forge a line, steer a terminal, or break a script that decodes the output.
[[nodiscard]] std::string as_one_line(std::string_view text);

/// The node of a process whose shard has no owner.
inline constexpr std::uint64_t no_node = UINT64_MAX;

/// "node-3", or "-".
[[nodiscard]] std::string node_of(const ProcessInfo& process);
/// "running", or "exited (1)".
[[nodiscard]] std::string state_of(const ProcessInfo& process);
/// In UTC, as the parts' logs have it.
[[nodiscard]] std::string time_of(const Event& event);
[[nodiscard]] std::string line_of(const Event& event);

}  // namespace perdure::remote
