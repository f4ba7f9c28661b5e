#include "lab/check/figures/lost_leases.h"

#include <algorithm>
#include <cerrno>

#include "lab/check/parallel.h"

namespace perdure::lab::check {
namespace {

using trace::Op;

/// What a holder did with one token.
struct Tenancy {
  const Call* renewed = nullptr;
  /// The first since then, which was not granted.
  const Call* renewal = nullptr;
  const Call* refused = nullptr;
  bool is_given_up = false;

  void add(const Call& call) {
    const Op op = call.issue->op;
    if (op == Op::lease_renew && call.succeeded()) {
      *this = {&call};
      return;
    }
    if (op == Op::lease_release && call.succeeded()) is_given_up = true;
    if (call.issue->has(trace::Issue::lapsed)) {
      is_given_up |= renewal == nullptr;
      return;
    }
    if (renewal == nullptr && trace::is_lease_call(op)) renewal = &call;
    if (refused == nullptr && call.failed_with(ENOLCK)) refused = &call;
  }
};

bool is_within_term(const History& history, const Call& renewed, Time time) {
  const trace::ServerId server = renewed.issue->server;
  Time counted = 0;
  Time from = renewed.issued();
  for (const Faults::Outage& outage : history.faults.outages(server)) {
    const auto [start, end] = outage.span;
    if (start >= time || end <= from) continue;
    if (outage.fails_over && !history.faults.may_lack_quorum(server, start, start + second))
      continue;
    counted += std::max<Time>(0, start - from);
    from = std::min(end, time);
  }
  return counted + time - from < from_seconds(history.run.lease_term_s);
}

LostLease::Holder holder_of(const History& history, const Tenancy& tenancy) {
  const auto in_time = [&](Time time) { return is_within_term(history, *tenancy.renewed, time); };
  if (in_time(tenancy.refused->answered())) return LostLease::Holder::timely;
  if (tenancy.renewal == nullptr) return LostLease::Holder::late;
  if (in_time(tenancy.renewal->issued())) return LostLease::Holder::timely;
  return in_time(tenancy.renewal->due) ? LostLease::Holder::held_up : LostLease::Holder::late;
}

}  // namespace

std::vector<LostLease> lost_leases(const History& history) {
  using Losses = std::vector<LostLease>;
  const auto add = [&](const Process& process, Losses& losses) {
    std::map<std::pair<trace::ServerId, std::uint64_t>, Tenancy> tenancies;
    for (const Call& call : process.calls) {
      const trace::Issue& issue = *call.issue;
      if (issue.op == Op::lease_acquire && call.succeeded()) {
        tenancies[{issue.server, call.outcome->first}] = {&call};
      } else if (const auto held = tenancies.find({issue.server, issue.token});
                 held != tenancies.end()) {
        held->second.add(call);
      }
    }
    for (const auto& [lease, tenancy] : tenancies) {
      if (tenancy.refused == nullptr) continue;
      const LostLease loss{holder_of(history, tenancy), tenancy.renewed, tenancy.refused};
      if (!tenancy.is_given_up || loss.holder == LostLease::Holder::timely) losses.push_back(loss);
    }
  };
  Losses all = gather<LostLease>(history.processes, add);
  std::ranges::stable_sort(all, {}, [](const LostLease& loss) { return loss.refused->answered(); });
  return all;
}

}  // namespace perdure::lab::check
