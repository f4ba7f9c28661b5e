// The part of Replica that gives a shard to another member, or takes one. See
// docs/design/placement.md.

#include <spdlog/spdlog.h>

#include "base/invariant.h"
#include "store/log/replica.h"

namespace perdure::store {
namespace {

constexpr Duration offer_gap = 200ms;

}  // namespace

// ---- The giver

Nodes Replica::heirs_in_turn(const ShardConfig& config) const {
  Nodes heirs;
  for (const std::uint64_t member : config.members()) heirs.emplace_back(member);
  if (!lead_ || !lead_->last_heir) return heirs;
  const auto last = std::ranges::find(heirs, *lead_->last_heir);
  if (last != heirs.end()) std::ranges::rotate(heirs, last + 1);
  return heirs;
}

bool Replica::hand_over_to_any() {
  return owned() && std::ranges::any_of(heirs_in_turn(log_.config()),
                                        [&](NodeId heir) { return hand_over(heir).has_value(); });
}

bool Replica::is_fit_heir(NodeId node) const {
  const Report* report = roster_.find(node);
  return report != nullptr && report->proven && report->fit;
}

void Replica::leave_to_one_of(const ShardConfig& members) {
  Nodes heirs = heirs_in_turn(members);
  std::ranges::stable_partition(heirs,
                                [&](NodeId node) { return !context_.drained.contains(node); });
  const auto heir = std::ranges::find_if(heirs, [&](NodeId node) { return is_fit_heir(node); });
  if (heir != heirs.end()) begin_hand_over(*heir);
}

Result<> Replica::check_heir(NodeId heir) const {
  TRY(check_is_steady_owner());
  if (heir == context_.self || !is_voter(log_.config(), heir) || context_.drained.contains(heir) ||
      !lead_->tenure.keeps_up(roster_.find(heir)) || context_.elections_held > 0 ||
      (follower() != nullptr && !follower()->may_inherit(log_.shard(), heir))) {
    return fail(EAGAIN, "node-{} cannot take over shard {} now", heir.value(),
                log_.shard().value());
  }
  return {};
}

Result<> Replica::hand_over(NodeId heir) {
  TRY(check_heir(heir));
  begin_hand_over(heir);
  return {};
}

bool Replica::offer() {
  for (const NodeId heir : heirs_in_turn(log_.config())) {
    const Report* report = roster_.find(heir);
    if (report == nullptr || report->declines_offers || report->stands_last || !check_heir(heir))
      continue;
    // Its report would not yet show that it has had enough.
    const auto [last, is_first] = context_.offered_at.try_emplace(heir, context_.now);
    if (!is_first && context_.now - last->second < offer_gap) continue;
    last->second = context_.now;
    begin_hand_over(heir, true);
    return true;
  }
  return false;
}

bool Replica::pass_on() {
  if (!std::exchange(stands_last_, true)) context_.stir(log_.shard());
  bool has_heir = false;
  for (const NodeId member : heirs_in_turn(log_.config())) {
    const Report* report = roster_.find(member);
    if (member == context_.self || (report != nullptr && report->stands_last)) continue;
    has_heir = true;
    if (hand_over(member)) break;
  }
  return has_heir;
}

void Replica::begin_hand_over(NodeId heir, bool is_offer) {
  is_steady_ = false;
  context_.stir(log_.shard());
  HandOver& hand_over = lead_->hand_over.emplace(heir, hand_over_ticks, is_offer);
  lead_->last_heir = heir;
  lead_->partners.wait_for_all();
  context_.owner.on_hand_over(log_.shard(), hand_over.lifetime.guard([this] {
    lead_->hand_over->ticks_left = 0;
    context_.stir(log_.shard());
  }));
}

bool Replica::may_keep() const {
  return is_voter(log_.config(), context_.self) && !context_.drained.contains(context_.self) &&
         !stands_last_;
}

void Replica::ask_heir(std::function<void(std::string_view)> on_answer) {
  INVARIANT(is_handing_over());
  HandOver& hand_over = *lead_->hand_over;
  hand_over.question = {hand_over.heir, ++lead_->questions, log_.head().index, hand_over.is_offer};
  hand_over.on_answer = std::move(on_answer);
  context_.stir(log_.shard());
}

void Replica::give_up_hand_over(std::string reason) {
  INVARIANT(is_handing_over());
  lead_->hand_over->refusal = std::move(reason);
  context_.stir(log_.shard());
}

void Replica::step_hand_over() {
  HandOver& hand_over = *lead_->hand_over;
  const NodeId heir = hand_over.heir;
  const bool is_drained = context_.drained.contains(heir) && is_voter(log_.config(), context_.self);
  if (!hand_over.refusal && (!is_fit_heir(heir) || is_drained) &&
      context_.owner.delays_hand_over(log_.shard())) {
    hand_over.refusal = "the heir has dropped out";
  }
  const Report* report = roster_.find(heir);
  if (!hand_over.refusal && hand_over.on_answer && report != nullptr &&
      report->promise == log_.promise() && report->answered == hand_over.question->number) {
    std::exchange(hand_over.on_answer, nullptr)(*report->answer);
  }
  if (hand_over.refusal) {
    spdlog::info("shard {}: not handed over to node-{}: {}", log_.shard().value(), heir.value(),
                 *hand_over.refusal);
    if (!hand_over.is_offer)
      lead_->refusals = {lead_->refusals.count + 1, heir, std::move(*hand_over.refusal)};
    lead_->hand_over.reset();
    context_.stir(log_.shard());
    return context_.owner.on_hand_over_given_up(log_.shard());
  }
  if (hand_over.ticks_left > 0) return;
  election_.name_heir(heir);
  resign(fmt::format("handed over to node-{}", heir.value()));
}

// ---- The heir

void Replica::follow_question() {
  const Report* owner = lead_ ? nullptr : leader();
  if (owner != nullptr && owner->question && owner->question->heir == context_.self) {
    const HeirQuestion question{owner->claim, owner->question->number,
                                LogIndex{owner->question->through}, owner->question->is_offer};
    if (!inheritance_ || inheritance_->question != question) inheritance_ = {question};
    inheritance_->is_asked = true;
    return;
  }
  if (!inheritance_) return;
  inheritance_->is_asked = false;
  if (owned()) return inheritance_.reset();
  if (owner == nullptr && !log_.removed()) return;
  inheritance_.reset();
  context_.owner.on_inheritance_off(log_.shard());
}

void Replica::tell_heir() {
  if (!inheritance_ || !inheritance_->is_asked) return;
  const HeirQuestion question = inheritance_->question;
  if (log_.head().ballot == question.ballot && !log_.is_partial())
    context_.owner.on_asked_to_inherit(log_.shard(), question);
}

void Replica::answer_owner(const HeirQuestion& question, std::string answer) {
  if (!inheritance_ || inheritance_->question != question || inheritance_->answer) return;
  inheritance_->answer = std::make_shared<const std::string>(std::move(answer));
  context_.stir(log_.shard());
}

}  // namespace perdure::store
