#pragma once

#include "control/etcd/gateway.h"
#include "site/context.h"

namespace perdure::site {

/// Replaces this process with the `etcd` on the path, set up as this part of the site and open only
/// to holders of the site key. It keeps the folder's lock. On a full disk it first waits for room.
/// It returns only if it fails.
Error become_etcd(const PartContext& context);

/// Whether the member has ever made its log.
[[nodiscard]] bool has_log(const Part& member);
/// Whether it has ever set its data aside.
[[nodiscard]] bool has_had_data(const Part& member);
/// Whether it has taken the space for that and for the next file, 122 MiB in all.
[[nodiscard]] bool has_taken_its_space(const Part& member);
/// Records that the member's data has the address that site.toml gives it.
void note_address(const Part& member);
/// Whether it has given up its data because its address changed, and has yet to join again.
[[nodiscard]] bool has_moved(const Part& member);
/// Ends that state if it has a log. One that dies sooner must be able to found a cluster again.
void settle_move(const Part& member);

/// Whether that member answers a read, which needs a quorum.
bool is_healthy(const Context& context, const io::Address& member);
inline bool is_healthy(const Context& context, const Part& member) {
  return is_healthy(context, member.address);
}
/// The same question, to the gateway's member, without waiting.
void check_health(control::Gateway& gateway, control::Done<std::string> done);

struct Voters {
  std::vector<Part> parts;
  /// The addresses of those that site.toml lacks. They still count towards the quorum.
  std::vector<io::Address> unlisted;
};

/// As a member with a quorum lists them. If there is none, the founders.
Voters find_voters(const Context& context);

/// Has the member's next start set its data aside, for that reason. It may still be running.
Result<> condemn_data(const Part& member, std::string_view why);
/// Moves its data to `data.old`, and says why. The caller holds the member's folder.
Result<> set_data_aside(const Part& member, std::string_view why);

}  // namespace perdure::site
