#include "process/calls/timeouts.h"

#include <algorithm>

#include "base/back_off.h"
#include "calls/channel.h"

namespace perdure::process {
namespace {

/// A timer this late shows that the node stood still, and that answers may be lying unread.
constexpr Duration stall = 100ms;
/// A server that no names replica answers tells the nodes so within this long of its launch.
constexpr Duration news_wait_max = 4s;
constexpr Duration news_check_every = 50ms;
/// How much longer a call waits for a replicated server that may be only slow. A short allowance is
/// a poll, whose program has other things to do.
constexpr int slow_server_allowances = 15;
constexpr Duration slow_server_wait_max = 30s;

}  // namespace

void Timeouts::start(Call& call, Mark causes) {
  const Instant now = loop_.now();
  call.count = {now, now, causes, stalls_.total()};
  timer_.set_by(now + call.allowance);
  stalls_.watch_until(now + call.allowance);
}

void Timeouts::check() {
  Survey survey{.now = loop_.now()};
  if (survey.now - timer_.due() > stall) return timer_.set(survey.now + stall);

  Instant next = Instant::max();
  for (Call& call : table_.unanswered()) {
    if (!call.count || call.stage == Call::Stage::answered) continue;
    if (const std::optional<Instant> again = review(call, survey)) {
      next = std::min(next, *again);
      stalls_.watch_until(*again);
    } else {
      call.count.reset();
      on_timeout_(call.id);
    }
  }
  // An allowance may be far shorter than the delay that it is waiting out.
  if (next != Instant::max()) timer_.set(std::max(next, survey.now + 1ms));
}

std::optional<Instant> Timeouts::review(Call& call, Survey& survey) const {
  auto& [started, since, causes, stalled] = *call.count;
  const Instant now = survey.now;
  const bool is_on_server = call.target == SavedCall::SERVER;
  const bool is_uncommitted = causes > gate_.committed();
  const bool may_be_delayed = is_uncommitted || (is_on_server && since + call.allowance <= now);
  if (may_be_delayed) {
    Instant delayed = is_uncommitted ? now : last_delayed(call, survey);
    if (is_on_server && state_of(call, survey).is_down) {
      delayed = std::min(delayed, state_of(call, survey).down_since);
    }
    since = std::max(since, delayed);
  }
  const Duration new_stalls = stalls_.total() - stalled;
  stalled += new_stalls;
  started += new_stalls;
  since = std::min(now, since + new_stalls);
  const Instant due = since + call.allowance;
  if (due > now) return due;
  if (is_on_server && call.route != nullptr && call.route->channel.suspects_failover(due)) {
    return now + back_off(now - due, 1ms, news_check_every);
  }
  if (is_on_server && call.route != nullptr && !call.cancelled &&
      now - due < slow_server_wait_max && (now - due) / slow_server_allowances < call.allowance &&
      call.route->channel.may_be_only_slow() && is_queueing(call, survey)) {
    return now + back_off(now - due, 1ms, news_check_every);
  }
  const bool awaits_news = is_on_server && now - started - news_wait_max < call.allowance &&
                           state_of(call, survey).may_have_restarted;
  return awaits_news ? std::optional(now + news_check_every) : std::nullopt;
}

const Timeouts::ServerState& Timeouts::state_of(const Call& call, Survey& survey) const {
  const auto [state, is_new] = survey.servers.try_emplace(call.server);
  if (is_new) state->second = client_.state_of(call.server->name);
  return state->second;
}

Timeouts::Lanes Timeouts::lanes() const {
  Lanes lanes;
  for (const Call& call : table_.unanswered()) {
    if (!call.is_in_outbox()) continue;
    Lane& lane = lanes[call.handle];
    lane.last_sent = call.released_at;
    if (call.may_wait()) lane.waiter = call.id;
  }
  return lanes;
}

const Timeouts::Lane* Timeouts::lane_of(const Call& call, Survey& survey) const {
  if (!survey.lanes) survey.lanes = lanes();
  auto found = survey.lanes->find(call.handle);
  if (const calls::Rpc* bar = gate_.bar_at_server(call.route);
      bar && found == survey.lanes->end()) {
    found = survey.lanes->find(bar->handle);
  }
  return found == survey.lanes->end() ? nullptr : &found->second;
}

bool Timeouts::is_queueing(const Call& call, Survey& survey) const {
  const Lane* lane = lane_of(call, survey);
  const ServerState& server = state_of(call, survey);
  return lane != nullptr && server.refused_at <= lane->sent_at(call) &&
         !(lane->waiter && *lane->waiter <= call.id) &&
         (call.volume().empty() || call.volume() == server.volume);
}

Instant Timeouts::last_delayed(const Call& call, Survey& survey) const {
  const Lane* lane = lane_of(call, survey);
  // With nothing out on its handle, the gate can only be waiting for a commit.
  if (lane == nullptr) return survey.now;
  const ServerState& server = state_of(call, survey);
  const Instant sent_at = lane->sent_at(call);
  if (server.refused_at > sent_at) return sent_at;
  const Instant since = std::max(sent_at, server.rebuilt_at);
  return is_queueing(call, survey) ? std::max(since, server.served_at) : since;
}

}  // namespace perdure::process
