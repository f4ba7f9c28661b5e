#pragma once

#include "site/context.h"
#include "site/etcd/membership.h"

// Blocking requests to single members of etcd.

namespace perdure::site {

Result<std::string> ask_etcd(const Context& context, const io::Address& door,
                             const EtcdRequest& request);

/// The list of the member at that address, if it runs. It may be out of date.
std::optional<EtcdMembers> list_members(const Context& context, const io::Address& member);
/// The same, only if that member has a quorum, and has caught up with it.
std::optional<EtcdMembers> list_current_members(const Context& context, const io::Address& member);

/// One of `members` that runs, under the name of a part that `site` has at another address. That
/// cluster is then another site's, such as the one that this was copied from. Null if there is
/// none.
const EtcdMember* find_namesake(const Context& context, const Site& site,
                                const EtcdMembers& members);

/// Whether `member` runs, as far as this machine or the member at `witness` can tell.
bool is_in_touch(const Context& context, const EtcdMember& member, const io::Address& witness);

}  // namespace perdure::site
