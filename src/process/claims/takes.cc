#include "process/claims/takes.h"

#include <algorithm>

#include "perdure/ops.h"

namespace perdure::process {
namespace {

void mark_acted_on(calls::Parting::Takes& takes) {
  takes.set_acted_on(takes.seen());
  takes.clear_untouched();
  for (const std::uint64_t take : takes.unread()) {
    if (take < takes.seen()) takes.add_untouched(take);
  }
}

void drop_unread(calls::Parting::Takes& takes, std::uint64_t take) {
  auto& unread = *takes.mutable_unread();
  const auto found = std::ranges::find(std::as_const(unread), take);
  if (found != unread.cend()) unread.erase(found);
}

/// The handle whose close decides what becomes of these messages.
HandleId last_handle_of(const calls::Parting::Takes& takes) {
  return HandleId{takes.kept_by() != 0 ? takes.kept_by() : takes.handle()};
}

}  // namespace

void Takes::restore(const Checkpoint& checkpoint, const Image& image, const CallTable& table) {
  const calls::Parting& saved = checkpoint.parting();
  // Release 0.1.0 did not count.
  const bool is_unknown = !checkpoint.has_messages_held() && !table.handles().empty();
  held_ = is_unknown ? uncounted : checkpoint.messages_held();
  acknowledged_ = checkpoint.messages_acknowledged();
  for (const auto& takes : saved.takes()) handles_[HandleId{takes.handle()}] = takes;
  has_fresh_ = !handles_.empty();
  latest_claim_ = CallId{saved.claims().latest()};
  claim_before_change_ = CallId{image.claim_before_change()};
  for (const std::uint64_t call : saved.claims().peeked()) peeked_.emplace(call);
  for (const std::uint64_t call : saved.claims().acted_on()) acted_on_.emplace(call);
  if (saved.manner() == calls::Parting::TRACKED) return;
  // Nobody kept track before this checkpoint, so any write may have been a take that was acted on.
  for (const auto& [id, handle] : table.handles()) {
    if (handle.is_root) continue;
    calls::Parting::Takes& takes = handles_[id];
    takes.set_handle(id.value());
    takes.set_seen(handle.sequence);
    takes.set_acted_on(handle.sequence);
  }
}

// The next taker can repeat any of these without harm.
bool Takes::changes_something(const Call& call) {
  if (call.leaves_no_trace) return false;
  if (!call.is_to_server()) return true;
  switch (call.code) {
    case PERDURE_OP_ACK:
    case PERDURE_OP_RELEASE:
    case PERDURE_OP_SET_ASIDE:
    case PERDURE_OP_UNDO_DEQUEUE:
    case PERDURE_OP_LEASE_ACQUIRE:
    case PERDURE_OP_LEASE_RENEW:
    case PERDURE_OP_LEASE_RELEASE:
    case PERDURE_OP_LOCK:
      return false;
    default:
      return true;
  }
}

void Takes::on_change() {
  has_changed_ = true;
  claim_before_change_ = latest_claim_;
  while (!peeked_.empty()) expect_work_on(*peeked_.begin());
  if (!std::exchange(has_fresh_, false)) return;
  for (auto& [id, takes] : handles_) mark_acted_on(takes);
}

void Takes::on_change_for(HandleId handle) {
  const auto found = handles_.find(handle);
  if (found != handles_.end()) mark_acted_on(found->second);
}

void Takes::on_answered(const Call& call, const calls::Outcome& outcome) {
  if (!call.is_to_server()) return;
  if (call.code == PERDURE_OP_CLOSE) {
    std::erase_if(handles_,
                  [&](const auto& one) { return last_handle_of(one.second) == call.handle; });
  }
  if (call.undoes) forget_peek(*call.undoes);
  const std::uint32_t code = call.code & ~PERDURE_OP_WAIT_BIT;
  if (outcome.error() == 0) {
    const bool lets_go =
        code == PERDURE_OP_ACK || code == PERDURE_OP_RELEASE || code == PERDURE_OP_SET_ASIDE;
    if (code == PERDURE_OP_TAKE) ++held_;
    if (code == PERDURE_OP_ACK) ++acknowledged_;
    if (lets_go && held_ > 0) --held_;
  }
  if (code != PERDURE_OP_TAKE || outcome.error() != 0 || call.forgotten) return;
  calls::Parting::Takes& takes = handles_[call.handle];
  takes.set_handle(call.handle.value());
  takes.add_unread(call.sequence);
  // A restore that knew no better has counted this one too.
  takes.set_seen(std::min(takes.seen(), call.sequence - 1));
  takes.set_acted_on(std::min(takes.acted_on(), takes.seen()));
}

void Takes::on_given(CallId id, const CallTable& table) {
  const Call& call = *table.find(id);
  if (!call.is_take() || !call.has_message() || !table.handles().contains(call.handle)) return;
  calls::Parting::Takes& takes = handles_[call.handle];
  takes.set_handle(call.handle.value());
  takes.set_seen(std::max(takes.seen(), call.sequence));
  drop_unread(takes, call.sequence);
  has_fresh_ = true;
}

void Takes::on_peeked(CallId id, const CallTable& table) {
  on_given(id, table);
  const Call& call = *table.find(id);
  if (call.is_dequeue() && call.has_message() && !is_acted_on(id)) peeked_.insert(id);
}

void Takes::expect_work_on(CallId dequeue) {
  if (peeked_.erase(dequeue) == 0) return;
  acted_on_.insert(dequeue);
  on_dequeue_acted_on_(dequeue);
}

bool Takes::was_given(const Call& take) const {
  const auto found = handles_.find(take.handle);
  return found != handles_.end() && take.sequence <= found->second.seen() &&
         std::ranges::count(found->second.unread(), take.sequence) == 0;
}

void Takes::on_undone(const Call& take) {
  const auto found = handles_.find(take.handle);
  if (found != handles_.end()) drop_unread(found->second, take.sequence);
}

std::optional<HandleId> Takes::keeper_of(HandleId handle, const CallTable& table) const {
  const auto found = handles_.find(handle);
  const HandleId keeper{found == handles_.end() ? 0 : found->second.kept_by()};
  return table.handles().contains(keeper) ? std::optional(keeper) : std::nullopt;
}

std::vector<HandleId> Takes::keepers(const CallTable& table) const {
  std::vector<HandleId> keepers;
  for (const auto& [id, takes] : handles_) {
    const HandleId keeper{takes.kept_by()};
    if (keeper != HandleId{} && table.handles().contains(keeper)) keepers.push_back(keeper);
  }
  return keepers;
}

bool Takes::is_untouched(HandleId handle) const {
  const auto found = handles_.find(handle);
  if (found == handles_.end()) return false;
  const calls::Parting::Takes& takes = found->second;
  const auto is_read = [&](std::uint64_t take) {
    return std::ranges::count(takes.unread(), take) == 0;
  };
  return takes.acted_on() < takes.seen() || std::ranges::any_of(takes.untouched(), is_read);
}

bool Takes::may_set_aside(const Call& call) const {
  return call.code == PERDURE_OP_CLOSE && std::ranges::any_of(handles_, [&](const auto& one) {
           return last_handle_of(one.second) == call.handle && one.second.acted_on() > 0;
         });
}

calls::Claims Takes::claims(const CallTable& table) const {
  calls::Claims claims;
  claims.set_latest(latest_claim_.value());
  for (const CallId call : peeked_) claims.add_peeked(call.value());
  for (const CallId call : acted_on_) claims.add_acted_on(call.value());
  if (latest_claim_ == CallId{}) return claims;
  for (const Call& call : table.calls()) {
    const bool may_have_message = !call.is_answered || call.answer.outcome.is_kept();
    const CallId dequeue = call.undoes.value_or(call.id);
    if ((call.is_dequeue() || call.undoes) && may_have_message && dequeue < latest_claim_) {
      claims.add_passed_over(dequeue.value());
    }
  }
  std::ranges::sort(*claims.mutable_passed_over());
  return claims;
}

calls::Parting Takes::parting(const CallTable& table) const {
  calls::Parting parting;
  parting.set_manner(calls::Parting::TRACKED);
  *parting.mutable_claims() = claims(table);
  for (const auto& [id, takes] : handles_) *parting.add_takes() = takes;
  return parting;
}

calls::Parting Takes::parting_with(HandleId handle, const CallTable& table) const {
  calls::Parting parting;
  parting.set_manner(calls::Parting::TRACKED);
  *parting.mutable_claims() = claims(table);
  for (const auto& [id, takes] : handles_) {
    if (id == handle || last_handle_of(takes) == handle) *parting.add_takes() = takes;
  }
  return parting;
}

}  // namespace perdure::process
