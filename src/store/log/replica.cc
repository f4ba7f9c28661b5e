#include "store/log/replica.h"

#include <spdlog/spdlog.h>

#include "base/invariant.h"
#include "store/log/config.h"
#include "store/log/succession.h"

namespace perdure::store {

Replica::Replica(ReplicaContext& context, SavedLog saved)
    : context_(context),
      log_(std::move(saved), context.shelf),
      self_(rank_of(context.self).value()),
      roster_(log_.members().size()),
      proof_(roster_.size()),
      intake_(log_, context.shelf, context.mesh) {
  for (const NodeId member : log_.members()) context_.mesh.meet(member);
}

Tenure& Replica::tenure() {
  INVARIANT(tenure_ && tenure_->owned());
  return *tenure_;
}

std::optional<Rank> Replica::rank_of(NodeId node) const {
  const auto found = std::ranges::find(log_.members(), node);
  if (found == log_.members().end()) return std::nullopt;
  return found - log_.members().begin();
}

std::optional<Rank> Replica::introduced_rank_of(NodeId node) const {
  const auto rank = rank_of(node);
  return rank && contacts_[*rank].introduced ? rank : std::nullopt;
}

void Replica::on_session(NodeId peer, bool restarted) {
  const auto rank = rank_of(peer);
  if (!rank) return;
  if (restarted) roster_[*rank].reset();
  Contact& contact = contacts_[*rank];
  contact.introduced = false;
  contact.told.reset();
  contact.feed.reset();
  if (intake_.source() == peer) intake_.stop();
  asked_.reset();
}

void Replica::on_silence(NodeId peer) { on_session(peer, true); }

void Replica::on_report(NodeId peer, const wire::Report& message) {
  const auto rank = rank_of(peer);
  if (!rank) return;
  if (message.has_config()) {
    contacts_[*rank].introduced = same_config(message.config(), log_.config());
    if (!contacts_[*rank].introduced) {
      spdlog::error("shard {}: ignoring node-{}, which lists other members", message.shard(),
                    peer.value());
    }
  }
  if (!contacts_[*rank].introduced) return;
  const Report& report = roster_[*rank].emplace(Report::from(message));
  if (!proven_) proof_.on_report(*rank, report);
  // A higher promise is always safe. The pre-vote is what keeps ballots from being taken lightly.
  raise_promise(std::max(report.promise, report.claim));
}

void Replica::on_fetch(NodeId peer, const wire::Fetch& fetch) {
  const auto rank = introduced_rank_of(peer);
  if (!rank) return;
  auto& feed = contacts_[*rank].feed;
  if (fetch.has_head()) {
    feed.emplace(log_, fetch);
  } else if (feed) {
    feed->on_credit(fetch);
  }
}

void Replica::on_slice(NodeId peer, const wire::Slice& slice) {
  if (!introduced_rank_of(peer)) return;
  raise_promise(Ballot{std::max(slice.ballot(), slice.head().ballot())});
  committed_ = std::max(committed_, slice.committed());
  intake_.on_slice(peer, slice);
}

void Replica::raise_promise(Ballot ballot) {
  if (ballot <= log_.promise()) return;
  log_.raise_promise(ballot);
  vacant_ticks_ = 0;
  if (standing()) resign("a higher ballot exists");
}

void Replica::resign(std::string_view reason) {
  const bool owned = tenure_ && tenure_->owned();
  if (owned) spdlog::warn("shard {}: no longer owned: {}", log_.shard().value(), reason);
  claim_ = Ballot{};
  tenure_.reset();
  if (!owned) return;
  context_.on_resigned(log_.shard());
  context_.owner.on_lost(log_.shard());
}

bool Replica::fit() const { return context_.disk_trouble.empty() && now_ >= rest_until_; }

bool Replica::vacancy_agreed() const {
  const auto vacant = [&](const Report& report) {
    return report.vacant && report.promise == log_.promise();
  };
  return roster_[self_] && vacant(*roster_[self_]) && roster_.quorum_agrees(vacant);
}

void Replica::tick() {
  ++now_;
  intake_.tick();
  vacant_ticks_ = vacancy_agreed() ? vacant_ticks_ + 1 : 0;
  const bool isolated = standing() && !roster_.quorum_agrees([](const Report&) { return true; });
  isolated_ticks_ = isolated ? isolated_ticks_ + 1 : 0;
  if (!standing()) return;

  const bool others_suffice = quorum_of(roster_.size()) < roster_.size();
  if (isolated_ticks_ >= isolation_ticks) {
    resign("out of touch with a quorum");
  } else if (others_suffice && !context_.disk_trouble.empty()) {
    resign(context_.disk_trouble);
  } else if (!(tenure_ && tenure_->owned()) && now_ - progressed_ >= stuck_ticks) {
    resign("stuck");
    rest_until_ = now_ + rest_ticks;
  }
}

void Replica::step() {
  if (!log_.durable()) return;
  if (intake_.step()) progressed_ = now_;
  prove();
  refresh_own_report();
  stand_if_due();
  lead_if_elected();
  if (tenure_) {
    tenure_->step(roster_);
    committed_ = std::max(committed_, tenure_->committed());
  }
  refresh_own_report();
  for (Rank rank = 0; rank < roster_.size(); ++rank) {
    if (rank != self_ && context_.mesh.connected(log_.members()[rank])) send_to(rank);
  }
  choose_source();
}

void Replica::prove() {
  const Log::Durable& durable = *log_.durable();
  if (proven_ || !proof_.holds(durable)) return;
  if (proof_.more_on_offer(durable, roster_) && now_ - progressed_ < stuck_ticks) return;
  log_.make_whole();
  proven_ = durable.whole;
}

void Replica::refresh_own_report() {
  const Log::Durable& durable = *log_.durable();
  Report& report = roster_[self_].emplace(Report{.promise = durable.promise,
                                                 .head = durable.head,
                                                 .whole = durable.whole,
                                                 .proven = proven_,
                                                 .fit = fit(),
                                                 .claim = claim_,
                                                 .leading = tenure_.has_value(),
                                                 .probe = probe_,
                                                 .echo = probe_});
  report.vacant = proven_ && context_.elections_held == 0 && !roster_.claimant(log_.promise());
  for (Rank rank = 0; rank < roster_.size(); ++rank) {
    report.boots[rank] = context_.mesh.boot_of(log_.members()[rank]);
  }
}

void Replica::stand_if_due() {
  if (!fit() || !vacancy_agreed()) return;
  if (vacant_ticks_ < wait_before_standing(log_, roster_, context_.mesh, self_)) return;
  raise_promise(ballot_after(log_.promise(), context_.self));
  claim_ = log_.promise();
  progressed_ = now_;
}

void Replica::lead_if_elected() {
  if (!standing() || tenure_ || log_.durable()->promise != claim_) return;
  const auto voted_and_adopted = [&](const Report& report) {
    return report.promise == claim_ && report.head <= log_.head();
  };
  if (!roster_.quorum_agrees(voted_and_adopted)) return;
  intake_.stop();
  tenure_.emplace(log_, context_.owner, probe_);
  progressed_ = now_;
}

void Replica::choose_source() {
  if (tenure_) return;
  const auto claimant = roster_.claimant(log_.promise());
  std::optional<Rank> source;
  if (claimant && roster_[*claimant]->leading) {
    source = claimant;
  } else if (!proven_ || standing()) {
    if (intake_.source()) return;
    source = roster_.best_log(self_);
    // A log may be shorter than its last report says, so the same one is asked once a tick.
    if (!source || roster_[*source]->head <= log_.head() || asked_ == std::pair(*source, now_)) {
      return;
    }
  } else {
    return intake_.stop();
  }
  const NodeId node = log_.members()[*source];
  if (intake_.source() == node || !contacts_[*source].told) return;
  asked_.emplace(*source, now_);
  intake_.start(node);
}

void Replica::send_to(Rank rank) {
  const NodeId node = log_.members()[rank];
  Contact& contact = contacts_[rank];
  const std::optional<Report>& theirs = roster_[rank];

  Report report = *roster_[self_];
  report.echo = theirs ? theirs->probe : 0;
  // Each sync moves the head, which is news only to a claimant and to an unproven member.
  Report news = report;
  if (contact.told && theirs && theirs->proven && theirs->claim == Ballot{}) {
    news.head = contact.told->head;
  }
  if (contact.told != news) {
    wire::Report message = report.to_wire(log_.shard());
    if (!contact.told) *message.mutable_config() = log_.config();
    context_.mesh.send(node, std::move(message));
    contact.told = report;
  }

  if (!contact.feed) return;
  while (auto slice = contact.feed->next(tenure_ ? claim_ : Ballot{}, committed_)) {
    context_.mesh.send(node, std::move(*slice));
  }
}

std::string Replica::trouble() const {
  if (!context_.disk_trouble.empty()) return context_.disk_trouble;
  if (!proven_ && proof_.answers() < proof_.answers_needed()) {
    return fmt::format("unproven: {} of the {} other replicas needed have answered with their data",
                       proof_.answers(), proof_.answers_needed());
  }
  if (!proven_) return "unproven: catching up";
  if (tenure_ && tenure_->owned()) return isolated_ticks_ > 0 ? "out of touch with a quorum" : "";
  if (tenure_) return tenure_->tail_committed() ? "fetching lost blobs" : "committing the tail";
  const auto claimant = roster_.claimant(log_.promise());
  if (claimant) return roster_[*claimant]->leading ? "" : "an election is under way";
  if (context_.elections_held > 0) return "elections are held for a planned stop";
  if (vacancy_agreed()) return "waiting for a preferred owner";
  return fmt::format("no owner is in touch, and an election needs {} proven replicas",
                     quorum_of(roster_.size()));
}

ShardStatus Replica::status() const {
  ShardStatus status;
  *status.mutable_config() = log_.config();
  status.set_owned(tenure_ && tenure_->owned());
  status.set_proven(proven_);
  status.set_ballot(log_.promise().value());
  status.set_committed(committed_);
  status.set_trouble(trouble());
  status.set_disk_fails(!context_.disk_trouble.empty());
  return status;
}

}  // namespace perdure::store
