#include "store/log/roster.h"

#include "base/invariant.h"

namespace perdure::store {
namespace {

bool includes(unsigned set, std::size_t seat) { return (set >> seat & 1U) != 0; }

bool agree_on_boots(const Report& one, const Report& other) {
  return one.boots.of(one.node) == other.boots.of(one.node) &&
         one.boots.of(other.node) == other.boots.of(other.node);
}

}  // namespace

std::uint64_t Boots::of(NodeId node) const {
  for (std::size_t at = 0; at < size_; ++at) {
    if (boots_[at].first == node) return boots_[at].second;
  }
  return 0;
}

void Boots::set(NodeId node, std::uint64_t boot) {
  std::size_t at = 0;
  while (at < size_ && boots_[at].first != node) ++at;
  if (at == boots_.size()) return;
  boots_[at] = {node, boot};
  size_ = std::max(size_, at + 1);
}

void Boots::copy_to(wire::Report& message) const {
  message.mutable_boot_nodes()->Reserve(static_cast<int>(size_));
  message.mutable_boots()->Reserve(static_cast<int>(size_));
  for (const auto& [node, boot] : std::span(boots_).first(size_)) {
    message.add_boot_nodes(node.value());
    message.add_boots(boot);
  }
}

Report Report::from(NodeId node, const wire::Report& message) {
  Report report{.node = node,
                .promise = Ballot{message.promise()},
                .head = Position::from(message.head()),
                .floor = Position::from(message.floor()),
                .whole = message.whole(),
                .proven = message.proven(),
                .vacant = message.vacant(),
                .fit = message.fit(),
                .claim = Ballot{message.claim()},
                .leading = message.leading(),
                .probe = message.probe(),
                .echo = message.echo(),
                .quiet = std::chrono::microseconds(message.quiet_us()),
                .stands_last = message.stands_last(),
                .is_failing = message.is_failing(),
                .is_dormant = message.is_dormant(),
                .needs_spares = message.needs_spares(),
                .is_late = message.is_late(),
                .reads_badly = message.reads_badly()};
  if (message.has_heir()) report.heir.emplace(message.heir());
  if (message.has_question()) {
    const wire::Report::Question& asked = message.question();
    report.question = {NodeId{asked.heir()}, asked.number(), asked.through(), asked.is_offer()};
  }
  report.declines_offers = message.declines_offers();
  report.answered = message.answered();
  if (report.answered != 0) report.answer = std::make_shared<const std::string>(message.answer());
  for (int at = 0; at < std::min(message.boots_size(), message.boot_nodes_size()); ++at) {
    report.boots.set(NodeId{message.boot_nodes(at)}, message.boots(at));
  }
  return report;
}

wire::Report Report::to_wire() const {
  wire::Report message;
  message.set_promise(promise.value());
  head.copy_to(message.mutable_head());
  if (floor.index > 0) floor.copy_to(message.mutable_floor());
  message.set_whole(whole);
  message.set_proven(proven);
  message.set_vacant(vacant);
  message.set_fit(fit);
  message.set_claim(claim.value());
  message.set_leading(leading);
  if (heir) message.set_heir(heir->value());
  boots.copy_to(message);
  message.set_probe(probe);
  message.set_echo(echo);
  message.set_quiet_us(quiet / 1us);
  message.set_stands_last(stands_last);
  message.set_is_failing(is_failing);
  message.set_is_dormant(is_dormant);
  message.set_needs_spares(needs_spares);
  message.set_is_late(is_late);
  message.set_reads_badly(reads_badly);
  if (question) {
    message.mutable_question()->set_heir(question->heir.value());
    message.mutable_question()->set_number(question->number);
    message.mutable_question()->set_through(question->through);
    message.mutable_question()->set_is_offer(question->is_offer);
  }
  message.set_declines_offers(declines_offers);
  message.set_answered(answered);
  if (answer) message.set_answer(*answer);
  return message;
}

void Roster::configure(const ShardConfig& config) {
  sets_ = deciding_sets(config);
  seats_ = voters_ = store::voters(config);
  for (const DecidingSet& set : sets_) {
    for (const NodeId spare : set.spares) {
      if (!has_seat(spare)) seats_.push_back(spare);
    }
  }
  INVARIANT(seats_.size() <= seats_max);
  quorums_.clear();
  for (unsigned mask = 1; mask < 1U << seats_.size(); ++mask) {
    const auto is_in_mask = [&](NodeId node) {
      return includes(mask, std::ranges::find(seats_, node) - seats_.begin());
    };
    const auto has_quorum = [&](const DecidingSet& set) { return set.has_quorum(is_in_mask); };
    const auto is_within_mask = [&](unsigned quorum) { return (quorum & ~mask) == 0; };
    if (std::ranges::none_of(quorums_, is_within_mask) && std::ranges::all_of(sets_, has_quorum)) {
      quorums_.push_back(mask);
    }
  }
  // All safety rests on this.
  for (const unsigned one : quorums_) {
    for (const unsigned other : quorums_) INVARIANT((one & other) != 0);
  }
  find_quorums_in_touch();
}

const Report& Roster::put(const Report& report) {
  const auto found = std::ranges::find(reports_, report.node, &Report::node);
  const bool is_new = found == reports_.end();
  const bool counts_as_before =
      !is_new && found->proven == report.proven && found->boots == report.boots;
  const Report& kept = is_new ? reports_.emplace_back(report) : * found = report;
  if (!counts_as_before) find_quorums_in_touch();
  return kept;
}

const Report* Roster::move_head(NodeId node, Position head) {
  const auto found = std::ranges::find(reports_, node, &Report::node);
  if (found == reports_.end()) return nullptr;
  found->head = head;
  return &*found;
}

void Roster::erase(NodeId node) {
  const auto found = std::ranges::find(reports_, node, &Report::node);
  if (found == reports_.end()) return;
  reports_.erase(found);
  find_quorums_in_touch();
}

void Roster::clear() {
  reports_.clear();
  in_touch_.clear();
}

const Report* Roster::find(NodeId node) const {
  const auto found = std::ranges::find(reports_, node, &Report::node);
  return found == reports_.end() ? nullptr : &*found;
}

void Roster::find_quorums_in_touch() {
  in_touch_.clear();
  unsigned proven = 0;
  for (std::size_t seat = 0; seat < seats_.size(); ++seat) {
    const Report* report = find(seats_[seat]);
    if (report != nullptr && report->proven) proven |= 1U << seat;
  }
  for (const unsigned set : quorums_) {
    Quorum quorum;
    bool counts = (set & ~proven) == 0;
    for (std::size_t seat = 0; counts && seat < seats_.size(); ++seat) {
      if (!includes(set, seat)) continue;
      const Report* report = find(seats_[seat]);
      counts = std::ranges::all_of(
          quorum, [&](std::uint16_t place) { return agree_on_boots(*report, reports_[place]); });
      if (counts) quorum.push_back(report - reports_.data());
    }
    if (counts) in_touch_.push_back(quorum);
  }
}

const Report* Roster::claimant(Ballot ballot) const {
  const auto found = std::ranges::find(reports_, ballot, &Report::claim);
  return ballot == Ballot{} || found == reports_.end() ? nullptr : &*found;
}

const Report* Roster::leader(Ballot ballot) const {
  const Report* report = claimant(ballot);
  return report != nullptr && report->leading ? report : nullptr;
}

const Report* Roster::best_log(NodeId self) const {
  const Report* best = nullptr;
  for (const Report& report : reports_) {
    if (report.node != self && (best == nullptr || report.head > best->head)) best = &report;
  }
  return best;
}

}  // namespace perdure::store
