#include "store/log/status.h"

namespace perdure::store {
namespace {

std::string why_unproven(const Replica& replica) {
  if (const auto tally = replica.proof().shortfall(replica.log().config())) {
    return fmt::format("{} of the {} other replicas needed have answered with their data",
                       tally->answers, tally->needed);
  }
  if (std::string doubt = replica.doubt_of_only_member(); !doubt.empty()) return doubt;
  return replica.proof().is_starved() ? "stalled on a blob that no running replica supplies"
                                      : "catching up";
}

std::string trouble_of(const Replica& replica, const ReplicaContext& context) {
  const Log& log = replica.log();
  if (!context.disk_trouble.empty()) return context.disk_trouble;
  if (context.read_health == ReadHealth::failing) return disk_cannot_read;
  if (context.disk_hangs()) return disk_does_not_answer;
  if (context.room.is_full()) return disk_is_full;
  if (log.removed() || replica.is_idle_spare()) return "";
  if (!replica.proof().is_proven()) return "unproven: " + why_unproven(replica);
  if (!replica.roster().quorum_is_in_touch() && replica.spare_watch().awaits_spares()) {
    return "its spares are catching up";
  }
  if (replica.owned()) return replica.election().is_isolated() ? "out of touch with a quorum" : "";
  if (const Tenure* tenure = replica.leading()) {
    if (tenure->is_reading()) return "reading the log";
    return tenure->tail_committed() ? "fetching lost blobs" : "committing the tail";
  }
  if (const Report* claimant = replica.roster().claimant(log.promise())) {
    return claimant->leading ? "" : "an election is under way";
  }
  if (context.elections_held > 0) return "elections are held for a planned stop";
  if (replica.election().is_vacant()) return "waiting for a preferred owner";
  return fmt::format("no owner is in touch, and an election needs {} proven replicas",
                     quorum_of(log.config().members_size()));
}

}  // namespace

ShardStatus status_of(const Replica& replica, const ReplicaContext& context) {
  const Log& log = replica.log();
  ShardStatus status;
  *status.mutable_config() = log.config();
  status.set_owned(replica.owned());
  status.set_proven(replica.proof().is_proven());
  status.set_whole(log.whole());
  status.set_is_hot_copy(log.is_hot_copy());
  status.set_ballot(log.promise().value());
  status.set_committed(replica.committed());
  status.set_trouble(trouble_of(replica, context));
  status.set_disk_fails(!context.disk_trouble.empty() || context.room.is_full() ||
                        context.read_health == ReadHealth::failing);
  status.set_removed(log.removed());
  status.set_era(log.era());
  status.set_head_ballot(log.head().ballot.value());
  status.set_head_index(log.head().index);
  status.set_is_partial(log.is_partial());
  status.set_lacks_quorum(lacks_quorum(replica));
  const Report* claimant = replica.roster().claimant(log.promise());
  status.set_is_claimed_elsewhere(claimant != nullptr && claimant->node != context.self);
  if (!replica.owned()) return status;
  const Election& election = replica.election();
  if (election.former() != Ballot{}) status.set_former_owner(node_of(election.former()).value());
  status.set_inherited(election.inherits());
  status.set_changing(!replica.check_is_steady_owner() || !log.config().next().empty());
  if (const auto heir = replica.heir()) status.set_heir(heir->value());
  const Replica::Refusals& refusals = replica.refusals();
  status.set_moves_given_up(refusals.count);
  status.set_refused_heir(refusals.heir.value());
  status.set_refusal(refusals.reason);
  for (const NodeId node : log.participants()) {
    const Report* report = replica.roster().find(node);
    if (!replica.leading()->keeps_up(report)) status.add_ailing(node.value());
    if (report != nullptr && report->is_failing) status.add_failing(node.value());
    if (report != nullptr && report->stands_last) status.add_standing_last(node.value());
    if (!replica.is_complete(node)) status.add_lacking_copies(node.value());
  }
  if (log.is_followed() && context.follower != nullptr) {
    const std::optional<std::uint64_t> bytes = context.follower->copy_bytes(log.shard());
    bytes ? status.set_copy_bytes(*bytes) : status.set_is_unmeasured(true);
  }
  status.set_needs_spares(replica.spare_watch().needs_spares());
  for (const NodeId node : spares(log.config())) {
    if (!replica.spare_watch().is_ready(node, *replica.leading())) {
      status.add_unready_spares(node.value());
    }
  }
  return status;
}

std::string describe_progress(const Replica& replica) {
  std::string text =
      fmt::format("{} of {} entries", replica.committed(), replica.log().head().index);
  for (const NodeId node : replica.holders()) {
    const Report* report = replica.roster().find(node);
    text += fmt::format("; node-{} ", node.value());
    text += report == nullptr
                ? "is away"
                : fmt::format("has {}{}{}", report->head.index, report->proven ? "" : ", unproven",
                              report->fit ? "" : ", unfit");
  }
  return text;
}

bool lacks_quorum(const Replica& replica) {
  const Log& log = replica.log();
  const Proof& proof = replica.proof();
  if (replica.election().has_claim() || replica.roster().claimant(log.promise()) != nullptr) {
    return false;
  }
  if (log.removed() || replica.is_idle_spare() || !replica.doubt_of_only_member().empty()) {
    return true;
  }
  return proof.is_proven() ? !replica.roster().quorum_is_in_touch()
                           : proof.shortfall(log.config()) || proof.is_starved();
}

std::uint64_t room_bytes_of(const Replica& replica, const DiskRoom& room) {
  const std::uint64_t above = replica.roster().quorum_reaches(
      [&](const Report& report) { return room.room_of(report.node) + 1; });
  return above > 0 ? above - 1 : room.room_bytes();
}

bool is_spreading(const Replica& replica) {
  const Tenure* tenure = replica.leading();
  const auto is_nearly_there = [&](const Report& report) {
    return tenure->keeps_up(&report) && report.head != replica.log().head();
  };
  return tenure != nullptr && (replica.log().is_holding() ||
                               std::ranges::any_of(replica.roster().reports(), is_nearly_there));
}

}  // namespace perdure::store
