#pragma once

#include <span>
#include <vector>

#include "site/context.h"

namespace perdure::site {

/// A part, and what it said through part.proto.
struct Attendee {
  /// A server that site.toml lacks has only a name, a kind and an address.
  Part part;
  /// Where it was asked.
  io::Address address;
  /// ECONNREFUSED if it is not running, and EACCES if it holds none of this machine's keys.
  Result<PartReply> reply;

  [[nodiscard]] bool is_stopped() const { return !reply && reply.error().code == ECONNREFUSED; }
  /// Something of this site answers at its address, if only to refuse this release.
  [[nodiscard]] bool is_there() const { return reply || reply.error().code == EPROTONOSUPPORT; }
  /// Whether it would refuse one who holds `own`, or be refused by them.
  [[nodiscard]] bool is_at_odds_with(const net::KeyIds& own) const;
  /// Needs a reply.
  [[nodiscard]] net::KeyIds keys() const;
};

/// Whether the part's folder is on this machine, and tells this process if the part runs.
bool is_here(const Part& part);

/// Every part, and every other server that is registered. None has been asked yet, but those that
/// are known to be stopped say so.
std::vector<Attendee> find_attendees(const Context& context);

/// Asks all that have an address at once, under each of this machine's keys if need be. It gives up
/// on the rest once none has answered for `patience`.
void call_roll(const Context& context, std::span<Attendee> attendees, const PartRequest& request,
               Duration patience);

}  // namespace perdure::site
