#include "names/replica/census.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "names/table.h"
#include "store/log/config.h"

namespace perdure::names {
namespace {

auto rank_of(const store::ShardStatus& log) {
  return std::tuple(log.era(), log.head_ballot(), log.head_index(), log.config().version());
}

}  // namespace

Census::Census(std::uint64_t shard_count) { resize(shard_count); }

void Census::resize(std::uint64_t shard_count) {
  open_.erase(open_.lower_bound(ShardId{shard_count}), open_.end());
  for (std::uint64_t shard = std::exchange(shard_count_, shard_count); shard < shard_count;
       ++shard) {
    open_.emplace_hint(open_.end(), ShardId{shard}, Answers{});
  }
}

void Census::add(NodeId node, const Inquiry& inquiry, const Testimony& testimony) {
  if (testimony.seen_size() != inquiry.servers_size()) return;
  heard_.insert(node);
  has_any_replica_ |= testimony.replicas_size() > 0;
  for (int place = 0; place < testimony.seen_size(); ++place) {
    const Position& seen = testimony.seen(place);
    if (seen.incarnation() == 0) continue;
    Position& highest = highest_[inquiry.servers(place).name()];
    if (is_later(seen, highest)) highest = seen;
  }
  for (const Testimony::Replica& replica : testimony.replicas()) {
    // The count from site.toml changes with the count of nodes, unless it is written there.
    const std::uint64_t stored = replica.status().config().shard_count();
    if (stored > shard_count_ || (stored > 0 && !is_count_stored_)) resize(stored);
    is_count_stored_ |= stored > 0;
    const auto shard = open_.find(ShardId{replica.status().config().shard()});
    if (shard == open_.end()) continue;
    Answer& answer = shard->second[node] = {.replica = replica};
    for (const std::uint32_t place : replica.writing()) {
      if (std::cmp_less(place, inquiry.servers_size())) {
        answer.writing.insert(inquiry.servers(static_cast<int>(place)).name());
      }
    }
  }
}

std::vector<Census::Gap> Census::find_gaps(const Terms& terms) {
  std::vector<Gap> gaps;
  for (auto next = open_.begin(); next != open_.end();) {
    const auto& [shard, answers] = *next;
    std::optional<Gap> gap;
    if (!answers.empty()) {
      gap = judge(shard, answers, terms.needs_quorums);
    } else if (!terms.all_heard) {
      gap = {.shard = shard, .lacks_answers = true, .reason = "none of its nodes has answered"};
    } else if (!has_any_replica_) {
      gap = {.shard = shard,
             .lacks_answers = true,
             .reason = "no node in the name service's site.toml holds any shard"};
    }
    // More of a shard that is excused may be heard, so it stays open.
    next = gap || (answers.empty() && !terms.all_heard) ? std::next(next) : open_.erase(next);
    if (!gap) continue;
    if (gap->lacks_answers) return {*std::move(gap)};
    gaps.push_back(*std::move(gap));
  }
  return gaps;
}

std::optional<Census::Gap> Census::judge(ShardId shard, const Answers& answers, bool needs_quorum) {
  const auto status_of = [](const auto& entry) -> auto& { return entry.second.replica.status(); };
  const auto& best = *std::ranges::max_element(
      answers, {}, [&](const auto& entry) { return rank_of(status_of(entry)); });
  const store::ShardStatus& log = status_of(best);
  // No later ballot has committed anything, and none will take a reply from a server that is gone.
  const bool has_owner = std::ranges::any_of(answers, [&](const auto& entry) {
    return entry.second.replica.is_owner() && status_of(entry).era() == log.era() &&
           status_of(entry).ballot() >= log.head_ballot();
  });

  bool are_enough_read = true;
  Gap gap{.shard = shard, .nodes = store::participants(log.config())};
  for (const store::Nodes& members : store::deciding_sets(log.config())) {
    const auto counts = [&](NodeId node) {
      const auto answer = answers.find(node);
      if (answer == answers.end()) return false;
      const store::ShardStatus& status = status_of(*answer);
      return status.whole() && !status.removed() && status.era() == log.era();
    };
    const auto is_proven = [&](NodeId node) {
      return counts(node) && status_of(*answers.find(node)).proven();
    };
    const auto count = [&](auto test) {
      return static_cast<std::size_t>(std::ranges::count_if(members, test));
    };
    const std::size_t quorum = store::quorum_of(members.size());
    // So many have a member in common with every quorum.
    const std::size_t fewest = members.size() - quorum + 1;
    // One that is unproven may be old.
    const std::size_t needed = fewest + 1;
    const bool all_answered = count([&](NodeId node) { return has_heard(node); }) == members.size();
    const auto is_read = [&](NodeId node) {
      return counts(node) && answers.at(node).replica.is_read();
    };
    are_enough_read &= count(is_read) >= std::min(needed, count(counts));
    // An only member is proven as soon as it knows that the shard has gained no others.
    const bool is_all_there_is = all_answered && (members.size() > 1 || count(counts) == 0);
    const bool knows_enough = count(counts) >= needed || count(is_proven) >= fewest;
    if (is_all_there_is || (knows_enough && (!needs_quorum || count(counts) >= quorum))) continue;
    // It has answered, so it is asked again soon.
    if (all_answered) {
      gap.reason = "its only member has yet to prove that its disk is not old";
      return gap;
    }
    gap.lacks_answers = true;
    gap.reason = fmt::format("{} of the {} replicas needed have answered with their data",
                             count(counts), knows_enough ? quorum : needed);
    if (knows_enough) gap.reason += ", and nothing shows that this server's last run has ended";
    return gap;
  }
  if (has_owner) return std::nullopt;

  gap.reason = "it has no owner, and its replicas have yet to read their logs";
  // One that has fallen silent since its first answer is not waited for, if enough others are left.
  if (!best.second.replica.is_read() || !are_enough_read) return gap;
  // A lone member has answered for all.
  if (gap.nodes.size() == 1) return std::nullopt;
  unowned_.insert(shard);
  // The reply may be in a log that has not answered, and be committed by the next owner.
  if (best.second.writing.empty()) return std::nullopt;
  gap.reason = "it was writing to this server, and has no owner that can say what came of that";
  gap.servers = best.second.writing;
  return gap;
}

Position Census::highest(const std::string& server) const {
  const auto found = highest_.find(server);
  return found == highest_.end() ? Position() : found->second;
}

}  // namespace perdure::names
