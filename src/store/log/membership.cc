#include "store/log/membership.h"

#include <spdlog/spdlog.h>

#include "base/invariant.h"

namespace perdure::store {

Move next_move(const Log& log, const Contacts& contacts, NodeId self) {
  const std::optional<ShardConfig>& settled = contacts.settled();
  if (!log.removed()) {
    if (!settled || takes_part(*settled, self) || settled->version() < log.config().version()) {
      return {};
    }
    if (is_spare(*settled, self)) return {Move::Kind::step_down, &*settled};
    return contacts.invitation() != nullptr ? Move{} : Move{Move::Kind::leave, &*settled};
  }
  if (const ShardConfig* invitation = contacts.invitation()) {
    spdlog::debug("a tombstone is invited again");
    return {Move::Kind::rejoin, invitation};
  }
  INVARIANT(settled.has_value());
  if (settled->version() <= log.config().version()) return {};
  return {has_role(*settled, self) ? Move::Kind::rejoin : Move::Kind::note_members, &*settled};
}

Entry opening_of_era(const Log& log, NodeId self, Duration wall_time) {
  // The ballots that were lost with the other disks are unknown, and servers remember them. But no
  // shard has had an election in each millisecond since 1970.
  const auto rounds = static_cast<std::uint64_t>(std::max<std::int64_t>(wall_time / 1ms, 0));
  const Ballot floor{std::max(log.promise().value(), log.era())};
  const Ballot ballot = ballot_after(
      Ballot{std::max(floor.value() + unseen_rounds * node_id_limit, rounds * node_id_limit)},
      self);

  ShardConfig alone;
  alone.set_shard(log.shard().value());
  alone.set_shard_count(log.config().shard_count());
  alone.set_volume_shards(log.config().volume_shards());
  alone.set_first_record(log.config().first_record());
  alone.set_version(log.config().version() + 1);
  alone.add_members(self.value());
  return Entry::of_config(ballot, alone);
}

}  // namespace perdure::store
