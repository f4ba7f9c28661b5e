#pragma once

#include <cstdint>

#include "base/time.h"

namespace perdure::site_sim {

/// The hosts of a simulated site. journal/headroom.md says how the defaults were found.
struct Hardware {
  int cores = 2;
  int machines_per_host = 1;
  double disk_mib_s = 200;
  double network_mbit_s = 5000;
  /// One way.
  Duration latency = 250us;
  /// What a packet costs each host beyond what it would on loopback.
  Duration packet = 0us;
  /// The slowest host takes this many times as long as the fastest. The costs are of the mean.
  double spread = 1;
  /// The names replicas are launched this much later than the other parts.
  Duration names_delay = 0s;
  /// Production code is charged the CPU time that it takes here. Without that, a run repeats.
  bool times_code = true;
};

/// What is charged for work that is not run. ../README.md gives the benchmark behind each.
namespace cost {

inline constexpr Duration wake = 25us;
inline constexpr Duration send = 25us;
inline constexpr Duration receive = 12us;
/// To encrypt or decrypt it, and copy it.
inline constexpr Duration kib = 1100ns;
/// The four steps of a connection: two of the dialler, and two of the listener.
inline constexpr Duration dial = 70us;
inline constexpr Duration accept = 120us;
inline constexpr Duration finish_dial = 70us;
inline constexpr Duration finish_accept = 40us;
inline constexpr Duration sync = 30us;
inline constexpr Duration disk_latency = 300us;
inline constexpr std::uint64_t sync_bytes = 8 << 10;

inline constexpr Duration start_part = 12ms;
inline constexpr std::uint64_t program_bytes = 30 << 20;
inline constexpr Duration read_log_of_process = 190us;
inline constexpr std::uint64_t log_bytes_of_process = 105 << 10;
inline constexpr Duration restore = 2300us;
inline constexpr std::uint64_t restore_bytes = 1061 << 10;
inline constexpr Duration read_working_set = 900us;
/// One turn of a program, live or in a replay, and the node's share of it.
inline constexpr Duration program_step = 45us;
inline constexpr Duration node_step = 35us;
/// With its three other copies, which are charged to the same machine.
inline constexpr Duration checkpoint = 2400us;
inline constexpr std::uint64_t checkpoint_bytes = 512 << 10;
/// A replicated server's copy takes the last 3 s of its log, and the server opens it.
inline constexpr Duration open_copy = 20ms;
inline constexpr std::uint64_t open_copy_bytes = 2600 << 10;
inline constexpr Duration serve_call = 150us;
inline constexpr Duration serve_probe = 25us;

}  // namespace cost

/// Linux's weights for the priorities of site/lifecycle/precedence.cc, over a program's.
namespace weight {

inline constexpr double loop = 28;
inline constexpr double server = 9;

}  // namespace weight
}  // namespace perdure::site_sim
