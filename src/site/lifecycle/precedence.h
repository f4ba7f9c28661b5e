#pragma once

#include "base/lifetime.h"
#include "base/result.h"
#include "io/loop.h"

namespace perdure::site {

struct Site;

/// Puts the calling thread, a node's loop, ahead of the node's programs and workers. Threads and
/// programs that it starts keep the usual priority, but for io::share_priority. Every call of every
/// process passes through that one thread. It fails without the privilege, or if the operator has
/// chosen another priority.
///
/// The node's session keeps its usual weight. A heavier one, with all its programs, would starve
/// the kernel's threads and any tunnel that carry its packets.
Result<> take_precedence();

/// If the calling thread has taken precedence and its loop has a watchdog, lets it use the
/// real-time class on a full machine (io/real_time.h). That needs root or `ulimit -r 2`. It never
/// does under a cgroup's quota of CPU time, which that class would escape, nor where the loops
/// of the site's nodes on `host` could fill all the cores.
void allow_real_time(const io::Loop& loop, const Site& site, std::string_view host);

/// Puts the calling thread, and those that it starts later, ahead of the programs in its node's
/// session. It does nothing without the privilege, or if the operator has chosen another priority.
void outrank_programs();
/// The same, until the Hold is dropped.
[[nodiscard]] Hold outrank_programs_meanwhile();

}  // namespace perdure::site
