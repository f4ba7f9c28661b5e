#include "kit/core/testament.h"

#include <algorithm>

#include "kit/kit.pb.h"
#include "names/protocol.h"

namespace perdure::kit {
namespace {

/// Most commits are far quicker, even on a busy site.
constexpr Duration stall_min = 1s;
/// A node repeats the notice of a waiting renewal well within this.
constexpr Duration notice_life = 2s;
/// With more than so many it leaves no testament, since one that lacked some would end their
/// leases.
constexpr std::size_t renewals_max = 4096;

}  // namespace

std::optional<Testament> Testament::of(const names::Testament& left) {
  AwaitedRenewals awaited;
  if (!awaited.ParseFromString(left.renewals())) return std::nullopt;
  Testament testament{.running = Duration(left.running_ns())};
  for (const AwaitedRenewals::One& one : awaited.renewals()) {
    const auto process = ProcessId::parse(one.process());
    if (!process) return std::nullopt;
    testament.renewals.push_back({{.shard = ShardId{one.shard()},
                                   .ballot = Ballot{one.ballot()},
                                   .holder = {*process, HandleId{one.handle()}},
                                   .sequence = one.sequence(),
                                   .token = one.token()},
                                  Duration(one.made_ns()),
                                  Duration(one.heard_ns())});
  }
  std::ranges::stable_sort(testament.renewals, {}, &Awaited::made);
  return testament;
}

void Testator::on_notice(const Renewal& renewal) {
  if (renewal.token == 0) return;
  Renewal& known = noticed_.try_emplace({renewal.holder, renewal.sequence, renewal.ballot}, renewal)
                       .first->second;
  known.made_at = std::min(known.made_at, renewal.made_at);
  known.heard_at = renewal.heard_at;
}

void Testator::on_batch(const std::optional<Reading>& reading, std::uint64_t record) {
  latest_ = reading;
  if (!reading) {
    pending_.reset();
    std::erase_if(noticed_, [&](const auto& one) {
      return one.second.heard_at + notice_life < loop_.turn_time();
    });
    return;
  }
  follow_commits();
  if (!pending_) pending_ = {*reading, record};
  if (!look_.is_set()) look_.set_after(stall_min);
}

void Testator::follow_commits() {
  if (!pending_ || pending_->record > events_.committed()) return;
  durable_ = std::exchange(pending_, {})->reading.saved;
}

void Testator::look() {
  if (!latest_) return;
  follow_commits();
  const Instant durable_at = latest_->at - (latest_->running - durable_);
  std::erase_if(noticed_,
                [&](const auto& one) { return one.second.heard_at + notice_life < durable_at; });
  const Instant now = loop_.now();
  if (now < durable_at + stall_min) return look_.set(durable_at + stall_min);
  // At the instants of the reports of progress, whose packets it then shares.
  look_.set(now - now.time_since_epoch() % names::progress_period + names::progress_period);
  // The loop's next turn reads the notices that have come by now.
  looked_at_ = now;
  leave_.set_after({});
}

void Testator::leave() {
  if (!latest_ || noticed_.size() > renewals_max) return;
  const Duration frozen = events_.time_frozen() - latest_->frozen;
  const Duration running = latest_->running + (looked_at_ - latest_->at) - frozen;
  if (running < durable_ + stall_min) return;

  AwaitedRenewals awaited;
  for (const auto& [id, renewal] : noticed_) {
    AwaitedRenewals::One& one = *awaited.add_renewals();
    one.set_shard(renewal.shard.value());
    one.set_ballot(renewal.ballot.value());
    one.set_process(renewal.holder.process.bytes());
    one.set_handle(renewal.holder.handle.value());
    one.set_sequence(renewal.sequence);
    one.set_token(renewal.token);
    // A freeze may have come before or after either, so each is placed in the holder's favour.
    one.set_made_ns((running - (looked_at_ - renewal.made_at)).count());
    one.set_heard_ns(std::min(running, running + frozen - (looked_at_ - renewal.heard_at)).count());
  }
  names::Testament testament;
  testament.set_running_ns(running.count());
  testament.set_renewals(awaited.SerializeAsString());
  events_.leave(std::move(testament));
}

}  // namespace perdure::kit
