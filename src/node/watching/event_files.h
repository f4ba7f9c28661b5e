#pragma once

#include <optional>
#include <span>

#include "base/file.h"
#include "remote/watching.pb.h"

/// A node's events on its disk, under events/ in its folder. Calls block.
///
/// There are three pairs of files, so that a flood of restores or of server restarts does not push
/// out a failover or a park. A full file replaces the older of its pair. A line is the format's
/// version, time, node, kind, subject, key and text, with tabs between. Nothing is synced.
///
/// Each event has a place, which rises strictly and is what a query's `after_ns` goes by. It is the
/// event's time, unless the clock has stepped back. Then it follows the time, after a slash.
namespace perdure::node {

inline constexpr std::uint64_t event_file_bytes_max = 2 << 20;

struct EventKind {
  const char* name;
  /// "processes", "servers" or "notable".
  std::string_view file;
};
[[nodiscard]] std::span<const EventKind> event_kinds();

/// A node has only one.
class EventWriter {
 public:
  explicit EventWriter(Path node_folder) : node_folder_(std::move(node_folder)) {}

  /// They are in the order in which they happened, and no field holds a control character.
  Result<> append(std::span<const remote::Event> events);

 private:
  Path node_folder_;
  std::optional<std::int64_t> last_place_;
};

/// Oldest first. What is missing, damaged or in another format is passed over.
Result<remote::EventPage> read_events(const Path& node_folder, const remote::EventQuery& query);

}  // namespace perdure::node
