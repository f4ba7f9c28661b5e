#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "site/site.h"

namespace perdure::site {

/// A member of etcd, as a running one lists it.
struct EtcdMember {
  /// In decimal. A member that is added again gets another.
  std::string id;
  /// Only founders have one before they have run.
  std::string name;
  std::string peer_url;
  bool has_run = false;
  /// It copies the log, and has no vote yet.
  bool is_learner = false;
};

using EtcdMembers = std::vector<EtcdMember>;

/// The peers' door gives the list at this path, even without a quorum. It may be out of date.
inline constexpr const char* members_path = "/members";
/// Nothing if that is not such a list.
[[nodiscard]] std::optional<EtcdMembers> parse_members(std::string_view reply);
[[nodiscard]] std::size_t count_voters(const EtcdMembers& members);
/// Whether the member whose /metrics page this is has a connection to `peer`.
[[nodiscard]] bool is_active_peer(std::string_view metrics, const EtcdMember& peer);
/// `self` is a member as it lists itself, and `theirs` a later list from one that has a quorum and
/// has caught up. True if that one is of another cluster, or its cluster has removed this member.
[[nodiscard]] bool is_disowned(const EtcdMember& self, const EtcdMembers& theirs);

/// A request to the clients' door.
struct EtcdRequest {
  std::string path;
  std::string body;
};

/// As a learner, if one more voter would raise the quorum. Otherwise a voter that never starts does
/// no harm, and one that does restores the margin sooner.
[[nodiscard]] EtcdRequest add_member(const EtcdMembers& members, const std::string& peer_url);
[[nodiscard]] EtcdRequest promote_learner(const EtcdMember& member);
[[nodiscard]] EtcdRequest move_member(const EtcdMember& member, const std::string& peer_url);
[[nodiscard]] EtcdRequest remove_member(const EtcdMember& member);

/// The etcd parts that found a cluster: all but the last `etcd_reserve`, by number. There are as
/// many as the cluster is to have voters, though later those may be others.
[[nodiscard]] std::vector<Part> etcd_founders(const Site& site);

/// Whether so many parts are empty that the rest cannot be a quorum, whichever were the voters.
[[nodiscard]] bool may_found_etcd(const Site& site, std::size_t empty_count);

/// What a member with no quorum has found at the site's etcd parts, itself included.
struct Census {
  /// By its own list.
  std::size_t voters = 0;
  /// Those voters that run under the ID which it has for them, and have its own for it.
  std::size_t fellows = 0;
  /// Those that may become fellows: they are silent, or have yet to run for the first time.
  std::size_t awaited = 0;
  /// The parts that run etcd, or are empty and wait to.
  std::size_t reached = 0;
  /// Those of the awaited that are silent, and that site.toml still lists.
  std::size_t silent = 0;
};

enum class Outlook : std::uint8_t {
  /// Its data is not what stands in the way, or too few parts are there to found a cluster.
  keep_data,
  /// Only the awaited voters can bring a quorum back. The parts that are there could found one.
  needs_awaited,
  /// Not even they can.
  hopeless,
};

[[nodiscard]] Outlook outlook_of(const Site& site, const Census& census);

/// Whether the part has found that the cluster has no place for it. Only its own machine can tell.
[[nodiscard]] bool is_in_reserve(const Part& member);
void note_in_reserve(const Part& member, bool is_so);

}  // namespace perdure::site
