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
                .whole = message.whole(),
                .proven = message.proven(),
                .vacant = message.vacant(),
                .fit = message.fit(),
                .claim = Ballot{message.claim()},
                .leading = message.leading(),
                .probe = message.probe(),
                .echo = message.echo(),
                .quiet = std::chrono::microseconds(message.quiet_us()),
                .stands_last = message.stands_last()};
  if (message.has_heir()) report.heir.emplace(message.heir());
  for (int at = 0; at < std::min(message.boots_size(), message.boot_nodes_size()); ++at) {
    report.boots.set(NodeId{message.boot_nodes(at)}, message.boots(at));
  }
  return report;
}

wire::Report Report::to_wire() const {
  wire::Report message;
  message.set_promise(promise.value());
  head.copy_to(message.mutable_head());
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
  return message;
}

void Roster::configure(const ShardConfig& config) {
  voters_ = store::voters(config);
  INVARIANT(voters_.size() <= members_max + 1);
  const std::vector<Nodes> sets = deciding_sets(config);
  quorums_.clear();
  for (unsigned mask = 1; mask < 1U << voters_.size(); ++mask) {
    const auto is_in_mask = [&](NodeId node) {
      return includes(mask, std::ranges::find(voters_, node) - voters_.begin());
    };
    const auto has_majority = [&](const Nodes& set) {
      return std::cmp_greater_equal(std::ranges::count_if(set, is_in_mask), quorum_of(set.size()));
    };
    const auto is_within_mask = [&](unsigned quorum) { return (quorum & ~mask) == 0; };
    if (std::ranges::all_of(sets, has_majority) && std::ranges::none_of(quorums_, is_within_mask)) {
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
  for (const unsigned set : quorums_) {
    Quorum quorum;
    bool counts = true;
    for (std::size_t seat = 0; counts && seat < voters_.size(); ++seat) {
      if (!includes(set, seat)) continue;
      const Report* report = find(voters_[seat]);
      counts = report != nullptr && report->proven &&
               std::ranges::all_of(quorum, [&](std::uint16_t place) {
                 return agree_on_boots(*report, reports_[place]);
               });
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
