#include "cli/maintenance/drain_check.h"

#include <fmt/format.h>

#include <algorithm>

#include "site/cpu_match.h"
#include "site/etcd/admission.h"
#include "site/etcd/member.h"
#include "site/etcd/membership.h"
#include "site/identity/part_folder.h"
#include "site/status/roll_call.h"
#include "site/status/shard_health.h"
#include "store/log/config.h"

namespace perdure::cli {
namespace {

using coordinator::ShardView;
using coordinator::Survey;
using store::Nodes;

Result<> check_members(const Nodes& members, const ShardView& shard, const Drain& drain,
                       const Survey& survey) {
  const auto is_added = [&](NodeId node) { return drain.added.contains(node); };
  if (std::ranges::none_of(members, is_added)) return {};
  std::size_t sound = 0;
  std::size_t catching_up = 0;
  std::string causes;
  for (const NodeId node : members) {
    const auto note = [&](std::string_view cause) {
      causes += fmt::format("; node-{} {}", node.value(), cause);
    };
    if (is_added(node)) continue;
    if (drain.all.contains(node)) {
      note("is drained, so undrain it first");
    } else if (!survey.answered.contains(node)) {
      note("does not answer, so start it first");
    } else if (!shard.owner || std::ranges::count(shard.status.ailing(), node.value()) > 0) {
      note("has yet to catch up");
      ++catching_up;
    } else if (std::ranges::count(shard.status.lacking_copies(), node.value()) > 0) {
      note("lacks a whole copy of a replicated server");
      ++catching_up;
    } else {
      ++sound;
    }
  }
  const std::size_t quorum = store::quorum_of(members.size());
  // A replica that restarts must be proven by two others, since its disk may be old.
  if (sound >= quorum && sound <= 2 && !drain.is_forced) {
    return fail(ECANCELED,
                "shard {} would have only two replicas. If either of their nodes then restarts, it "
                "stands still until the drained one is back. Wait until it has a member in a "
                "fourth rack, or add --yes to go ahead.",
                shard.config().shard());
  }
  if (sound >= quorum) return {};
  return fail(
      sound + catching_up >= quorum ? EAGAIN : EBUSY,
      "that would break a quorum: shard {} needs {} of its {} replicas, and would have {}{}",
      shard.config().shard(), quorum, members.size(), sound,
      causes.empty() ? "; drain fewer nodes at once, or add nodes in other racks" : causes);
}

bool is_running(const site::Part& member, const site::Context& context) {
  site::Attendee keeper{member, site::address_of(member.address, site::Door::keeper)};
  site::call_roll(context, {&keeper, 1}, {}, 1s);
  return keeper.reply || site::holder_of(member);
}

/// Only nodes are recorded as drained, so a rack counts if all its nodes are.
std::set<std::string> racks_of(const std::set<NodeId>& nodes, const site::Site& site) {
  const std::vector<site::Part> parts = site.parts_of(site::Kind::node);
  std::set<std::string> racks;
  for (const site::Part& node : parts) racks.insert(node.machine->rack);
  for (const site::Part& node : parts) {
    if (!nodes.contains(NodeId{node.number})) racks.erase(node.machine->rack);
  }
  return racks;
}

/// The rack that has so many of the voters that the rest are no majority, if there is one.
std::optional<std::string> find_needed_rack(const std::vector<site::Part>& leavers,
                                            std::size_t spare_count) {
  std::set<std::string> racks;
  for (const site::Part& member : leavers) racks.insert(member.machine->rack);
  if (racks.size() != 1 || leavers.size() <= spare_count) return std::nullopt;
  return *racks.begin();
}

}  // namespace

std::vector<site::Part> parts_beside(const std::set<NodeId>& nodes,
                                     const std::set<std::string>& racks, const site::Site& site) {
  std::set<std::string> machines;
  for (const site::Part& node : site.parts_of(site::Kind::node)) {
    if (nodes.contains(NodeId{node.number})) machines.insert(node.machine->name);
  }
  std::vector<site::Part> parts = site.parts;
  std::erase_if(parts, [&](const site::Part& part) {
    return !machines.contains(part.machine->name) && !racks.contains(part.machine->rack);
  });
  return parts;
}

Result<> check_shards_outlast(const Drain& drain, const Survey& survey) {
  Result<> verdict;
  for (std::size_t number = 0; number < survey.shards.size(); ++number) {
    const ShardView& shard = survey.shards[number];
    if (!shard.status.has_config()) {
      return fail(EBUSY, "no running node holds shard {}; start the nodes with `perdure up`",
                  number);
    }
    for (const auto* set : {&shard.config().members(), &shard.config().next()}) {
      Result<> checked = check_members(Nodes(set->begin(), set->end()), shard, drain, survey);
      if (checked) continue;
      if (checked.error().code != EAGAIN) return checked;
      verdict = std::move(checked);
    }
  }
  return verdict;
}

Result<> check_heirs_match(const std::set<NodeId>& leavers, const site::Context& context) {
  std::vector<site::Attendee> nodes;
  for (const site::Part& node : context.site.parts_of(site::Kind::node))
    nodes.push_back({node, node.address});
  site::call_roll(context, nodes, {}, 2s);
  const auto heirs = std::ranges::stable_partition(nodes, [&](const site::Attendee& node) {
    return leavers.contains(NodeId{node.part.number});
  });
  for (const site::Attendee& leaver : std::span(nodes.begin(), heirs.begin())) {
    if (!leaver.reply) continue;
    const Result<> checked =
        site::check_cpus_match(leaver.part.name, leaver.reply->register_layout(), heirs);
    if (!checked) return fail(ECANCELED, "{}. Add --yes to go ahead.", checked.error().message);
  }
  return {};
}

Result<> check_heirs_have_room(const std::set<NodeId>& leavers, const Survey& survey) {
  std::uint64_t room_bytes = 0;
  for (const NodeId node : survey.answered) {
    if (leavers.contains(node) || survey.exclusions.retired.contains(node)) continue;
    const auto size = survey.sizes.find(node);
    if (size == survey.sizes.end() || size->second.memory_bytes() == 0) return {};
    room_bytes += size->second.memory_bytes();
  }
  std::uint64_t used_bytes = 0;
  for (const ShardView& shard : survey.shards) used_bytes += shard.status.use().memory_bytes();
  if (used_bytes <= room_bytes) return {};
  return fail(ECANCELED,
              "the processes use {} MiB, and the nodes that would be left have {} MiB, so some "
              "would stand still. End or pause some, add machines, or add --yes to go ahead.",
              used_bytes >> 20, room_bytes >> 20);
}

Result<> check_etcd_outlasts(const Drain& drain, const site::Context& context) {
  const auto is_beside = [&](const std::set<NodeId>& nodes, const std::set<std::string>& racks) {
    return [parts = parts_beside(nodes, racks, context.site)](const site::Part& member) {
      return std::ranges::count(parts, member.name, &site::Part::name) > 0;
    };
  };
  const site::Voters voters = site::find_voters(context);
  const std::size_t count = voters.parts.size() + voters.unlisted.size();
  const std::size_t majority = count / 2 + 1;
  std::vector<site::Part> leavers;
  std::vector<site::Part> members;
  std::ranges::partition_copy(voters.parts, std::back_inserter(leavers),
                              std::back_inserter(members), is_beside(drain.added, drain.racks));
  const std::size_t wanted = site::etcd_founders(context.site).size();
  if (leavers.empty() || std::max(count, wanted) < 3) return {};
  if (const auto rack = find_needed_rack(leavers, count - majority); rack && count >= wanted) {
    if (drain.is_forced) return {};
    return fail(ECANCELED,
                "etcd has {} of its {} members in {}, so it has no quorum while that is stopped. "
                "Spread them over three racks first, or add --yes to go ahead.",
                leavers.size(), count, *rack);
  }

  std::set<NodeId> earlier;
  std::ranges::set_difference(drain.all, drain.added, std::inserter(earlier, earlier.end()));
  const auto is_drained = is_beside(earlier, racks_of(earlier, context.site));
  std::vector<std::string> causes;
  std::size_t starting = 0;
  for (const site::Part& member : members) {
    if (is_drained(member)) {
      causes.push_back(member.name + " is beside a drained node, so undrain that first");
    } else if (!site::is_healthy(context, member)) {
      const bool runs = is_running(member, context);
      causes.push_back(member.name +
                       (runs ? " has yet to catch up" : " does not answer, so start it first"));
      starting += runs ? 1 : 0;
    }
  }
  const std::size_t sound = members.size() - causes.size();
  if (sound >= majority) return {};
  for (const io::Address& address : voters.unlisted) {
    causes.push_back(fmt::format(
        "the one at {} is not in site.toml, and counts until it has been silent for {} s",
        address.text(), context.site.patience.repair / 1s));
  }
  if (count < wanted) causes.emplace_back("some have yet to join");
  if (causes.empty()) causes.emplace_back("drain fewer machines at once");
  return fail(sound + starting >= majority || count < wanted ? EAGAIN : EBUSY,
              "that would break a quorum: etcd needs {} of its {} members; {}", majority, count,
              fmt::join(causes, "; "));
}

}  // namespace perdure::cli
