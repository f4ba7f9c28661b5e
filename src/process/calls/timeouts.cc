#include "process/calls/timeouts.h"

#include <algorithm>
#include <utility>

#include "calls/channel.h"

namespace perdure::process {
namespace {

/// A timer this late shows that the node stood still, and that answers may be lying unread.
constexpr Duration stall = 100ms;
/// How often an account is brought up to date, so that it misses no long spell.
constexpr Duration charge_every = 1s;
/// The longest that news which ends a grace may go unnoticed.
constexpr Duration news_delay_max = 500ms;
/// A survey takes in every call. So while any is overdue, the next waits this long for each, which
/// keeps a slow node from making itself slower.
constexpr Duration rest_for_each_call = 100us;
/// A server may be this long between two signs of life.
constexpr Duration sign_gap_max = 2s;
/// A server that no names replica answers tells the nodes so within this long of its launch.
constexpr Duration news_wait_max = 4s;
/// How long a timeout is put off with no sign of life, or that of a take at all.
constexpr Duration grace = 30s;
/// A call whose server has stayed away for this long beyond its allowance is owed its timeout.
constexpr Duration lateness_max = 5s;

/// A take or dequeue can be given up with no loss, and its program has been promised an end.
bool seeks_message(const Call& call) {
  return call.is_take() || call.is_dequeue() ||
         (call.code | PERDURE_OP_WAIT_BIT) == PERDURE_OP_AWAIT_MESSAGE;
}

/// A replicated server that does not answer is usually failing over.
bool is_away(const Call& call, const calls::Client::ServerState& server) {
  return call.route->channel.entry().is_replicated() ? server.is_said_down : server.is_down;
}

/// A pinned server gets no grace for its silence, so its signs of life are sought from the start.
void probe_for(const Call& call, Instant next_review) {
  if (!call.is_to_server() || call.route == nullptr) return;
  calls::Channel& channel = call.route->channel;
  if (!channel.entry().is_replicated()) channel.probe_until(next_review + charge_every);
}

}  // namespace

void Timeouts::start(Call& call, Mark causes) {
  const Instant now = loop_.now();
  call.count = {.started = now, .since = now, .causes = causes, .stalled = clock_.stalled()};
  call.timed_at = now;
  timer_.set_by(now + std::min(call.allowance, charge_every));
  clock_.watch_for(call.allowance);
  probe_for(call, now + charge_every);
}

bool Timeouts::confirm(Call& call) {
  // Otherwise it has been answered meanwhile, or its timeout has been set afresh.
  if (!call.count || !call.count->over_at || call.stage == Call::Stage::answered) return false;
  const Call::Count count = *std::exchange(call.count, std::nullopt);
  // The timeout of a wait says only that nothing came in time, which stays true.
  call.found_away_at = count.was_away && !call.may_wait() ? count.over_at : std::nullopt;
  if (!call.found_away_at || client_.state_of(call.server->name).rebuilt_at <= *count.over_at) {
    return true;
  }
  start(call, count.causes);
  return false;
}

bool Timeouts::is_outdated(const Call& call) const {
  if (!call.found_away_at) return false;
  const Instant restarted_at = call.route->channel.restarted_at();
  const Instant back_by = restarted_at > *call.found_away_at ? restarted_at : loop_.now();
  if (back_by - call.timed_at > call.allowance + lateness_max) return false;
  if (call.stage == Call::Stage::answered) return true;
  const ServerState server = client_.state_of(call.server->name);
  return server.rebuilt_at > *call.found_away_at && !is_away(call, server);
}

void Timeouts::check() {
  Survey survey{.now = loop_.now()};
  if (survey.now - timer_.due() > stall) return timer_.set(survey.now + stall);

  Instant next = Instant::max();
  Duration rest{};
  for (Call& call : table_.unanswered()) {
    rest += rest_for_each_call;
    if (!call.count || call.count->over_at || call.stage == Call::Stage::answered) continue;
    if (const std::optional<Instant> again = review(call, survey)) {
      next = std::min(next, *again);
      clock_.watch_for(*again - survey.now);
      probe_for(call, *again);
    } else {
      call.count->over_at = survey.now;
      call.count->was_away =
          call.is_to_server() && call.route != nullptr && is_away(call, state_of(call, survey));
      on_timeout_(call.id);
    }
  }
  // An allowance may be far shorter than the delay that it is waiting out.
  const Duration pause = std::max<Duration>(1ms, survey.has_put_off ? rest : Duration{});
  if (next != Instant::max()) timer_.set(std::max(next, survey.now + pause));
}

std::optional<Instant> Timeouts::review(Call& call, Survey& survey) const {
  const Instant now = survey.now;
  const Instant due = charge(call, survey);
  const bool has_server = call.is_to_server() && call.route != nullptr;
  if (due > now) {
    const bool is_due_fixed = !has_server || (call.may_wait() && call.is_in_outbox());
    return is_due_fixed ? due : std::min(due, now + charge_every);
  }
  if (!has_server) return std::nullopt;
  const Instant until = put_off_until(call, due, survey);
  if (until <= now) return std::nullopt;
  survey.has_put_off = true;
  // A call that waits by its nature is usually put off only for the answer to one ping.
  const bool is_routine = call.may_wait() || seeks_message(call);
  const Duration pause = std::max((now - due) / 4, is_routine ? Duration{} : call.allowance / 16);
  return std::min(until, now + std::min(pause, news_delay_max));
}

Instant Timeouts::charge(Call& call, Survey& survey) const {
  auto& [started, since, charged_until, spent, causes, stalled, over_at, was_away] = *call.count;
  const Instant now = survey.now;
  const bool is_uncommitted = causes > gate_.committed();
  Instant delayed = is_uncommitted ? now : since;
  bool is_charged = false;
  if (call.is_to_server() && call.route != nullptr) {
    const ServerState& server = state_of(call, survey);
    const bool waits = waiter_for(call, survey) != nullptr ||
                       (seeks_message(call) && lane_of(call, survey) != nullptr);
    if (!is_uncommitted) {
      delayed = waits ? lane_of(call, survey)->sent_at(call) : last_delayed(call, survey);
    }
    if (is_away(call, server) && server.is_down) delayed = std::min(delayed, server.down_since);
    is_charged = waits || is_away(call, server);
  }
  if (delayed > since) {
    spent += std::clamp(charged_until, since, delayed) - since;
    since = delayed;
  }
  const Duration new_stalls = clock_.stalled() - stalled;
  stalled += new_stalls;
  started += new_stalls;
  since = std::min(now, since + new_stalls);
  if (is_charged) charged_until = now;
  return since + call.allowance - spent;
}

Instant Timeouts::put_off_until(const Call& call, Instant due, Survey& survey) const {
  const Instant now = survey.now;
  const ServerState& server = state_of(call, survey);
  calls::Channel& channel = call.route->channel;
  const bool is_replicated = channel.entry().is_replicated();

  // A take is followed by its cancel, and a dequeue is several calls. They share their graces.
  Instant first_due = due;
  Instant latest = Instant::max();
  if (seeks_message(call)) {
    first_due = std::min(due, channel.overdue_since_served());
    // A server that has just returned is owed time to reach each call, but a cancel is owed an end.
    if (!call.cancelled) first_due = std::clamp(channel.restarted_at(), first_due, due);
    latest = first_due + grace;
    if (now >= latest) return now;
  }

  const Lane* lane = lane_of(call, survey);
  const Instant sent_at = lane == nullptr ? Instant::max() : lane->sent_at(call);
  const Call* waiter = waiter_for(call, survey);
  const bool has_nothing = waiter != nullptr && !waiter->cancelled && channel.is_parked(*waiter) &&
                           server.rebuilt_at < now;
  const bool has_no_room = server.refused_at > sent_at;
  if (has_nothing || has_no_room) {
    // Another may have taken its place since it said so.
    if (!is_replicated || channel.has_answered_since(due)) return now;
  } else if (!server.is_down) {
    const Instant sign_of_life =
        std::max(server.rebuilt_at, is_queueing(call, survey) ? server.served_at : Instant{});
    const Instant next_sign = sign_of_life + std::min(call.allowance, sign_gap_max);
    if (now < next_sign) return std::min(latest, next_sign);
  }

  if (server.is_said_down) return now;
  const Instant news_due = std::min(first_due, call.count->started + call.allowance);
  if (server.may_have_restarted && now < news_due + news_wait_max) {
    return std::min(latest, news_due + news_wait_max);
  }
  const bool has_spoken = channel.spoke_at() > std::max(sent_at, call.count->started);
  if (!is_replicated) {
    // Silence shows nothing until the server has been asked, and has had time to answer.
    const bool is_patient = !seeks_message(call) && !call.may_wait();
    Instant sure_at = now;
    if (!channel.is_in_touch()) {
      if (is_patient) sure_at = channel.alive_at() + call.allowance;
    } else if (!has_spoken && lane != nullptr) {
      sure_at = channel.answer_due(is_patient);
    }
    if (now < sure_at) return std::min(latest, sure_at);
  }
  // A server takes a long read in slices, and counts it as worked through from the first.
  const bool is_being_read = call.is_read() && !call.may_wait() && channel.is_in_touch() &&
                             call.stage == Call::Stage::sent;
  const bool is_only_slow = (channel.is_behind() || is_being_read) && (is_replicated || has_spoken);
  const bool may_fail_over =
      is_replicated && !(channel.has_answered_since(due) && channel.is_in_touch());
  if (!is_only_slow && !may_fail_over) return now;
  const Instant last_sign = std::max(server.rebuilt_at, server.served_at);
  return std::min(latest, channel.overdue_since_sign(last_sign) + grace);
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
    if (call.may_wait()) lane.waiter = &call;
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

const Call* Timeouts::waiter_for(const Call& call, Survey& survey) const {
  const Lane* lane = lane_of(call, survey);
  return lane != nullptr && lane->waiter != nullptr && lane->waiter->id <= call.id ? lane->waiter
                                                                                   : nullptr;
}

bool Timeouts::is_queueing(const Call& call, Survey& survey) const {
  const Lane* lane = lane_of(call, survey);
  const ServerState& server = state_of(call, survey);
  return lane != nullptr && server.refused_at <= lane->sent_at(call) &&
         waiter_for(call, survey) == nullptr &&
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
