#pragma once

// From a traced call to the bytes that are sent. The planner sends these, and the checker works
// them out again, so payloads need no recording.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "lab/workload/trace.h"

namespace perdure::lab {

/// A call's name, and the state hash of the step that issued it. Two calls of one name with
/// different states lie on different branches of their process's history.
struct CallLabel {
  std::uint32_t process = 0;
  std::uint32_t call = 0;
  std::uint64_t state = 0;

  /// "PROCESS:CALL:STATE", the last in hexadecimal.
  [[nodiscard]] std::string text() const;
  [[nodiscard]] static std::optional<CallLabel> parse(std::string_view text);
  bool operator==(const CallLabel&) const = default;
};

/// Every payload starts with its CallLabel.
inline constexpr std::uint32_t payload_bytes_min = sizeof(CallLabel);
inline constexpr const char* journal_stream = "plans";
inline constexpr std::int64_t opening_balance = 1'000'000'000'000;
/// Marks the `object` of a queue that belongs to one process.
inline constexpr std::uint32_t own_queue = UINT32_MAX;

struct Request {
  /// From perdure/ops.h. For a journal write it is 0, and the one string is the entry.
  std::uint32_t code = 0;
  std::vector<std::int64_t> numbers;
  std::vector<std::string> strings;
};

[[nodiscard]] Request make_request(const CallLabel& tag, const trace::Issue& issue);

/// "storage-0" and so on.
[[nodiscard]] std::string name_of(trace::ServerId server);
[[nodiscard]] std::optional<trace::ServerId> parse_server(std::string_view name);

}  // namespace perdure::lab
