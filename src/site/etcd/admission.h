#pragma once

#include <string>
#include <string_view>

#include "site/context.h"

namespace perdure::site {

/// Clients use a member's port, the other members the next, and its keeper the third.
enum class Door : std::uint8_t { clients, peers, keeper };

io::Address address_of(io::Address member, Door door);
std::string etcd_url(const io::Address& member, Door door);

/// The values of the --initial-cluster options. A member with data ignores them.
struct Admission {
  std::string_view state;
  std::vector<std::string> cluster;
  /// Founders make their IDs from this and their URLs. Empty for etcd's default.
  std::string token;
  /// Empty unless it joins as a learner.
  std::string learner_id;
};

Admission as_founder(const Site& site);

/// Whether that part answers that it is empty, and waits for its admission. It blocks.
bool is_empty_member(const Context& context, const Part& member);

/// Waits until a member of etcd whose folder is empty may start.
///
/// An empty folder may be new or wiped, and a wiped member must not vote under its old identity. So
/// it founds a cluster only once so many have said that they are empty too that the rest cannot be
/// a quorum. If a running member remembers it, it first has itself removed. It joins once the
/// cluster has a place for it. Until then it is in reserve, and removes any member that is lost.
/// It leaves another site's cluster alone.
Result<Admission> await_admission(const Site& site, const Part& member);

}  // namespace perdure::site
