#include "site/etcd/review.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "site/etcd/admission.h"
#include "site/etcd/member.h"
#include "site/etcd/peers.h"
#include "site/etcd/questions.h"

namespace perdure::site {
namespace {

using Json = nlohmann::json;

constexpr Duration round_every = 2s;
/// A newcomer that replays the log can take a former member at its address for itself.
constexpr int outvoted_rounds_min = 3;
/// For the same reason, and for founders that have yet to open their doors.
constexpr Duration hopeless_patience = 10s;
constexpr Duration compare_every = 10min;
constexpr Duration compare_again_after = 10s;

/// Every key, as of that revision or, for "0", the latest.
EtcdRequest read_all_keys(const std::string& revision) {
  return {"/v3/kv/range",
          Json{{"key", "AA=="}, {"range_end", "AA=="}, {"revision", revision}}.dump()};
}

struct Contents {
  std::string latest_revision;
  std::string items;
};

std::optional<Contents> parse_contents(const Result<std::string>& reply) {
  const Json range = Json::parse(reply.value_or(""), nullptr, false);
  if (!range.is_object()) return std::nullopt;
  return Contents{range.value("/header/revision"_json_pointer, "0"),
                  range.value("kvs", Json::array()).dump()};
}

}  // namespace

Review::Review(const Context& context, const Part& member)
    : context_(context),
      member_(member),
      site_(context.site),
      watch_(context.site.file),
      clients_(*context.loop, context.keys, {member.address}),
      peers_(*context.loop, context.keys, {address_of(member.address, Door::peers)}),
      next_comparison_(context.loop->now()) {}

std::string_view Review::run(const std::function<void()>& on_answer) {
  for (int outvoted_rounds = 0; outvoted_rounds < outvoted_rounds_min;) {
    context_.run_for(round_every);
    if (auto site = watch_.look(); site && site->find(member_.name)) site_ = std::move(*site);
    const bool has_quorum =
        context_.wait_for<std::string>([&](auto done) { check_health(clients_, done); })
            .has_value();
    const std::optional<EtcdMembers> members =
        parse_members(ask(peers_, {members_path}).value_or(""));
    if (has_quorum || members) on_answer();
    if (has_quorum && members) {
      if (members->size() == 1) update_own_address(members->front());
      remove_unlisted(*members);
      if (members->size() > 2 && is_damaged()) return "this member's data differs from the others'";
    } else {
      silent_since_.clear();
    }
    if (has_quorum || !members) {
      outlook_ = Outlook::keep_data;
    } else if (is_stranded(*members)) {
      return "too few members of this one's cluster are left for a quorum, so the parts that are "
             "there will found another";
    }
    outvoted_rounds = members && is_outvoted(*members, has_quorum) ? outvoted_rounds + 1 : 0;
  }
  return "the other members are of a cluster that this one is not in";
}

Result<std::string> Review::ask(control::Gateway& door, const EtcdRequest& request) const {
  return context_.wait_for<std::string>(
      [&](auto done) { door.request(request.path, request.body, std::move(done)); });
}

void Review::update_own_address(const EtcdMember& self) {
  if (is_same_place(address_of(self), member_.address)) return;
  if (ask(clients_, move_member(self, etcd_url(member_.address, Door::peers))))
    note_address(member_);
}

void Review::remove_unlisted(const EtcdMembers& members) {
  const std::map<std::string, Instant> before = std::exchange(silent_since_, {});
  for (const EtcdMember& other : members) {
    if (find_part(site_, other) != nullptr || is_in_touch(context_, other, member_.address))
      continue;
    const Instant now = context_.loop->now();
    const Instant since = before.contains(other.id) ? before.at(other.id) : now;
    silent_since_[other.id] = since;
    if (now - since >= site_.patience.repair && ask(clients_, remove_member(other))) {
      spdlog::info("removed the member at {}, which is silent and not in site.toml",
                   other.peer_url);
    }
  }
}

/// A member with no quorum gives way to any cluster that has one, and otherwise only to a majority.
bool Review::is_outvoted(const EtcdMembers& members, bool has_quorum) const {
  const std::size_t voters_wanted = etcd_founders(site_).size();
  const std::size_t listed = std::ranges::count_if(members, [&](const EtcdMember& one) {
    return one.has_run && find_part(site_, one) != nullptr;
  });
  if (has_quorum && listed >= voters_wanted) return false;
  const auto self = std::ranges::find_if(members, [&](const EtcdMember& one) {
    return is_same_place(address_of(one), member_.address);
  });
  if (self == members.end()) return false;
  std::size_t against = 0;
  for (const Part& other : site_.parts_of(Kind::etcd)) {
    if (other.name == member_.name) continue;
    const std::optional<EtcdMembers> theirs = list_current_members(context_, other.address);
    if (theirs && is_disowned(*self, *theirs) &&
        find_namesake(context_, site_, *theirs) == nullptr) {
      ++against;
    }
  }
  return against > (has_quorum ? voters_wanted / 2 : 0);
}

Census Review::take_census(const EtcdMembers& members) const {
  const auto listed_at = [](const EtcdMembers& list, const Part& part) -> const EtcdMember* {
    const auto found = std::ranges::find_if(
        list, [&](const EtcdMember& one) { return is_same_place(address_of(one), part.address); });
    return found == list.end() ? nullptr : &*found;
  };
  const auto agree_on = [&](const EtcdMembers& theirs, const Part& part) {
    const EtcdMember* one = listed_at(members, part);
    return one != nullptr && std::ranges::count(theirs, one->id, &EtcdMember::id) > 0;
  };
  // A voter counts as awaited until its part has shown otherwise.
  Census census{.voters = count_voters(members), .awaited = count_voters(members)};
  for (const Part& part : site_.parts_of(Kind::etcd)) {
    const std::optional<EtcdMembers> theirs =
        part.name == member_.name ? members : list_members(context_, part.address);
    const EtcdMember* listed = listed_at(members, part);
    const bool is_voter = listed != nullptr && !listed->is_learner;
    if (!theirs && !is_empty_member(context_, part)) {
      census.silent += is_voter ? 1 : 0;
      continue;
    }
    ++census.reached;
    if (!is_voter || (!theirs && !listed->has_run)) continue;
    --census.awaited;
    if (theirs && agree_on(*theirs, part) && agree_on(*theirs, member_)) ++census.fellows;
  }
  return census;
}

/// The site fills a new cluster again, so the data is not worth a long wait.
bool Review::is_stranded(const EtcdMembers& members) {
  const Outlook outlook = outlook_of(site_, take_census(members));
  const Instant now = context_.loop->now();
  if (std::exchange(outlook_, outlook) != outlook) outlook_since_ = now;
  const Duration patience = outlook == Outlook::hopeless
                                ? hopeless_patience
                                : std::max(hopeless_patience, site_.patience.repair);
  return outlook != Outlook::keep_data && now - outlook_since_ >= patience;
}

/// Whether two others agree on what the cluster held at one revision, and this member does not.
bool Review::is_damaged() {
  if (context_.loop->now() < next_comparison_) return false;
  next_comparison_ = context_.loop->now() + compare_again_after;
  const std::optional<Contents> own = parse_contents(ask(clients_, read_all_keys("0")));
  if (!own) return false;
  std::map<std::string, int> votes;
  for (const Part& other : site_.parts_of(Kind::etcd)) {
    if (other.name == member_.name) continue;
    const auto theirs =
        parse_contents(ask_etcd(context_, other.address, read_all_keys(own->latest_revision)));
    if (!theirs) continue;
    if (theirs->items == own->items) {
      next_comparison_ = context_.loop->now() + compare_every;
      return false;
    }
    ++votes[theirs->items];
  }
  return std::ranges::any_of(votes, [](const auto& vote) { return vote.second >= 2; });
}

}  // namespace perdure::site
