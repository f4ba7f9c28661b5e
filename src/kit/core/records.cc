#include "kit/core/records.h"

#include <algorithm>
#include <utility>

#include "base/hash.h"

namespace perdure::kit {
namespace {

/// Stored in completion records, so changing it is a change of format.
std::uint64_t fingerprint_of(const Call& call) {
  const calls::Operation& operation = call.operation;
  std::uint64_t hash = hash64(operation.code(), call.object.id);
  hash = hash64(operation.lease_token(), hash64(operation.tag(), hash));
  hash = hash64(operation.numbers_size(), hash);
  for (const std::int64_t number : operation.numbers()) hash = hash64(number, hash);
  for (const std::string& text : operation.strings())
    hash = hash64(text, hash64(text.size(), hash));
  return hash;
}

}  // namespace

bool Records::is_at_fence(const Arrival::Header& speaker) const {
  const auto found = fences_.find(speaker.shard);
  return speaker.shard == calls::no_shard ||
         (found != fences_.end() &&
          found->second == Fence{speaker.ballot, speaker.connection_number});
}

bool Records::may_run(const Renewal& renewal) {
  if (renewal.shard != calls::no_shard) {
    const auto found = fences_.find(renewal.shard);
    const Fence fence = found != fences_.end() ? found->second : backend_.fence(renewal.shard);
    if (renewal.ballot < fence.ballot) return false;
  }
  return renewal.token == 0 || backend_.mark(renewal.holder).sequence < renewal.sequence;
}

bool Records::pass_fence(const Arrival::Header& origin) {
  const ShardId shard = origin.shard;
  if (shard == calls::no_shard) return true;
  auto found = fences_.find(shard);
  if (found == fences_.end()) {
    const Fence saved = backend_.fence(shard);
    if (!backend_.status()) return false;
    found = fences_.emplace(shard, saved).first;
  }
  const Fence speaker{origin.ballot, origin.connection_number};
  if (speaker > found->second) {
    found->second = speaker;
    unsaved_fences_.insert(shard);
  }
  return speaker == found->second;
}

Records::Verdict Records::judge(const Call& call) {
  const Mark mark = backend_.mark(call.holder);
  const bool is_read = calls::is_read(call.operation);
  const std::uint64_t turn = is_read ? mark.sequence : mark.sequence + 1;
  if (call.sequence == turn) return Run{mark.closed};
  if (call.sequence > turn) return Gap{mark.sequence};
  // A later write left only after this read's result was committed, so nobody should ask again.
  if (is_read) return Mismatch{};
  auto completion = backend_.completion(call.holder, call.sequence);
  if (!completion || completion->fingerprint != fingerprint_of(call)) return Mismatch{};
  return Repeat{std::move(completion->outcome)};
}

void Records::complete(const Call& call, Run run, std::string_view outcome) {
  const bool closed = run.handle_closed || call.operation.code() == PERDURE_OP_CLOSE;
  backend_.complete(call.holder, {call.sequence, closed}, fingerprint_of(call), outcome);
}

void Records::settle(const Arrival::Header& settle) {
  if (!settle.names_process) return;
  // What is committed stays committed, so even a fenced node's word for it is good.
  pass_fence(settle);
  const Holder& holder = settle.holder;
  if (!settle.is_ending) {
    unsaved_settles_.emplace_back(holder, settle.sequence);
  } else if (holder.handle == HandleId{}) {
    backend_.free_process(holder.process);
  } else {
    backend_.free_handle(holder);
  }
}

void Records::save_deferred() {
  // If the commit fails, so does the call that wanted it, and reads must go on without.
  is_fence_due_ = false;
  for (const ShardId shard : unsaved_fences_) backend_.save(shard, fences_.at(shard));
  for (const auto& [holder, up_to] : unsaved_settles_) backend_.free_completions(holder, up_to);
}

void Records::on_saved() {
  unsaved_fences_.clear();
  unsaved_settles_.clear();
}

}  // namespace perdure::kit
