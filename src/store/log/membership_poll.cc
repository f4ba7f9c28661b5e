#include "store/log/membership_poll.h"

namespace perdure::store {

void MembershipPoll::on_report(const Report& report) {
  if (!report.whole) return;
  answers_[report.node] = {log_.era(), contacts_.config_of(report.node).version(), report.head};
}

Nodes MembershipPoll::unheard() const {
  Nodes nodes = mesh_.other_nodes();
  std::erase_if(nodes, [&](NodeId node) { return answers_.contains(node); });
  return nodes;
}

bool MembershipPoll::knows_of_later_members() const {
  const std::uint64_t version = log_.config().version();
  // A change that was sent and never synced here is void once our log has overtaken the peer's.
  const auto is_ahead = [&](const auto& entry) {
    const Answer& answer = entry.second;
    return answer.era == log_.era() && answer.version > version && answer.head > log_.head();
  };
  return (contacts_.settled() && contacts_.settled()->version() > version) ||
         std::ranges::any_of(answers_, is_ahead);
}

}  // namespace perdure::store
