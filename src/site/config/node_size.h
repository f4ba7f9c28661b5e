#pragma once

#include "site/site.h"

namespace perdure::site {

/// The memory and cores that this process may use: the host's, within its affinity and cgroups.
[[nodiscard]] store::Resources size_of_host();

/// Whether a cgroup limits this process's CPU time.
[[nodiscard]] bool has_cpu_quota();

/// Whether the loops of a host's nodes and server hosts would leave some of these cores free, if
/// each took all that it may in the real-time class.
[[nodiscard]] bool has_cores_for_real_time(const Site& site, std::string_view host,
                                           const store::Resources& size);

/// A node's part of what site.toml gives its machine, or else of `host`. It is empty in a site on
/// one host that gives no sizes, since moving a process there would relieve nothing.
[[nodiscard]] store::Resources size_of_node(const Site& site, const Part& node,
                                            const store::Resources& host);

/// The memory that the host could still give out without swapping.
[[nodiscard]] std::uint64_t free_memory_of_host();

/// The part of each node that must be free, if the rest are to hold the processes of the rack with
/// the most nodes. It is 0 on a site that cannot outlive a rack.
[[nodiscard]] double rack_reserve(const Site& site);

}  // namespace perdure::site
