#include "store/log/tail_watch.h"

namespace perdure::store {

std::optional<std::uint64_t> TailWatch::tick(const ReplicaContext& context, const Log& log,
                                             const Roster& roster, bool has_owner) {
  // If another has lost its disk, the entry may be committed, and only an operator may decide.
  const auto vouches = [&](NodeId node) {
    return roster.find(node) != nullptr && roster.find(node)->whole;
  };
  const bool has_other_cause = roster.voters().size() == 1 || !context.disk_trouble.empty() ||
                               context.read_health == ReadHealth::failing ||
                               context.room.is_full() ||
                               !std::ranges::all_of(roster.voters(), vouches);
  ownerless_ticks_ = has_owner || has_other_cause ? 0 : ownerless_ticks_ + 1;
  if (ownerless_ticks_ < unreadable_ticks) return std::nullopt;
  ownerless_ticks_ = 0;
  const std::optional<std::uint64_t> index = log.first_lacking_blob();
  const auto has_entry = [&](const Report& report) {
    return report.node != context.self && log.shared_with(report.head).index >= *index;
  };
  return index && std::ranges::none_of(roster.reports(), has_entry) ? index : std::nullopt;
}

}  // namespace perdure::store
