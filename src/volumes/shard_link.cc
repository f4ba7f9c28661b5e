#include "volumes/shard_link.h"

#include <algorithm>
#include <vector>

#include "base/back_off.h"

namespace perdure::volumes {
namespace {

constexpr Duration tick_period = 1s;
constexpr int dead_after_ticks = 4;
constexpr int silent_after_ticks = 2;
constexpr Duration search_pause_min = 20ms;
constexpr Duration search_pause_max = 500ms;
/// Longer than an election. The members that it knows may then all have been replaced.
constexpr Duration members_patience = 3s;

}  // namespace

bool ShardLink::Node::is_heard() const { return has_answered && quiet_ticks < silent_after_ticks; }

ShardLink::ShardLink(io::Loop& loop, io::Network& network, std::shared_ptr<const Layout> layout,
                     VolumeId volume, Events events)
    : loop_(loop),
      network_(network),
      layout_(std::move(layout)),
      volume_(volume),
      shard_(layout_->shard_of(volume)),
      events_(std::move(events)),
      members_(layout_->last_members),
      ownerless_since_(loop.now()) {
  search();
  tick_.set_after(tick_period);
}

void ShardLink::send(Request request) {
  if (owner_and_ballot_) send_to(nodes_.at(owner_and_ballot_->first), std::move(request));
}

void ShardLink::send_to(Node& node, Request request) const {
  request.set_volume(volume_.bytes());
  node.link->send(request.SerializeAsString());
}

std::string ShardLink::trouble() const {
  std::string cause = owner_and_ballot_   ? "its owner has not answered"
                      : !has_met_member() ? "no node that holds it has answered"
                                          : "it has no owner";
  for (const auto& [route, node] : nodes_) {
    if (node.standing.trouble().empty()) continue;
    cause += fmt::format(" (node-{}: {})", route.node.value(), node.standing.trouble());
    break;
  }
  return fmt::format("shard {} keeps the volume's position, and {}; see `perdure shard list`",
                     shard_.value(), cause);
}

void ShardLink::search() {
  for (const auto& [id, address] : members_) dial({id}, address);
  if (owner_and_ballot_) return;
  const Duration waited = loop_.now() - ownerless_since_;
  if (waited >= members_patience) follow_moves();
  if (!has_met_member() || waited >= members_patience) try_next_node();
  search_.set_after(back_off(waited, search_pause_min, search_pause_max));
}

void ShardLink::follow_moves() {
  Layout::Homes homes = layout_->new_homes ? layout_->new_homes() : Layout::Homes();
  if (!homes.empty()) homes_ = std::move(homes);
  // Either address may be out of date.
  for (const auto& [id, address] : homes_) {
    const auto member = members_.find(id);
    if (member != members_.end() && member->second != address)
      dial({.node = id, .is_listed = true}, address);
  }
}

bool ShardLink::has_met_member() const {
  return std::ranges::any_of(
      nodes_, [](const auto& node) { return !node.second.standing.members().empty(); });
}

// A new site's shard has its partners next to its home.
void ShardLink::try_next_node() {
  const auto& [id, address] =
      homes_[(layout_->first_home_of(shard_) + nodes_tried_++) % homes_.size()];
  dial({id}, address);
}

void ShardLink::dial(Route route, const io::Address& address) {
  Node& node = nodes_[route];
  if (node.link) return;
  node.link = network_.dial(address, service_name);
  node.link->start({.on_message = std::bind_front(&ShardLink::on_message, this, route),
                    .on_close = [this, route](const Error&) { hang_up(route); }});
  Request watch;
  if (route.is_relayed) watch.set_relay_to(route.node.value());
  send_to(node, std::move(watch));
}

void ShardLink::dial_through_members() {
  std::vector<io::Address> heard;
  std::vector<NodeId> silent;
  for (const auto& [id, address] : members_) {
    const auto direct = nodes_.find({id});
    direct != nodes_.end() && direct->second.is_heard() ? heard.push_back(address)
                                                        : silent.push_back(id);
  }
  if (heard.empty()) return;
  for (const NodeId id : silent) dial({id, true}, heard[loop_.random() % heard.size()]);
}

void ShardLink::tick() {
  tick_.set_after(tick_period);
  std::vector<Route> dead;
  for (auto& [route, node] : nodes_) {
    ++node.quiet_ticks >= dead_after_ticks ? dead.push_back(route) : send_to(node, {});
  }
  for (const Route route : dead) nodes_.erase(route);
  choose_owner();
  if (owner_and_ballot_) search();
  if (!owner_and_ballot_ || !nodes_.at(owner_and_ballot_->first).is_heard()) dial_through_members();
}

void ShardLink::on_message(Route route, std::string_view bytes) {
  Reply reply;
  if (!reply.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return hang_up(route);
  Node& node = nodes_.at(route);
  node.quiet_ticks = 0;
  node.has_answered = true;
  reply.has_standing() ? on_standing(route, reply.standing()) : events_.on_reply(reply);
}

void ShardLink::on_standing(Route route, const Standing& standing) {
  const NodeId id = route.node;
  nodes_.at(route).standing = standing;
  if (!route.is_relayed) nodes_.erase({id, true});
  if (route == Route{id}) nodes_.erase({.node = id, .is_listed = true});
  if (standing.shard() != 0) shard_ = ShardId{standing.shard()};
  choose_owner();
  const bool is_owner = owner_and_ballot_ && owner_and_ballot_->first == route;
  if (is_owner) members_.clear();
  if (is_owner || !owner_and_ballot_) {
    // A protobuf map's order differs from run to run, and a simulation's must not.
    const std::map<std::uint64_t, std::string> members(standing.members().begin(),
                                                       standing.members().end());
    for (const auto& [member, text] : members) {
      const auto address = io::Address::parse(text);
      if (!address) continue;
      members_[NodeId{member}] = *address;
      dial({NodeId{member}}, *address);
    }
  }
  if (is_owner && members_ != told_members_) {
    told_members_ = members_;
    if (layout_->on_members) layout_->on_members(members_);
  }
  if (is_owner || !standing.members().empty()) return;
  // One that says what is wrong is kept, for `trouble`.
  if (!standing.trouble().empty() && nodes_.size() == 1) return;
  if (!has_met_member()) members_.erase(id);
  if (members_.contains(id)) return;
  hang_up(route);
  // Its first round goes as fast as the nodes answer, unless they have yet to be given any shard.
  if (!has_met_member() && standing.shard() != 0 && nodes_tried_ < homes_.size()) {
    try_next_node();
  }
}

void ShardLink::hang_up(Route route) {
  nodes_.erase(route);
  choose_owner();
}

void ShardLink::choose_owner() {
  const auto latest = std::ranges::max_element(nodes_, {}, [](const auto& entry) {
    return std::pair(entry.second.standing.ballot(), entry.second.is_heard());
  });
  const auto before = std::exchange(owner_and_ballot_, std::nullopt);
  if (latest != nodes_.end() && latest->second.standing.ballot() > 0) {
    owner_and_ballot_.emplace(latest->first, latest->second.standing.ballot());
  }
  if (owner_and_ballot_ == before) return;
  if (owner_and_ballot_) return events_.on_owner();
  ownerless_since_ = loop_.now();
  nodes_tried_ = 0;
  search_.set_after(search_pause_min);
}

}  // namespace perdure::volumes
