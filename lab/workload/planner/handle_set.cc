#include "lab/workload/planner/handle_set.h"

#include <algorithm>

#include "base/hash.h"
#include "lab/workload/request.h"

namespace perdure::lab::planner {
namespace {

using trace::Op;
using trace::ServerId;
using trace::ServerKind;

/// Draws servers of one kind, so that none expects more than the plan's highest rate.
class ServerPicker {
 public:
  /// `weight` is the part of the mix that goes to this kind.
  ServerPicker(const Plan& plan, ServerKind kind, int servers, double weight) : kind_(kind) {
    const double rate =
        plan.scale.processes * plan.calls.per_process_per_s * weight / total_weight(plan.calls.mix);
    shares_ =
        clipped_zipf(servers, plan.calls.server_zipf, plan.calls.max_server_calls_per_s / rate);
  }

  [[nodiscard]] bool has_servers() const { return !shares_.empty(); }
  ServerId pick(Chance& chance) const {
    return {static_cast<std::uint16_t>(chance.pick(shares_)), kind_};
  }

 private:
  ServerKind kind_;
  std::vector<double> shares_;
};

}  // namespace

HandleSet::HandleSet(Context& context) : context_(context) {
  const Plan& plan = context.plan;
  const Mix& mix = plan.calls.mix;
  const auto add = [&](Role role, const ServerPicker& picker, int count, Chance& chance) {
    for (int i = 0; i < count && picker.has_servers(); ++i) {
      handles_[role].push_back(open(role, picker.pick(chance)));
    }
  };

  const ServerPicker storage(plan, ServerKind::storage, plan.scale.servers.storage,
                             mix.read + mix.append + mix.overwrite + mix.create);
  add(file, storage, plan.process.handles.storage, context.chance);

  const ServerPicker queues(plan, ServerKind::queue, plan.scale.servers.queue,
                            mix.enqueue + mix.dequeue);
  int shared_queues = plan.process.handles.queue;
  if (shared_queues > 0 && mix.dequeue * plan.calls.blocking_dequeue_share > 0) {
    add(waiter, queues, 1, context.chance);
    for (const HandleRef& own : of(waiter)) of(feeder).push_back(open(feeder, own->server));
    shared_queues = std::max(1, shared_queues - 2);
  }
  add(queue, queues, shared_queues, context.chance);

  const ServerPicker ledgers(plan, ServerKind::ledger, plan.scale.servers.ledger,
                             mix.transfer + mix.lease);
  Chance pair_chance(hash64(context.process / 2, ~plan.seed));
  add(ledger, ledgers, std::min(1, plan.process.handles.ledger), pair_chance);
  add(ledger, ledgers, plan.process.handles.ledger - 1, context.chance);
}

HandleRef HandleSet::for_leases() const {
  if (!handles_[ledger].empty()) return handles_[ledger].front();
  return roots_.empty() ? nullptr : roots_.begin()->second;
}

bool HandleSet::all_open() const {
  return std::ranges::all_of(handles_, [](const auto& handles) {
    return std::ranges::all_of(handles, [](const HandleRef& one) { return !!one->descriptor; });
  });
}

bool HandleSet::is_current(const Handle& handle) const {
  return handle.era == era_of(handle.server);
}

std::uint32_t HandleSet::era_of(ServerId server) const {
  const auto found = eras_.find(server);
  return found == eras_.end() ? 0 : found->second;
}

void HandleSet::reopen(Role role, HandleRef& handle) { handle = open(role, handle->server); }

void HandleSet::replace(ServerId server) {
  ++eras_[server];
  roots_.erase(server);
  for (std::size_t role = 0; role < role_count; ++role) {
    for (HandleRef& handle : handles_[role]) {
      if (handle->server != server) continue;
      reopen(static_cast<Role>(role), handle);
      context_.submit(handle, {.op = Op::probe});
    }
  }
}

void HandleSet::probe_all() {
  for (std::size_t role = 0; role < role_count; ++role) {
    for (const HandleRef& handle : handles_[role]) {
      const bool blocked = role == waiter && (handle->outstanding > 0 || !handle->waiting.empty());
      if (!blocked) context_.submit(handle, {.op = Op::probe});
    }
  }
}

HandleRef HandleSet::open(Role role, ServerId server) {
  const std::uint32_t era = era_of(server);
  if (role == ledger) return context_.line.attach(server, era);

  HandleRef& root = roots_[server];
  if (!root) root = context_.line.attach(server, era);
  HandleRef handle = context_.line.unopened(server, era);
  const CallPlan& calls = context_.plan.calls;
  handle->object = role == waiter || role == feeder
                       ? own_queue
                       : context_.chance.zipf(calls.objects_per_server, calls.object_zipf);
  // An own queue is named after its era, so that what an old disk left in it is never met.
  context_.submit(
      root,
      {.op = role == file ? Op::open_file : Op::open_queue, .object = handle->object, .other = era},
      handle);
  return handle;
}

}  // namespace perdure::lab::planner
