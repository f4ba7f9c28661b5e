#include "store/blobs/replicator.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "store/blobs/recipe.h"

namespace perdure::store {
namespace {

/// Well within the time that a pushed blob lingers.
constexpr Ticks offer_after_ticks = ticks(1s);
/// An offer has the peer fetch the blob, which is a waste while its push is only slow.
constexpr Ticks push_lost_ticks = ticks(6s);

/// A put that is due waits this long for the last peer. That covers its wait for a batch.
constexpr Ticks due_grace_ticks = ticks(300ms);
/// A put that only this node's disk has held up for so long is written even while others rest.
constexpr Duration overdue_after = 750ms;
/// For so long after a peer was left behind, even puts that are not yet due leave it again, and
/// none leaves another early.
constexpr Ticks behind_ticks = ticks(3s);

/// For so long after a peer has kept a put from its quorum, it counts as slow.
constexpr Ticks slow_ticks = ticks(10s);
/// A small put is held up once it has waited for that so long, and is looked at twice as often.
constexpr Ticks held_up_ticks = ticks(1s);
/// A small put that takes so long is logged, and then none for a while.
constexpr Ticks told_ticks = ticks(2s);
constexpr Ticks silence_ticks = ticks(5s);

/// How long a put that has its quorum waits for the other peers.
constexpr Ticks grace_ticks(Urgency urgency) {
  if (urgency == Urgency::urgent) return ticks(200ms);
  return urgency == Urgency::background ? ticks(3s) : ticks(5s);
}

}  // namespace

Replicator::Replicator(const io::Loop& loop, NodeId self, Mesh& mesh, BlobStore& blob_store,
                       Pusher& pusher, Logs logs, std::function<void()> wake)
    : loop_(loop),
      self_(self),
      mesh_(mesh),
      blob_store_(blob_store),
      pusher_(pusher),
      logs_(std::move(logs)),
      wake_(std::move(wake)) {}

Hold Replicator::put(ShardId shard, std::vector<NodeId> peers, const Blob& blob,
                     const PutHints& hints, Task done) {
  const BlobId id = blob.id;
  blob_store_.retain(id, {});
  blob_store_.store(blob, need_of(hints.urgency, /*is_own=*/true));
  if (!blob_store_.has(id)) unwritten_.insert(id);
  const std::uint64_t number = ++puts_made_;
  const Put& put = spreads_[id].puts[number] = {.shard = shard,
                                                .peers = std::move(peers),
                                                .urgency = hints.urgency,
                                                .due = hints.due,
                                                .bytes = blob.bytes,
                                                .done = std::move(done),
                                                .began = now_};
  const bool is_small_checkpoint = hints.urgency == Urgency::background && hints.due;
  const std::vector<NodeId> pressed =
      is_small_checkpoint && !hints.may_exist ? slow_but_needed(put) : std::vector<NodeId>{};
  send({.blob = blob, .urgency = hints.urgency, .is_pressed = true}, pressed);
  std::vector<NodeId> rest = put.peers;
  std::erase_if(rest, [&](NodeId peer) { return std::ranges::count(pressed, peer) > 0; });
  if (hints.origins.empty() || rest.empty()) {
    send({{id, hints.may_exist ? nullptr : blob.bytes}, hints.urgency}, rest);
  } else {
    send({{id}, hints.urgency, make_recipe(hints.origins, *blob.bytes)}, rest);
  }
  pushed_.emplace_back(now_, id);
  changed_.push_back(id);
  wake_();
  return Hold(lifetime_.guard([this, id, number] { release(id, number); }));
}

bool Replicator::is_slow(NodeId peer) const {
  const auto held_up = held_up_at_.find(peer);
  return is_behind(peer) || (held_up != held_up_at_.end() && now_ - held_up->second < slow_ticks);
}

// Most of what a slow peer is sent has its quorum without it, so it can serve the rest in time. If
// all are slow, nothing is gained by putting all first.
std::vector<NodeId> Replicator::slow_but_needed(const Put& put) const {
  std::vector<NodeId> slow = replicas_of(put);
  std::erase_if(slow, [&](NodeId node) { return !is_in_touch(node) || !is_slow(node); });
  if (slow.empty()) return {};
  std::vector<NodeId> quick = stand_ins(put, slow);
  if (logs_.is_quorum(put.shard, quick)) return {};
  quick.emplace_back();
  std::erase_if(slow, [&](NodeId node) {
    quick.back() = node;
    return node == self_ || !logs_.is_quorum(put.shard, quick);
  });
  const Position furthest = furthest_of(put, slow);
  std::erase_if(slow, [&](NodeId peer) { return logs_.progress_of(put.shard, peer) < furthest; });
  return slow;
}

Position Replicator::furthest_of(const Put& put, std::span<const NodeId> nodes) const {
  Position furthest;
  for (const NodeId node : nodes) furthest = std::max(furthest, logs_.progress_of(put.shard, node));
  return furthest;
}

void Replicator::tell_if_slow(BlobId id, const Put& put) {
  const Spread& spread = spreads_.at(id);
  if (put.urgency != Urgency::background || now_ - put.began < told_ticks || now_ < silent_until_)
    return;
  silent_until_ = now_ + silence_ticks;
  const auto ms = [&](Ticks at) {
    return (std::max(at, put.began) - put.began) * tick_length / 1ms;
  };
  std::string text =
      blob_store_.has(id) ? fmt::format("{} ms here", ms(spread.stored_here_at)) : "longer here";
  for (const NodeId peer : put.peers) {
    const Target& target = spread.targets.at(peer);
    text += target.stored ? fmt::format(", {} ms on", ms(target.stored_at)) : ", longer on";
    text += fmt::format(" node-{}", peer.value());
  }
  spdlog::info("shard {}: a slow blob took {}", put.shard.value(), text);
}

void Replicator::review_waits() {
  for (const auto& [id, spread] : spreads_) {
    for (const auto& [number, put] : spread.puts) {
      if (!put.done || put.urgency != Urgency::background || now_ - put.began < held_up_ticks)
        continue;
      const std::vector<NodeId> lacking = replicas_lacking(id, put);
      if (would_stall_log(put, lacking)) on_held_up(id, put, lacking);
    }
  }
}

// It may have been sent before the peer was known to be needed, or be among what that has to fetch.
void Replicator::on_held_up(BlobId id, const Put& put, std::span<const NodeId> lacking) {
  for (const NodeId node : lacking) held_up_at_[node] = now_;
  if (now_ - put.began >= laggard_ticks) {
    const Spread& spread = spreads_.at(id);
    std::vector<NodeId> quick = stand_ins(put, lacking);
    std::erase_if(quick, [&](NodeId node) {
      const Ticks at = node == self_ ? spread.stored_here_at : spread.targets.at(node).stored_at;
      return at >= put.began + held_up_ticks;
    });
    logs_.on_held_up(put.shard, quick);
  }
  if (!put.due) return;
  for (const NodeId peer : slow_but_needed(put)) {
    if (std::ranges::count(lacking, peer) > 0) mesh_.send(peer, wire::BlobNotice::PRESS, id);
  }
  wake_();
}

void Replicator::send(const Transfer& transfer, const std::vector<NodeId>& peers) {
  const BlobId id = transfer.blob.id;
  const bool can_push = transfer.blob.bytes || !transfer.recipe.empty();
  for (const NodeId peer : peers) {
    Target& target = spreads_.at(id).targets[peer];
    if (target.puts++ > 0) continue;
    // One push at a time shows when a laggard has recovered.
    const bool has_backlog = transfer.urgency != Urgency::urgent && !transfer.is_pressed &&
                             laggards_.contains({peer, transfer.urgency}) &&
                             !pusher_.is_idle(peer, transfer.urgency);
    if (can_push && !has_backlog && pusher_.push(peer, transfer)) continue;
    offer(id, peer, target);
    if (transfer.is_pressed || (can_push && transfer.urgency == Urgency::urgent))
      mesh_.send(peer, wire::BlobNotice::PRESS, id);
  }
}

void Replicator::offer(BlobId id, NodeId peer, Target& target) {
  if (!std::exchange(target.offered, true)) mesh_.send(peer, wire::BlobNotice::OFFER, id);
}

void Replicator::withdraw(BlobId id, const std::vector<NodeId>& peers) {
  auto& targets = spreads_.at(id).targets;
  for (const NodeId peer : peers) {
    if (--targets.at(peer).puts > 0) continue;
    if (targets.extract(peer).mapped().offered)
      mesh_.send_later(peer, wire::BlobNotice::WITHDRAW, id);
  }
}

void Replicator::redirect(ShardId shard, const std::vector<NodeId>& peers) {
  for (auto& [id, spread] : spreads_) {
    for (auto& [number, put] : spread.puts) {
      if (put.shard != shard) continue;
      send({{id}}, peers);
      withdraw(id, std::exchange(put.peers, peers));
      changed_.push_back(id);
    }
  }
  wake_();
}

void Replicator::release(BlobId id, std::uint64_t number) {
  Spread& spread = spreads_.at(id);
  // Destroyed last, since its callback may own other Holds.
  const Put put = std::move(spread.puts.extract(number).mapped());
  withdraw(id, put.peers);
  if (spread.puts.empty()) {
    spreads_.erase(id);
    unwritten_.erase(id);
  }
  blob_store_.release(id);
}

void Replicator::abandon(ShardId shard) {
  std::vector<Task> dropped;
  for (auto& [id, spread] : spreads_) {
    for (auto& [number, put] : spread.puts) {
      if (put.shard != shard) continue;
      dropped.push_back(std::exchange(put.done, nullptr));
      put.bytes.reset();
    }
  }
}

void Replicator::on_stored_here(BlobId id) {
  unwritten_.erase(id);
  if (blob_store_.owed().all().empty()) {
    for (const Urgency urgency : {Urgency::background, Urgency::bulk})
      laggards_.erase({self_, urgency});
  }
  const auto spread = spreads_.find(id);
  if (spread == spreads_.end()) return;
  spread->second.stored_here_at = now_;
  for (const auto& [number, put] : spread->second.puts) {
    if (put.done) laggards_.erase({self_, put.urgency});
  }
  changed_.push_back(id);
}

void Replicator::on_missing_here(BlobId id) {
  if (spreads_.contains(id)) unwritten_.insert(id);
}

void Replicator::on_stored_there(NodeId peer, BlobId id) {
  const auto spread = spreads_.find(id);
  if (spread == spreads_.end() || !spread->second.targets.contains(peer)) return;
  Target& target = spread->second.targets.at(peer);
  if (!std::exchange(target.stored, true)) target.stored_at = now_;
  if (spread->second.is_held_long) offer(id, peer, target);
  for (const auto& [number, put] : spread->second.puts) {
    if (put.done) laggards_.erase({peer, put.urgency});
  }
  changed_.push_back(id);
}

void Replicator::on_push_stored(NodeId peer, BlobId id) {
  for (const Urgency urgency : {Urgency::background, Urgency::bulk}) {
    if (pusher_.is_idle(peer, urgency)) laggards_.erase({peer, urgency});
  }
  on_stored_there(peer, id);
}

void Replicator::on_unbuilt(NodeId peer, BlobId id) {
  const auto spread = spreads_.find(id);
  if (spread == spreads_.end() || !spread->second.targets.contains(peer)) return;
  const Put& put = spread->second.puts.begin()->second;
  if (put.bytes && pusher_.push(peer, {{id, put.bytes}, put.urgency})) return;
  offer(id, peer, spread->second.targets.at(peer));
  wake_();
}

void Replicator::on_push_refused(NodeId peer) {
  for (auto& [id, spread] : spreads_) {
    if (spread.targets.contains(peer)) offer(id, peer, spread.targets.at(peer));
  }
  wake_();
}

void Replicator::on_session(NodeId peer) {
  for (auto& [id, spread] : spreads_) {
    if (!spread.targets.contains(peer)) continue;
    Target& target = spread.targets.at(peer);
    target = {.puts = target.puts};
    offer(id, peer, target);
  }
}

std::vector<NodeId> Replicator::replicas_of(const Put& put) const {
  std::vector<NodeId> nodes = put.peers;
  nodes.push_back(self_);
  return nodes;
}

std::vector<NodeId> Replicator::replicas_lacking(BlobId id, const Put& put) const {
  std::vector<NodeId> nodes = replicas_of(put);
  std::erase_if(nodes, [&](NodeId node) {
    return node == self_ ? blob_store_.has(id) : spreads_.at(id).targets.at(node).stored;
  });
  return nodes;
}

bool Replicator::is_in_touch(NodeId node) const { return node == self_ || mesh_.connected(node); }

bool Replicator::has_quorum(const Put& put, std::span<const NodeId> lacking) const {
  std::vector<NodeId> nodes = replicas_of(put);
  std::erase_if(nodes, [&](NodeId node) { return std::ranges::count(lacking, node) > 0; });
  return logs_.is_quorum(put.shard, nodes);
}

// It has not been left to the peers, so it cannot do without this disk. Most of what other nodes
// push here can.
void Replicator::hurry_if_overdue(BlobId id) {
  for (const auto& [number, put] : spreads_.at(id).puts) {
    if (put.urgency != Urgency::background || !put.due || put.peers.empty() || !put.done) continue;
    std::vector<NodeId> lacking = replicas_lacking(id, put);
    std::erase(lacking, self_);
    if (loop_.now() > *put.due + overdue_after && has_quorum(put, lacking)) blob_store_.hurry(id);
  }
}

// If two replicas each lacked a different blob, the log would have no quorum until one had caught
// up.
bool Replicator::may_leave_behind(const Put& put, std::span<const NodeId> awaited) const {
  const auto is_another_behind = [&](NodeId node) { return node != awaited[0] && is_behind(node); };
  return awaited.size() == 1 && std::ranges::none_of(replicas_of(put), is_another_behind);
}

bool Replicator::is_behind(NodeId peer) const {
  const auto left = left_at_.find(peer);
  return left != left_at_.end() && now_ - left->second < behind_ticks;
}

// A replica's log may be stuck at an earlier blob, so that its having this one helps no commit.
std::vector<NodeId> Replicator::stand_ins(const Put& put, std::span<const NodeId> lacking) const {
  const Position furthest = furthest_of(put, lacking);
  std::vector<NodeId> nodes = replicas_of(put);
  std::erase_if(nodes, [&](NodeId node) {
    return std::ranges::count(lacking, node) > 0 || !is_in_touch(node) ||
           logs_.progress_of(put.shard, node) < furthest;
  });
  return nodes;
}

bool Replicator::would_stall_log(const Put& put, std::span<const NodeId> lacking) const {
  return !logs_.is_quorum(put.shard, stand_ins(put, lacking));
}

void Replicator::review_at(Ticks deadline, BlobId id, Put& put) {
  if (std::exchange(put.deadline, deadline) != deadline) deadlines_.emplace(deadline, id);
}

bool Replicator::is_due(BlobId id, Put& put) {
  std::vector<NodeId> lacking = replicas_lacking(id, put);
  if (!has_quorum(put, lacking)) return false;
  std::erase_if(lacking, [&](NodeId node) { return !is_in_touch(node); });
  const bool is_owed = !blob_store_.has(id);
  if ((is_owed && !blob_store_.may_owe({id, put.bytes})) ||
      (!lacking.empty() && would_stall_log(put, lacking))) {
    review_at(now_ + heartbeat_ticks, id, put);
    return false;
  }
  std::vector<NodeId> awaited = lacking;
  std::erase_if(awaited, [&](NodeId peer) { return laggards_.contains({peer, put.urgency}); });
  if (!awaited.empty()) {
    const Ticks since = put.quorum_at.emplace(put.quorum_at.value_or(now_));
    Ticks deadline = since + grace_ticks(put.urgency);
    if (put.due && may_leave_behind(put, awaited)) {
      const Duration slack = is_behind(awaited[0]) ? Duration{} : *put.due - loop_.now();
      const Ticks due = now_ + ticks(std::max(slack, Duration{}));
      deadline = std::min(deadline, std::max(due, since + due_grace_ticks));
    }
    if (now_ < deadline) {
      review_at(deadline, id, put);
      return false;
    }
    for (const NodeId peer : awaited) laggards_.emplace(peer, put.urgency);
  }
  if (put.urgency == Urgency::urgent) return true;
  for (const NodeId peer : lacking) left_at_[peer] = now_;
  return true;
}

Task Replicator::take_due_callback(BlobId id) {
  const auto found = spreads_.find(id);
  if (found == spreads_.end()) return nullptr;
  if (!blob_store_.has(id)) unwritten_.insert(id);
  for (auto& [number, put] : found->second.puts) {
    if (!put.done || !is_due(id, put)) continue;
    tell_if_slow(id, put);
    if (!blob_store_.has(id)) blob_store_.owe({id, put.bytes});
    put.bytes.reset();
    return std::exchange(put.done, nullptr);
  }
  return nullptr;
}

void Replicator::step() {
  for (const BlobId id : std::exchange(changed_, {})) {
    while (Task done = take_due_callback(id)) done();
  }
}

void Replicator::offer_old_pushes() {
  for (; !pushed_.empty() && now_ - pushed_.front().first >= offer_after_ticks;
       pushed_.pop_front()) {
    const auto spread = spreads_.find(pushed_.front().second);
    if (spread == spreads_.end()) continue;
    spread->second.is_held_long = true;
    for (auto& [peer, target] : spread->second.targets) {
      if (target.stored) offer(spread->first, peer, target);
    }
    overdue_.push_back(pushed_.front());
    wake_();
  }
  for (; !overdue_.empty() && now_ - overdue_.front().first >= push_lost_ticks;
       overdue_.pop_front()) {
    const auto spread = spreads_.find(overdue_.front().second);
    if (spread == spreads_.end()) continue;
    bool is_under_way = false;
    for (auto& [peer, target] : spread->second.targets) {
      if (!target.offered && pusher_.is_under_way(peer, spread->first)) {
        is_under_way = true;
      } else {
        offer(spread->first, peer, target);
      }
    }
    if (is_under_way) overdue_.emplace_back(now_, spread->first);
    wake_();
  }
}

void Replicator::tick() {
  ++now_;
  while (!deadlines_.empty() && deadlines_.begin()->first <= now_) {
    changed_.push_back(deadlines_.extract(deadlines_.begin()).mapped());
    wake_();
  }
  offer_old_pushes();
  if (now_ % (held_up_ticks / 2) == 0) review_waits();
  if (!blob_store_.has_room(Need::urgent)) return;
  for (const BlobId id : unwritten_) {
    if (blob_store_.is_writing(id)) hurry_if_overdue(id);
    for (const auto& [number, put] : spreads_.at(id).puts) {
      if (put.bytes) blob_store_.store({id, put.bytes}, Need::urgent);
    }
  }
}

}  // namespace perdure::store
