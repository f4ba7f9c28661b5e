#include "kit/core/outlet.h"

#include <utility>

#include "metrics/page.h"

namespace perdure::kit {
namespace {

constexpr std::size_t held_bytes_max = 16 << 20;
/// Far longer than a usual commit, and shorter than a usual timeout.
constexpr Duration look_period = 50ms;
/// A replicated server's callers ask it before they time a call out, so it need not tell them of a
/// short wait. On a crowded site that would be two more packets for most writes.
constexpr Duration quiet_time = 500ms;
constexpr int looks_before_stall = 4;
/// A shorter wait is only a slow commit or an election.
constexpr int looks_before_outage = 40;
constexpr Duration pause_max = 15s;

}  // namespace

void Outlet::add(Replies& replies) {
  if (log_ == nullptr && records_ == nullptr) return pass(replies, synced_);
  if (replies.items().empty()) return;
  const Basis basis = prepare();
  if (held_.empty() && allows(basis)) return pass(replies, synced_);
  if (held_.empty()) look_.set_after(look_period);
  held_bytes_ += replies.size_bytes();
  held_.push_back({std::exchange(replies, {}), basis, loop_.now()});
}

void Outlet::add_early(Replies& replies) {
  if (replies.items().empty()) return;
  if (records_ != nullptr && allows({.made_at = records_->log().prepare_reply(0)})) {
    release();
    if (held_before_early_ == 0) return pass(replies, records_->committed_position());
  }
  add(replies);
  held_before_early_ = held_.size();
}

Outlet::Basis Outlet::prepare() {
  if (records_ == nullptr) return {synced_, 0, log_->prepare_reply(synced_)};
  const std::uint64_t record = records_->last_sent();
  return {synced_, record, records_->log().prepare_reply(record)};
}

bool Outlet::allows(const Basis& basis) const {
  return records_ == nullptr ? log_->allows(basis.position, basis.made_at)
                             : records_->log().allows(basis.record, basis.made_at);
}

void Outlet::send(Front::Haste haste) {
  release();
  front_.send(haste);
}

void Outlet::release() {
  const std::size_t before = held_.size();
  for (; !held_.empty(); held_.pop_front()) {
    auto& [replies, basis, since] = held_.front();
    if (!allows(basis)) break;
    held_bytes_ -= replies.size_bytes();
    std::size_t answers = 0;
    for (std::size_t item = 0; item < replies.items().size(); ++item)
      answers += replies.answer_of(item).empty() ? 0 : 1;
    answers_held_ += answers;
    time_held_ += answers * std::chrono::duration<double>(loop_.now() - since);
    pass(replies, basis.position);
  }
  if (held_.size() < before) {
    held_before_early_ -= std::min(held_before_early_, before - held_.size());
    front_.end_hold();
    looks_in_vain_ = looks_at_slow_shard_ = 0;
    held_.empty() && !paused_at_ ? look_.cancel() : look_.set_after(look_period);
  }
}

void Outlet::set_paused(bool is_paused) {
  if (is_paused == paused_at_.has_value()) return;
  paused_at_ = is_paused ? std::optional(loop_.now()) : std::nullopt;
  if (!held_.empty()) return;
  is_paused ? look_.set_after(look_period) : look_at_held();
}

// A question needs a quorum, but no disk.
bool Outlet::is_shard_only_slow() {
  return records_ != nullptr && allows({.made_at = prepare().made_at});
}

void Outlet::look_at_held() {
  if (held_.empty() && (!paused_at_ || loop_.now() - *paused_at_ >= pause_max)) {
    look_.cancel();
    front_.end_hold();
    return front_.send(Front::Haste::usual);
  }
  look_.set_after(look_period);
  std::set<ConnectionId> awaiting;
  for (const Held& held : held_) {
    for (const Replies::Item& item : held.replies.items()) awaiting.insert(item.connection);
  }
  const Instant since = held_.empty() ? *paused_at_ : held_.front().since;
  const bool is_quiet = records_ != nullptr && loop_.now() - since < quiet_time;
  // A slow shard that moves must not keep a dead holder's locks alive for ever.
  if (!front_.announce_hold(trouble(), awaiting, is_quiet) || held_.empty()) return;
  const bool is_slow = is_shard_only_slow();
  looks_at_slow_shard_ = is_slow ? looks_at_slow_shard_ + 1 : 0;
  if (looks_at_slow_shard_ >= looks_before_outage) {
    slow_commit_ = {loop_.now() - looks_at_slow_shard_ * look_period, loop_.now()};
  }
  looks_in_vain_ = is_slow ? 0 : looks_in_vain_ + 1;
  if (looks_in_vain_ >= looks_before_outage) {
    const bool has_begun = looks_in_vain_ == looks_before_outage;
    time_stalled_ += (has_begun ? looks_before_outage - looks_before_stall : 1) * look_period;
  }
}

std::string Outlet::trouble() const {
  if (records_ != nullptr) return records_->log().trouble();
  return log_ != nullptr ? log_->trouble() : "";
}

void Outlet::report(metrics::Page& page) const {
  page.counter("perdure_server_held_answers_total", "Answers that waited for its volume's shard.",
               static_cast<double>(answers_held_));
  page.counter("perdure_server_held_seconds_total", "How long they waited.", time_held_.count());
}

void Outlet::move_departures_to(std::vector<Departure>& departures) {
  departures.insert(departures.end(), departures_.begin(), departures_.end());
  departures_.clear();
}

void Outlet::pass(Replies& replies, std::uint64_t position) {
  if (position > lineage_.current().commit()) {
    departures_.push_back({position, loop_.now()});
    lineage_.advance(position);
  }
  front_.gather(replies);
}

bool Outlet::is_full() const { return held_bytes_ >= held_bytes_max; }

}  // namespace perdure::kit
