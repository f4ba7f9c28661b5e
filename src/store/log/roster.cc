#include "store/log/roster.h"

namespace perdure::store {

Report Report::from(const wire::Report& message) {
  Report report{.promise = Ballot{message.promise()},
                .head = Position::from(message.head()),
                .whole = message.whole(),
                .proven = message.proven(),
                .vacant = message.vacant(),
                .fit = message.fit(),
                .claim = Ballot{message.claim()},
                .leading = message.leading(),
                .probe = message.probe(),
                .echo = message.echo()};
  std::copy_n(message.boots().begin(), std::min<std::size_t>(message.boots_size(), members_max),
              report.boots.begin());
  return report;
}

wire::Report Report::to_wire(ShardId shard) const {
  wire::Report message;
  message.set_shard(shard.value());
  message.set_promise(promise.value());
  head.copy_to(message.mutable_head());
  message.set_whole(whole);
  message.set_proven(proven);
  message.set_vacant(vacant);
  message.set_fit(fit);
  message.set_claim(claim.value());
  message.set_leading(leading);
  message.mutable_boots()->Add(boots.begin(), boots.end());
  message.set_probe(probe);
  message.set_echo(echo);
  return message;
}

bool Roster::is_quorum(unsigned set) const {
  if (static_cast<std::size_t>(std::popcount(set)) != quorum_of(size_)) return false;
  for (Rank rank = 0; rank < size_; ++rank) {
    if (!includes(set, rank)) continue;
    if (!reports_[rank] || !reports_[rank]->proven) return false;
    for (Rank other = 0; other < rank; ++other) {
      if (!includes(set, other)) continue;
      const auto& ours = reports_[rank]->boots;
      const auto& theirs = reports_[other]->boots;
      if (ours[rank] != theirs[rank] || ours[other] != theirs[other]) return false;
    }
  }
  return true;
}

std::optional<Rank> Roster::claimant(Ballot ballot) const {
  for (Rank rank = 0; rank < size_; ++rank) {
    if (ballot != Ballot{} && reports_[rank] && reports_[rank]->claim == ballot) return rank;
  }
  return std::nullopt;
}

std::optional<Rank> Roster::best_log(Rank self) const {
  std::optional<Rank> best;
  for (Rank rank = 0; rank < size_; ++rank) {
    if (rank == self || !reports_[rank]) continue;
    if (!best || reports_[rank]->head > reports_[*best]->head) best = rank;
  }
  return best;
}

}  // namespace perdure::store
