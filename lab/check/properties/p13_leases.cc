// P13. Leases. Times are the recorder's, so no server's clock is trusted, and a violation is
// reported only if it holds wherever in its bounds each effect fell.

#include <algorithm>
#include <cerrno>
#include <iterator>
#include <map>

#include "lab/check/properties/properties.h"

namespace perdure::lab::check {
namespace {

using trace::Op;

constexpr Time term_slack = 100 * millisecond;
/// A term runs on the server's running time, of which a crash may lose up to this much, if the
/// server was still committing.
constexpr Time restart_grace = 1 * second;
/// From the start of a fault until its last victim has stopped.
constexpr Time strike_time = 1 * second;
/// From the silence of a replicated server until its successor runs.
constexpr Time failover_time = 1 * second;
/// The most that restarts which no fault caused may add to one term, if there was no fault at all.
/// Otherwise they may add the run's deadline.
constexpr Time calm_restarts_max = 10 * second;

/// From just before each outage until the server was seen to serve again.
std::vector<Span> downtimes(std::span<const Faults::Outage> outages, const Volume& volume) {
  std::vector<Span> spans;
  for (const Faults::Outage& outage : outages) {
    const Time end = outage.fails_over ? outage.span.from + strike_time : outage.span.until;
    const auto back = std::ranges::lower_bound(volume.effects, end, {}, &Effect::earliest);
    spans.push_back(
        {outage.span.from - restart_grace, back == volume.effects.end() ? never : back->latest});
  }
  return spans;
}

/// Since when a write had been waiting for the incarnation that begins with the first of these. A
/// write from a machine that a fault had struck may have waited for that instead.
Time awaited_since(const History& history, std::span<const Effect> effects) {
  const Effect& first = effects.front();
  Time since = first.latest;
  for (const Effect& effect : effects) {
    if (effect.row->incarnation != first.row->incarnation) break;
    if (effect.call == nullptr) continue;
    const Call& call = *effect.call;
    const Time issued = call.not_before() - history.run.clock_error;
    if (issued >= since) continue;
    const Life& life = history.processes[call.process()].lives[call.issued_in->life];
    if (!history.faults.was_harmed(life.traced->machine, issued, first.latest)) since = issued;
  }
  return since;
}

struct Restart {
  Span span;
  /// A recorded fault struck the server, or may have taken its quorum.
  bool is_explained = true;
};

/// A replicated server also starts afresh when its shard moves, or fails over with no recorded
/// fault. Its running time stands still then. That is taken to last for as long as a write waited,
/// and for one failover before that, so the time for which the server was only idle counts.
std::vector<Restart> restarts_of(const History& history, const Volume& volume) {
  const trace::ServerId server = volume.disk->server;
  if (!history.faults.is_replicated(server)) return {};
  const auto outages = history.faults.outages(server);
  std::vector<Restart> restarts;
  for (std::size_t i = 1; i < volume.effects.size(); ++i) {
    const Effect& last = volume.effects[i - 1];
    const Effect& next = volume.effects[i];
    if (last.row->incarnation == next.row->incarnation) continue;
    Time stopped = last.earliest;
    bool is_explained = true;
    // Without a quorum, the callers may have stood still too.
    if (!history.faults.may_lack_quorum(server, last.earliest, next.latest)) {
      const bool is_recorded = std::ranges::any_of(outages, [&](const Faults::Outage& outage) {
        return outage.span.from > last.earliest && outage.span.from < next.latest;
      });
      const Time awaited = awaited_since(history, std::span(volume.effects).subspan(i));
      stopped = std::max(stopped, awaited - (is_recorded ? 0 : failover_time));
      is_explained = is_recorded;
    }
    restarts.push_back({{stopped - restart_grace, next.latest}, is_explained});
  }
  return restarts;
}

/// When each write to the server was issued, if it has a row or was still waiting at a crash that
/// undid it. A node that hangs along with the server sends nothing, so only the latter may be left.
std::vector<Time> issues_of_writes(const History& history, const Volume& volume) {
  const trace::ServerId server = volume.disk->server;
  const Faults& faults = history.faults;
  std::vector<Time> issues;
  for (const Effect& effect : volume.effects) {
    if (effect.call != nullptr) issues.push_back(effect.call->issued());
  }
  const auto outages = faults.outages(server);
  for (const Call* call : history.lost_writes_to(server)) {
    const Time issued = call->issued();
    const auto outage = std::ranges::find_if(
        outages, [&](const Faults::Outage& each) { return each.span.from > issued; });
    if (call->outcome != nullptr || outage == outages.end()) continue;
    const Time crash = outage->span.from;
    const bool stalled = faults.was_stalled(server, issued, issued) &&
                         faults.was_stalled(server, crash - 1, crash - 1);
    // Any other slowdown explains the wait with no hang of the server.
    if (!stalled && faults.slowed(issued, crash)) continue;
    const Life& life = history.processes[call->process()].lives[call->issued_in->life];
    if (life.running.until >= crash) issues.push_back(issued);
  }
  for (Time& issued : issues) issued -= history.run.clock_error;
  std::ranges::sort(issues);
  return issues;
}

/// A server whose disk hangs cannot save its running time, so a crash takes all of the hang with
/// it. Such a span starts just before the first write that is newer than all that the incarnation
/// committed. A server that was only idle has none, and nor has one that got over its hang. A write
/// that any recorded fault may have held up shows no hang.
std::vector<Span> last_hangs(const History& history, const Volume& volume) {
  const auto outages = history.faults.outages(volume.disk->server);
  const std::vector<Time> issues = issues_of_writes(history, volume);
  std::vector<Span> spans;
  for (std::size_t i = 1; i < volume.effects.size(); ++i) {
    const Effect& last = volume.effects[i - 1];
    const Effect& next = volume.effects[i];
    if (last.row->incarnation == next.row->incarnation) continue;
    const auto outage = std::ranges::find_if(
        outages, [&](const Faults::Outage& each) { return each.span.from > last.earliest; });
    if (outage == outages.end() || outage->span.from >= next.latest) continue;
    const Time crash = outage->span.from;
    const auto waiting = std::ranges::partition_point(issues, [&](Time issued) {
      return issued <= last.earliest || (issued < crash && !history.faults.calm(issued, crash - 1));
    });
    if (waiting != issues.end() && *waiting < crash) {
      spans.push_back({*waiting - restart_grace, crash});
    }
  }
  return spans;
}

/// The time that does not count toward a term. No two spans overlap, so none is taken off twice.
std::vector<Span> not_serving(const History& history, const Volume& volume, bool with_unexplained) {
  std::vector<Span> spans = downtimes(history.faults.outages(volume.disk->server), volume);
  std::ranges::copy(last_hangs(history, volume), std::back_inserter(spans));
  for (const ServerSpan& freeze : history.run.freezes) {
    if (freeze.server == name_of(volume.disk->server)) spans.push_back(freeze.span);
  }
  for (const Restart& restart : restarts_of(history, volume)) {
    if (restart.is_explained || with_unexplained) spans.push_back(restart.span);
  }
  std::ranges::sort(spans, {}, &Span::from);
  std::vector<Span> joined;
  for (const Span span : spans) {
    if (joined.empty() || joined.back().until < span.from) joined.push_back(span);
    joined.back().until = std::max(joined.back().until, span.until);
  }
  return joined;
}

/// When one of the lives may have been heard by the server, in order. A server that stood
/// still itself cannot tell that a node was away meanwhile.
std::vector<Span> times_in_touch(const Faults& faults, std::span<const Life> lives,
                                 trace::ServerId server) {
  std::vector<Span> spans;
  for (const Life& life : lives) {
    Time from = life.running.from;
    for (const Span fault : faults.isolations(life.traced->machine)) {
      const Span away{fault.from + strike_time, fault.until - strike_time};
      if (away.from >= away.until || faults.was_stalled(server, away.from, away.until) ||
          faults.may_be_unavailable(server, away.from, away.until)) {
        continue;
      }
      spans.push_back({from, std::min(away.from, life.running.until)});
      from = std::max(from, away.until);
    }
    spans.push_back({from, life.running.until});
  }
  std::ranges::sort(spans, {}, &Span::from);
  return spans;
}

class LeaseBook {
 public:
  LeaseBook(const History& history, const Volume& volume, Findings& findings)
      : history_(history),
        findings_(findings),
        term_(from_seconds(history.run.lease_term_s)),
        not_serving_(not_serving(history, volume, true)),
        explained_(not_serving(history, volume, false)) {}

  void add(const Effect& effect) {
    if (effect.call->issue->op == Op::lease_acquire) return acquire(effect);
    if (effect.call->issue->token != 0) use(effect);
  }

 private:
  struct Lease {
    /// Its grant, or its latest renewal.
    const Effect* renewed = nullptr;
    bool ended = false;
  };

  [[nodiscard]] bool surely_held(const Lease& lease, const Effect& now) const {
    const Process& holder = history_.processes[lease.renewed->call->process()];
    return !lease.ended && now.latest - lease.renewed->earliest < term_ &&
           now.latest < holder.drained();
  }

  [[nodiscard]] bool surely_over(const Lease& lease, const Effect& now) const {
    return lease.ended || (outlasts_term(lease.renewed->latest, now.earliest) &&
                           outlasts_term(last_awaited(lease, now), now.earliest));
  }

  /// A renewal that was made within the term counts for as long as its holder runs, is in touch and
  /// waits for it. So it does while a stall keeps it in the server's queue, if it then takes
  /// effect. One that a crash undid counts too, but only while the life that made it did.
  [[nodiscard]] Time last_awaited(const Lease& lease, const Effect& now) const {
    const Call& renewed = *lease.renewed->call;
    const Process& holder = history_.processes[renewed.process()];
    const std::uint64_t token =
        renewed.issue->op == Op::lease_acquire ? lease.renewed->row->first : renewed.issue->token;
    std::vector<const Call*> renewals;
    for (const auto* calls : {&holder.calls, &holder.lost_calls}) {
      for (const Call& call : *calls) {
        const bool has_run = call.effect != nullptr && call.effect->volume == now.volume &&
                             call.effect->row->position < now.row->position;
        if (call.issue->op == Op::lease_renew && call.issue->token == token &&
            call.issue->server == renewed.issue->server && !has_run) {
          renewals.push_back(&call);
        }
      }
    }
    std::ranges::stable_sort(renewals, {}, &Call::not_before);

    Time last = lease.renewed->latest;
    for (const Call* call : renewals) {
      const Time made = call->not_before() - history_.run.clock_error;
      const Time ended = std::min(call->answered(), now.earliest);
      std::span<const Life> lives = holder.lives;
      if (!call->issued_in->surviving) lives = lives.subspan(call->issued_in->life, 1);
      for (const Span span : times_in_touch(history_.faults, lives, renewed.issue->server)) {
        const Time from = std::max(made, span.from);
        const Time until = std::min(ended, span.until);
        if (from > until || outlasts_term(last, from)) continue;
        const bool may_be_queued = call->effect != nullptr && call->effect->applied();
        const Time queued_until = history_.faults.stalled_until(call->issue->server, until);
        last = std::max(last, may_be_queued ? std::min(ended, queued_until) : until);
      }
    }
    return last;
  }

  [[nodiscard]] bool outlasts_term(Time from, Time until) const {
    if (from >= until) return false;
    const Time excess = until - from - term_ - term_slack;
    if (excess <= 0) return false;
    const auto length_of = [&](std::span<const Span> spans) {
      Time length = 0;
      for (const Span span : spans) length += overlap(span, from, until);
      return length;
    };
    const bool is_calm = history_.faults.calm(from, until) && !history_.faults.slowed(from, until);
    const Time cap = is_calm ? calm_restarts_max : from_seconds(history_.run.deadline_s);
    return excess > std::min(length_of(not_serving_), length_of(explained_) + cap);
  }

  void acquire(const Effect& effect) {
    const Call& call = *effect.call;
    Lease*& current = by_name_[{effect.row->object, call.issue->object}];
    if (effect.row->error == EAGAIN && (current == nullptr || surely_over(*current, effect))) {
      findings_.add(p13, call, "was told that the lease was held, after its term");
    }
    if (!effect.applied()) return;

    if (current != nullptr && surely_held(*current, effect)) {
      findings_.add(p13, call, "was granted a lease that plan-{} still held",
                    current->renewed->call->process());
    }
    const auto token = static_cast<std::uint64_t>(effect.row->first);
    if (!by_token_.empty() && token <= by_token_.rbegin()->first) {
      findings_.add(p13, call, "was given token {}, after {}", token, by_token_.rbegin()->first);
    }
    if (current != nullptr) current->ended = true;
    current = &(by_token_[token] = {&effect});
  }

  void use(const Effect& effect) {
    const Call& call = *effect.call;
    const auto found = by_token_.find(call.issue->token);
    Lease* lease = found == by_token_.end() ? nullptr : &found->second;
    if (effect.row->error == ENOLCK && lease != nullptr) {
      if (surely_held(*lease, effect)) findings_.add(p13, call, "lost its lease within its term");
      lease->ended = true;
    }
    if (!effect.applied()) return;

    if (lease == nullptr || lease->ended) {
      return findings_.add(p13, call, "was accepted under lease {}, which was not held",
                           call.issue->token);
    }
    if (surely_over(*lease, effect)) {
      return findings_.add(p13, call, "was accepted under lease {}, after its term",
                           call.issue->token);
    }
    if (call.issue->op == Op::lease_renew) lease->renewed = &effect;
    if (call.issue->op == Op::lease_release) lease->ended = true;
  }

  const History& history_;
  Findings& findings_;
  Time term_;
  std::vector<Span> not_serving_;
  /// The part of that which the recorded faults account for.
  std::vector<Span> explained_;
  std::map<std::uint64_t, Lease> by_token_;
  /// By the object that the name belongs to, and the name.
  std::map<std::pair<std::uint64_t, std::uint32_t>, Lease*> by_name_;
};

}  // namespace

void check_leases(const History& history, const Volume& volume, Findings& findings) {
  LeaseBook book(history, volume, findings);
  for (const Effect& effect : volume.effects) {
    // A rebind ends the leases that an old disk brings back.
    if (effect.call != nullptr && !effect.inherited) book.add(effect);
  }
}

}  // namespace perdure::lab::check
