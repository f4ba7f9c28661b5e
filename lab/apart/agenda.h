#pragma once

// A run on separate hosts is a list of stages that each works out for itself from its command
// line. A member tells the judge which it has reached, and hears when each begins. That is all:
// nothing that crosses the network says what to do.

#include <string>
#include <vector>

#include "lab/rig/rig.h"
#include "lab/scenario/script.h"
#include "net/socket.h"

namespace perdure::lab {

/// What the judge and every member must be given alike.
struct Series {
  /// One run after the other.
  std::vector<Plan> plans;
  /// The members' IPv4 addresses.
  std::vector<std::string> hosts;
  /// Where the judge listens.
  io::Address judge;
  /// The site's.
  std::string key;
  /// The workload file's text.
  std::string workload;
  /// The hosts' own power is cut, by someone else. Otherwise machines have images for disks.
  bool real_cuts = false;

  /// A digest of all that, which only a holder of the key can make.
  [[nodiscard]] std::string terms() const;
};

/// The stages that every run has, in order. The cues come after `warm`.
namespace stage {
/// Reached with the site's file written. The parts then start.
inline constexpr std::string_view joined = "joined";
/// Reached once they listen. It begins with the load.
inline constexpr std::string_view up = "up";
/// Reached with the steady figures taken.
inline constexpr std::string_view warm = "warm";
/// These two only begin: just after the site has resumed, and once it has been watched for long
/// enough.
inline constexpr std::string_view resumed = "resumed";
inline constexpr std::string_view watched = "watched";
/// It begins once the processes have drained. The last power cut follows.
inline constexpr std::string_view drained = "drained";
/// Reached after that cut. All but the nodes then start.
inline constexpr std::string_view back = "back";
/// It begins once the pinned servers serve. They are copied, and the nodes then start.
inline constexpr std::string_view serving = "serving";
inline constexpr std::string_view copied = "copied";
/// It begins once the replicated servers serve. They are then stopped, and copied in the next.
inline constexpr std::string_view recovered = "recovered";
inline constexpr std::string_view stopped = "stopped";
/// Reached with the whole record sent. It begins once the journals have been read.
inline constexpr std::string_view sent = "sent";
/// Reached with nothing left running.
inline constexpr std::string_view over = "over";
}  // namespace stage

/// One run of a series.
class Agenda {
 public:
  /// Fails if the hosts cannot play one of them.
  static Result<std::vector<Agenda>> make_all(const Series& series);

  Plan plan;
  Script script;
  /// The script's cues, and then its finale.
  std::vector<Cue> cues;
  /// For each machine.
  std::vector<int> host_of;
  std::vector<std::string> addresses;
  /// Of its folder, such as "run-1".
  std::string name;

  /// The name of one of this run's stages.
  [[nodiscard]] std::string mark(std::string_view stage) const;
  /// Reached when a host is ready for this cue, if it is a gate.
  [[nodiscard]] std::string gate_mark(std::size_t cue) const;
  /// Reached when the host's power may be cut for this cue. One past the last is the final cut.
  [[nodiscard]] std::string cut_mark(std::size_t cue) const;

  /// A gate is a stage of its own, because hosts may be late for it. So the scenario's clock stands
  /// still until they are all ready. Any other cue is timed from the gate before it.
  [[nodiscard]] bool is_gate(std::size_t cue) const;
  [[nodiscard]] std::size_t gate_before(std::size_t cue) const;
  [[nodiscard]] Victims machines_on(int host) const;
  [[nodiscard]] std::set<int> hosts_of(const Parts& parts) const;
  [[nodiscard]] Parts parts_on(const std::set<int>& hosts) const;
};

}  // namespace perdure::lab
