#pragma once

#include <optional>

#include "control/etcd/gateway.h"
#include "site/context.h"
#include "site/etcd/membership.h"

namespace perdure::site {

/// Durably notes the ID under which the member joins as a learner, or if that is empty that it
/// does not. Its keeper then finishes the join, also after a crash.
Result<> note_learner(const Part& member, const std::string& id);

/// Asks etcd to give a learner its vote, again and again, until the learner has caught up and etcd
/// agrees. It does nothing for any other member.
class Promotion {
 public:
  Promotion(const Context& context, const Part& member);

 private:
  void look();
  void on_members(const EtcdMembers& members);
  void look_again();

  const Context& context_;
  const Part& member_;
  std::string id_;
  /// To the other members' two doors.
  std::optional<control::Gateway> peers_;
  std::optional<control::Gateway> clients_;
  Instant began_;
  Hold timer_;
};

}  // namespace perdure::site
