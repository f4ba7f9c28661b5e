#include "store/replica_table.h"

#include "base/invariant.h"

namespace perdure::store {

Replica& ReplicaTable::add(SavedLog saved) {
  std::unique_ptr<Slot>& slot = slots_[ShardId{saved.config.shard()}];
  INVARIANT(slot == nullptr);
  slot = std::make_unique<Slot>(context_, std::move(saved));
  stir(*slot, Due::step);
  wal_.add(slot->replica.log());
  return slot->replica;
}

ReplicaTable::Slot* ReplicaTable::slot_of(ShardId shard) const {
  const auto found = slots_.find(shard);
  return found == slots_.end() ? nullptr : found->second.get();
}

Replica* ReplicaTable::find(ShardId shard) const {
  Slot* slot = slot_of(shard);
  return slot == nullptr ? nullptr : &slot->replica;
}

Replica* ReplicaTable::stir(ShardId shard, Due due) {
  Slot* slot = slot_of(shard);
  if (slot == nullptr) return nullptr;
  stir(*slot, due);
  wake_.schedule();
  return &slot->replica;
}

void ReplicaTable::stir(Slot& slot, Due due) {
  if (slot.due == Due::nothing) stirred_.push_back(&slot);
  slot.due = std::max(slot.due, due);
  if (due == Due::flow) return;
  keep_awake(slot);
  wake_.schedule();
}

void ReplicaTable::keep_awake(Slot& slot) {
  if (!std::exchange(slot.is_awake, true)) awake_.push_back(&slot);
}

void ReplicaTable::stir_all() {
  for (auto& [shard, slot] : slots_) stir(*slot, Due::step);
}

void ReplicaTable::on_blob_stored() {
  for (Slot* slot : awake_) {
    if (slot->replica.waits_for_blobs()) stir(*slot, Due::step);
  }
}

LogIndex ReplicaTable::append(ShardId shard, std::string_view payload,
                              std::span<const BlobId> blobs) {
  Slot* slot = slot_of(shard);
  INVARIANT(slot != nullptr);
  const LogIndex index = slot->replica.tenure().append(payload, blobs);
  wal_.note(slot->replica.log());
  if (!std::exchange(slot->is_unlaunched, true)) unlaunched_.push_back(slot);
  return index;
}

void ReplicaTable::launch() {
  for (Slot* slot : unlaunched_) {
    slot->is_unlaunched = false;
    slot->replica.launch();
    stir(*slot, Due::flow);
  }
  unlaunched_.clear();
}

void ReplicaTable::turn() {
  if (deadline_ <= context_.now) {
    for (Slot* slot : committing_) {
      if (slot->deadline <= context_.now) stir(*slot, Due::flow);
    }
  }
  if (context_.is_beat) {
    for (Slot* slot : for_beat_) {
      slot->is_for_beat = false;
      stir(*slot, Due::flow);
    }
    for_beat_.clear();
  }
  // What a step stirs is for the next turn.
  std::swap(stirred_, advancing_);
  for (Slot* slot : advancing_) advance(*slot);
  advancing_.clear();
  find_deadline();
}

void ReplicaTable::advance(Slot& slot) {
  Replica& replica = slot.replica;
  if (std::exchange(slot.due, Due::nothing) == Due::step || !replica.flow()) {
    replica.step();
    keep_awake(slot);
  }
  replica.tell_follower();
  replica.tell_heir();
  wal_.note(replica.log());
  slot.deadline = replica.deadline().value_or(Instant::max());
  if (slot.deadline != Instant::max() && !std::exchange(slot.is_committing, true)) {
    committing_.push_back(&slot);
  }
  if (!slot.is_for_beat && replica.needs_beat()) {
    slot.is_for_beat = true;
    for_beat_.push_back(&slot);
  }
}

void ReplicaTable::find_deadline() {
  deadline_ = Instant::max();
  std::erase_if(committing_, [&](Slot* slot) {
    deadline_ = std::min(deadline_, slot->deadline);
    slot->is_committing = slot->deadline != Instant::max();
    return !slot->is_committing;
  });
}

void ReplicaTable::tick() {
  const bool has_speed_news = context_.commit_time.answers.tick(context_.self);
  if (awake_.empty() && !has_speed_news) return;
  // A tick may call the Owner, who may stir others.
  for (Slot* slot : std::exchange(awake_, {})) {
    slot->is_awake = false;
    if (slot->replica.tick()) stir(*slot, Due::step);
  }
  review_peers();
}

/// Only a full step changes whom a replica deals with.
void ReplicaTable::review_peers() {
  Nodes close;
  context_.shards_shared.clear();
  for (const Replica& replica : all()) {
    replica.list_close_peers(close);
    if (replica.leading() == nullptr) continue;
    for (const NodeId node : replica.roster().voters()) ++context_.shards_shared[node];
  }
  context_.mesh.keep_close(close);
  for (Replica& replica : all()) replica.choose_partners();
}

}  // namespace perdure::store
