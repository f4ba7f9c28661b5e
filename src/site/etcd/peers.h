#pragma once

#include "site/etcd/membership.h"
#include "site/site.h"

// Once a member has data, it dials the peers that its data names, whatever site.toml says.

namespace perdure::site {

/// Whether they are one address, however it is spelled. It may block on the resolver.
bool is_same_place(const io::Address& one, const io::Address& other);

/// Its clients' door, by what the cluster has recorded.
io::Address address_of(const EtcdMember& member);
/// The part that site.toml has at that address, or null. It may block on the resolver.
const Part* find_part(const Site& site, const EtcdMember& member);

/// The address in a URL that `etcd_url` gave.
Result<io::Address> address_in(std::string_view url);

/// The peers' doors that the member's data names, its own included. Former members' may be among
/// them.
Result<std::vector<io::Address>> recorded_peers(const Part& member);

/// Whether the site has too few of these addresses for that cluster to have a quorum in it, as when
/// it was copied or moved. It may block on the resolver.
bool are_strangers(const std::vector<io::Address>& peers, const Site& site);

}  // namespace perdure::site
