#pragma once

#include "site/site.h"

// Once a member has data, it dials the peers that its data names, whatever site.toml says.

namespace perdure::site {

/// The address in a URL that `etcd_url` gave.
Result<io::Address> address_in(std::string_view url);

/// The peers' doors that the member's data names, its own included. Former members' may be among
/// them.
std::vector<io::Address> recorded_peers(const Part& member);

/// Whether these are a cluster of which the site has no member, as when the site was copied or
/// moved, and given other addresses. It may block on the resolver.
bool are_strangers(const std::vector<io::Address>& peers, const Site& site);

}  // namespace perdure::site
