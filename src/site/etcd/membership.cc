#include "site/etcd/membership.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>

#include "base/anchor.h"

namespace perdure::site {
namespace {

using Json = nlohmann::json;

Path reserve_mark(const Part& member) { return member.dir() / "in-reserve"; }

EtcdRequest change(const std::string& verb, const Json& body) {
  return {"/v3/cluster/member/" + verb, body.dump()};
}

}  // namespace

std::optional<EtcdMembers> parse_members(std::string_view reply) {
  const Json list = Json::parse(reply, nullptr, false);
  if (!list.is_array()) return std::nullopt;
  EtcdMembers members;
  for (const Json& member : list) {
    members.push_back({.id = member.at("id").dump(),
                       .name = member.value("name", ""),
                       .peer_url = member.value(Json::json_pointer("/peerURLs/0"), ""),
                       .has_run = member.contains("clientURLs"),
                       .is_learner = member.value("isLearner", false)});
  }
  return members;
}

std::size_t count_voters(const EtcdMembers& members) {
  return std::ranges::count(members, false, &EtcdMember::is_learner);
}

bool is_active_peer(std::string_view metrics, const EtcdMember& peer) {
  const std::string ending = fmt::format(R"(Remote="{:x}"}} 1)", std::stoull(peer.id));
  return std::ranges::any_of(std::views::split(metrics, '\n'), [&](const auto& letters) {
    const std::string_view line(letters.begin(), letters.end());
    return line.starts_with("etcd_network_active_peers{") && line.ends_with(ending);
  });
}

bool is_disowned(const EtcdMember& self, const EtcdMembers& theirs) {
  // A founder's ID comes from its address, so two clusters can both list it.
  const auto listed = std::ranges::find(theirs, self.id, &EtcdMember::id);
  return listed == theirs.end() || (self.has_run && !listed->has_run);
}

EtcdRequest add_member(const EtcdMembers& members, const std::string& peer_url) {
  const bool raises_quorum = count_voters(members) % 2 == 1;
  return change("add", {{"peerURLs", Json::array({peer_url})}, {"isLearner", raises_quorum}});
}

EtcdRequest promote_learner(const EtcdMember& member) {
  return change("promote", {{"ID", member.id}});
}

EtcdRequest move_member(const EtcdMember& member, const std::string& peer_url) {
  return change("update", {{"ID", member.id}, {"peerURLs", Json::array({peer_url})}});
}

EtcdRequest remove_member(const EtcdMember& member) {
  return change("remove", {{"ID", member.id}});
}

std::vector<Part> etcd_founders(const Site& site) {
  std::vector<Part> parts = site.parts_of(Kind::etcd);
  std::ranges::sort(parts, {}, &Part::number);
  parts.resize(parts.size() - site.etcd_reserve);
  return parts;
}

bool may_found_etcd(const Site& site, std::size_t empty_count) {
  return empty_count > etcd_founders(site).size() / 2 + site.etcd_reserve;
}

Outlook outlook_of(const Site& site, const Census& census) {
  if (census.fellows > census.voters / 2 || !may_found_etcd(site, census.reached))
    return Outlook::keep_data;
  // They may have a quorum beyond a partition. Parts that have yet to join do not outvote them.
  if (census.silent > census.voters / 2) return Outlook::keep_data;
  // A newcomer lists nobody until it has been sent the log.
  const bool may_recover =
      census.voters == 0 || census.fellows + census.awaited > census.voters / 2;
  return may_recover ? Outlook::needs_awaited : Outlook::hopeless;
}

bool is_in_reserve(const Part& member) { return ::access(reserve_mark(member).c_str(), F_OK) == 0; }

void note_in_reserve(const Part& member, bool is_so) {
  if (is_so == is_in_reserve(member)) return;
  // It only informs commands, and the next round tries again.
  if (is_so) {
    std::ignore = replace_file(reserve_mark(member), "");
  } else {
    ::unlink(anchored(reserve_mark(member)).c_str());
  }
}

}  // namespace perdure::site
