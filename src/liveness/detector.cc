#include "liveness/detector.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

namespace perdure::liveness {
namespace {

/// A site outlives the loss of this many racks.
constexpr std::size_t lost_racks_max = 2;
/// One shard's other members and spares. If most of so few are quiet, they may well be dead.
constexpr std::size_t few_peers = 5;
/// A handshake takes about this many round trips.
constexpr Ticks handshake_round_trips = 4;
/// Successors get ready this long before a peer is silent.
constexpr Ticks notice_ticks = silence_ticks - late_ticks;
/// A machine that has lost power may have acknowledged a packet this long after its last heartbeat.
constexpr Ticks last_acknowledgement_ticks = heartbeat_ticks + 2;
/// Nodes that went quiet within this long have done so together.
constexpr Ticks together_ticks = silence_ticks + 1;

constexpr Ticks beyond(Ticks value, Ticks allowed) { return value - std::min(value, allowed); }

constexpr Ticks patience_for(Ticks lateness, Ticks most) {
  return std::min(patience_per_lateness * lateness, most);
}

}  // namespace

void Detector::on_session(NodeId node, Place place, bool has_restarted, Ticks handshake) {
  Peer& peer = peers_[node];
  if (!has_restarted) end_gap(peer);
  // So a node knows from its start how late the site is.
  peer.recent.slow.note(handshake / handshake_round_trips);
  peer.place = std::move(place);
  peer.presence = Presence::present;
  peer.has_link = true;
  peer.beats_slowly = false;
  begin_gap(peer);
}

void Detector::on_hang_up(NodeId node) {
  const auto found = peers_.find(node);
  if (found == peers_.end()) return;
  Peer& peer = found->second;
  peer.has_link = false;
  peer.gap.owed_from = std::min(peer.gap.owed_from, now_);
}

void Detector::on_heard(NodeId node) {
  Peer& peer = peers_.at(node);
  end_gap(peer);
  begin_gap(peer);
}

void Detector::on_sent(NodeId node) {
  std::optional<Ticks>& sent = peers_.at(node).gap.sent;
  if (!sent) sent = now_;
}

void Detector::on_pace(NodeId node, bool beats_slowly) {
  Peer& peer = peers_.at(node);
  peer.beats_slowly = beats_slowly;
  begin_gap(peer);
}

void Detector::on_asked(NodeId node) {
  Peer::Gap& gap = peers_.at(node).gap;
  gap.owed_from = std::min(gap.owed_from, now_);
  gap.next_question = now_ + heartbeat_ticks;
}

bool Detector::on_rumour(NodeId node, Place place) {
  const Ticks since = beyond(now_, late_ticks);
  rumours_.insert_or_assign(node, Rumour{std::move(place), since});
  const auto found = peers_.find(node);
  if (found == peers_.end() || !found->second.has_link) return false;
  Peer& peer = found->second;
  peer.gap.owed_from = std::min(peer.gap.owed_from, std::max(peer.heard, since));
  return now_ >= peer.gap.next_question;
}

Presence Detector::presence(NodeId node) const {
  const auto found = peers_.find(node);
  return found == peers_.end() ? Presence::unheard : found->second.presence;
}

Ticks Detector::quiet(const Peer& peer) const { return beyond(now_, peer.gap.owed_from); }

void Detector::end_gap(Peer& peer) {
  const Ticks length = quiet(peer);
  if (length <= late_ticks || (!peer.has_link && length >= outage_ticks)) return;
  const Ticks unreachable = beyond(peer.gap.worst_unreachable, late_ticks);
  peer.recent.slow.note(length - late_ticks);
  peer.recent.unreachable.note(unreachable);
  peer.unreachable.note(unreachable);
}

void Detector::begin_gap(Peer& peer) const {
  peer.heard = now_;
  peer.gap = {.owed_from = now_ + (peer.beats_slowly ? slow_heartbeat_ticks - heartbeat_ticks : 0)};
}

std::vector<Detector::Finding> Detector::tick(const Unacknowledged& unacknowledged) {
  ++now_;
  forget_the_past();
  for (auto& [node, peer] : peers_) sound(node, peer, unacknowledged);
  review_site();
  std::vector<Finding> findings;
  for (auto& [node, peer] : peers_) judge(node, peer, findings);
  return findings;
}

void Detector::forget_the_past() {
  for (auto rumour = rumours_.begin(); rumour != rumours_.end();) {
    rumour = now_ > rumour->second.since + together_ticks ? rumours_.erase(rumour) : rumour + 1;
  }
  static_assert(peer_memory_ticks % site_memory_ticks == 0);
  if (now_ % site_memory_ticks != 0) return;
  for (auto& [node, peer] : peers_) {
    peer.recent.slow.begin_period();
    peer.recent.unreachable.begin_period();
    if (now_ % peer_memory_ticks == 0) peer.unreachable.begin_period();
  }
}

/// Finds out whether a quiet peer's machine still answers.
void Detector::sound(NodeId node, Peer& peer, const Unacknowledged& unacknowledged) {
  if (!peer.has_link) return;
  Peer::Gap& gap = peer.gap;
  // Whatever is sent to a peer that beats slowly tests its machine too.
  if (gap.sent && now_ >= *gap.sent + question_ticks && gap.owed_from > *gap.sent) {
    if (ticks(unacknowledged(node)) >= heartbeat_ticks) gap.owed_from = *gap.sent;
    gap.sent.reset();
  }
  if (quiet(peer) < late_ticks) return;
  gap.unreachable = std::min(quiet(peer), ticks(unacknowledged(node)));
  gap.worst_unreachable = std::max(gap.worst_unreachable, gap.unreachable);
}

Ticks Detector::shared_lateness(const std::function<Ticks(const Peer&)>& of,
                                bool needs_most) const {
  const auto peers = std::views::values(peers_);
  if (std::cmp_less_equal(std::ranges::count_if(peers, of), lost_racks_max)) return 0;
  std::map<std::string_view, Ticks> racks;
  for (const Peer& peer : peers)
    racks[peer.place.rack] = std::max(racks[peer.place.rack], of(peer));
  std::vector<Ticks> lateness;
  if (racks.size() > lost_racks_max) {
    std::ranges::copy(std::views::values(racks), std::back_inserter(lateness));
  } else {
    // Such a site outlives only the loss of machines.
    std::ranges::transform(peers, std::back_inserter(lateness), of);
  }
  const std::size_t rank = std::max(lost_racks_max, needs_most ? lateness.size() / 2 : 0);
  std::ranges::sort(lateness, std::greater());
  return lateness[rank];
}

void Detector::review_site() {
  const auto patience = [&](auto past, auto present) {
    const Ticks learned = patience_for(shared_lateness(past, false), site_patience_ticks_max);
    if (peers_.size() <= few_peers) return learned;
    // Peers that have yet to come back may be dead, and they are if most others are prompt.
    const auto past_or_present = [&](const Peer& peer) {
      return std::max(past(peer), peer.has_link ? beyond(present(peer), late_ticks) : 0);
    };
    const Ticks lateness = shared_lateness(past_or_present, true);
    return std::max(learned, patience_for(lateness, extra_patience_ticks_max));
  };
  site_.slow = patience([](const Peer& peer) { return peer.recent.slow.value(); },
                        [this](const Peer& peer) { return quiet(peer); });
  site_.unreachable = patience([](const Peer& peer) { return peer.recent.unreachable.value(); },
                               [](const Peer& peer) { return peer.gap.worst_unreachable; });
}

Detector::Darkness Detector::darkness_of(const std::string& rack) const {
  std::vector<std::string_view> quiet_hosts;
  std::size_t prompt_nodes = 0;
  for (const auto& [node, peer] : peers_) {
    if (peer.place.rack != rack) continue;
    if (now_ < peer.heard + late_ticks) {
      ++prompt_nodes;
    } else if (quiet(peer) >= late_ticks && quiet(peer) <= together_ticks) {
      quiet_hosts.push_back(peer.place.host);
    }
  }
  for (const auto& [node, rumour] : rumours_) {
    if (rumour.place.rack == rack && !peers_.contains(node)) {
      quiet_hosts.push_back(rumour.place.host);
    }
  }
  if (rack.empty() || quiet_hosts.size() <= prompt_nodes) return {};
  return {std::set(quiet_hosts.begin(), quiet_hosts.end()).size(), prompt_nodes == 0};
}

/// How long it may be quiet, if its machine is too.
Ticks Detector::silence_limit(const Peer& peer) const {
  // It may have hung up only because it has given this node up.
  if (!peer.has_link) return silence_ticks + extra_patience();
  const Darkness darkness = darkness_of(peer.place.rack);
  const bool is_past_irrelevant = darkness.is_total && darkness.hosts > 2;
  const Ticks own =
      is_past_irrelevant ? 0 : patience_for(peer.unreachable.value(), extra_patience_ticks_max);
  return (darkness.hosts > 1 ? rack_silence_ticks : silence_ticks) +
         std::max(own, site_.unreachable);
}

void Detector::judge(NodeId node, Peer& peer, std::vector<Finding>& findings) {
  using enum Finding::Kind;
  Peer::Gap& gap = peer.gap;
  if (peer.was_overdue && !gap.is_overdue) findings.push_back({node, back});
  peer.was_overdue = gap.is_overdue;
  const Ticks length = quiet(peer);
  if (peer.presence != Presence::present || length < question_ticks) return;
  if (peer.has_link && now_ >= gap.next_question) findings.push_back({node, question});
  if (length < late_ticks) return;

  const bool is_news = peer.has_link && !peer.beats_slowly;
  if (is_news && length >= late_ticks + site_.unreachable && !std::exchange(gap.is_late, true)) {
    findings.push_back({node, late});
  }
  const Ticks limit = silence_limit(peer);
  const Ticks hang_limit = std::max(limit, hang_ticks + extra_patience());
  const auto is_within = [&](Ticks notice) {
    const Ticks due = std::max(late_ticks, limit - notice);
    const Ticks unreachable_min = std::max<Ticks>(1, due - last_acknowledgement_ticks);
    const bool machine_answers = peer.has_link && gap.unreachable < unreachable_min;
    return length >= (machine_answers ? hang_limit - notice : due);
  };
  if (is_within(notice_ticks) && !std::exchange(gap.is_overdue, true)) {
    peer.was_overdue = true;
    findings.push_back({node, overdue});
  }
  if (!is_within(0)) return;
  peer.presence = Presence::silent;
  findings.push_back({node, silent});
}

}  // namespace perdure::liveness
