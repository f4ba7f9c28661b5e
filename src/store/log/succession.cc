#include "store/log/succession.h"

namespace perdure::store {
namespace {

constexpr std::array<Rank, members_max> planned_order = {1, 0, 2, 3};

Rank last_owner(const Log& log, const Roster& roster, Rank self) {
  Ballot last = log.head().ballot;
  if (const auto best = roster.best_log(self)) last = std::max(last, roster[*best]->head.ballot);
  const auto found = std::ranges::find(log.members(), node_of(last));
  return last == Ballot{} || found == log.members().end() ? 0 : found - log.members().begin();
}

}  // namespace

Ticks wait_before_standing(const Log& log, const Roster& roster, const Mesh& mesh, Rank self) {
  const auto allowance = [&](Rank rank) -> Ticks {
    const Presence presence = mesh.presence(log.members()[rank]);
    if (presence == Presence::silent || (roster[rank] && !roster[rank]->fit)) return 0;
    return presence == Presence::unheard ? latecomer_ticks : turn_ticks;
  };
  const Rank first = last_owner(log, roster, self);
  if (first == self) return 0;
  Ticks wait = allowance(first);
  for (const Rank rank : planned_order) {
    if (rank == self) break;
    if (rank != first && rank < roster.size()) wait += allowance(rank);
  }
  return wait;
}

}  // namespace perdure::store
