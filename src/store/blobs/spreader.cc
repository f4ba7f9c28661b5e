#include "store/blobs/spreader.h"

#include <algorithm>

namespace perdure::store {

Spreader::Spreader(Mesh& mesh, Shelf& shelf, std::function<void()> wake)
    : mesh_(mesh), shelf_(shelf), wake_(std::move(wake)) {}

Hold Spreader::put(ShardId shard, std::vector<NodeId> peers, std::size_t peers_needed, BlobId id,
                   const Bytes& bytes, Task done) {
  shelf_.retain(id, {});
  shelf_.store(id, bytes);
  if (!shelf_.has(id)) unwritten_.insert(id);
  Spread& spread = spreads_[id];
  offer(id, peers);
  const std::uint64_t number = ++puts_made_;
  spread.puts[number] = {shard, std::move(peers), peers_needed, bytes, std::move(done)};
  changed_.push_back(id);
  wake_();
  return Hold(lifetime_.guard([this, id, number] { release(id, number); }));
}

void Spreader::offer(BlobId id, const std::vector<NodeId>& peers) {
  auto& offers = spreads_.at(id).offers;
  for (const NodeId peer : peers) {
    if (offers[peer].puts++ == 0) mesh_.send(peer, wire::BlobNotice::OFFER, id);
  }
}

void Spreader::withdraw(BlobId id, const std::vector<NodeId>& peers) {
  auto& offers = spreads_.at(id).offers;
  for (const NodeId peer : peers) {
    if (--offers.at(peer).puts > 0) continue;
    offers.erase(peer);
    mesh_.send(peer, wire::BlobNotice::WITHDRAW, id);
  }
}

void Spreader::redirect(ShardId shard, const std::vector<NodeId>& peers, std::size_t peers_needed) {
  for (auto& [id, spread] : spreads_) {
    for (auto& [number, put] : spread.puts) {
      if (put.shard != shard) continue;
      offer(id, peers);
      withdraw(id, std::exchange(put.peers, peers));
      put.peers_needed = peers_needed;
      changed_.push_back(id);
    }
  }
  wake_();
}

void Spreader::release(BlobId id, std::uint64_t number) {
  Spread& spread = spreads_.at(id);
  // Destroyed last, since its callback may own other Holds.
  const Put put = std::move(spread.puts.extract(number).mapped());
  withdraw(id, put.peers);
  if (spread.puts.empty()) {
    spreads_.erase(id);
    unwritten_.erase(id);
  }
  shelf_.release(id);
}

void Spreader::abandon(ShardId shard) {
  std::vector<Task> dropped;
  for (auto& [id, spread] : spreads_) {
    for (auto& [number, put] : spread.puts) {
      if (put.shard != shard) continue;
      dropped.push_back(std::exchange(put.done, nullptr));
      put.bytes.reset();
    }
  }
}

void Spreader::on_stored_here(BlobId id) {
  unwritten_.erase(id);
  if (spreads_.contains(id)) changed_.push_back(id);
}

void Spreader::on_missing_here(BlobId id) {
  if (spreads_.contains(id)) unwritten_.insert(id);
}

void Spreader::on_stored_there(NodeId peer, BlobId id) {
  const auto spread = spreads_.find(id);
  if (spread == spreads_.end() || !spread->second.offers.contains(peer)) return;
  spread->second.offers.at(peer).stored = true;
  changed_.push_back(id);
}

void Spreader::on_session(NodeId peer) {
  for (auto& [id, spread] : spreads_) {
    if (!spread.offers.contains(peer)) continue;
    spread.offers.at(peer).stored = false;
    mesh_.send(peer, wire::BlobNotice::OFFER, id);
  }
}

Task Spreader::take_due_callback(BlobId id) {
  const auto found = spreads_.find(id);
  if (found == spreads_.end()) return nullptr;
  if (!shelf_.has(id)) {
    unwritten_.insert(id);
    return nullptr;
  }
  Spread& spread = found->second;
  for (auto& [number, put] : spread.puts) {
    const std::size_t stored = std::ranges::count_if(
        put.peers, [&](NodeId peer) { return spread.offers.at(peer).stored; });
    if (!put.done || stored < put.peers_needed) continue;
    put.bytes.reset();
    return std::exchange(put.done, nullptr);
  }
  return nullptr;
}

void Spreader::step() {
  for (const BlobId id : std::exchange(changed_, {})) {
    while (Task done = take_due_callback(id)) done();
  }
}

void Spreader::tick() {
  if (!shelf_.has_room()) return;
  for (const BlobId id : unwritten_) {
    for (const auto& [number, put] : spreads_.at(id).puts) {
      if (put.bytes) shelf_.store(id, put.bytes);
    }
  }
}

}  // namespace perdure::store
