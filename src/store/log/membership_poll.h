#pragma once

#include <map>

#include "store/log/contacts.h"

namespace perdure::store {

/// Decides whether a replica whose log makes it its shard's only member may believe that.
///
/// Its disk may be from before the shard gained members, and any node of the site may be one of
/// those. So every node must have answered in this boot, and none may know of later members.
class MembershipPoll {
 public:
  MembershipPoll(const Log& log, const Contacts& contacts, const Mesh& mesh)
      : log_(log), contacts_(contacts), mesh_(mesh) {}

  /// The peer has no replica, or has made a report.
  void on_answer(NodeId peer) { answers_.try_emplace(peer); }
  /// Follows `on_answer` for a report that counts.
  void on_report(const Report& report);

  [[nodiscard]] Nodes unheard() const;
  [[nodiscard]] bool knows_of_later_members() const;

 private:
  /// What the peer's log has. Empty unless that is whole.
  struct Answer {
    std::uint64_t era = 0;
    std::uint64_t version = 0;
    Position head;
  };

  const Log& log_;
  const Contacts& contacts_;
  const Mesh& mesh_;
  std::map<NodeId, Answer> answers_;
};

}  // namespace perdure::store
