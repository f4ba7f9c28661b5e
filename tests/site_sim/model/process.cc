#include "tests/site_sim/model/process.h"

#include "calls/protocol.h"
#include "process/checkpoint/redo_budget.h"

namespace perdure::site_sim {
namespace {

constexpr double early_period = 0.6;

Duration seconds(double count) { return std::chrono::duration_cast<Duration>(count * 1s); }
lab::Time time_of(Instant instant) { return instant.time_since_epoch().count(); }

}  // namespace

Process::Process(Fleet& fleet, std::uint32_t index, Loop& loop, calls::Client& client,
                 process::ReplayBarrier& barrier, Log log, ShardId shard, Ballot ballot)
    : fleet_(fleet),
      index_(index),
      handles_(fleet.handles.at(index)),
      loop_(loop),
      log_(std::move(log)),
      place_(barrier, [this] { loop_.post(lifetime_.guard([this] { on_caught_up(); })); }),
      session_(client.open_session(
          {.process = ProcessId{1, index}, .shard = shard, .ballot = ballot},
          {.on_outcome = [this](CallId call, const calls::Outcome&) { on_outcome(call); }})) {
  for (const std::uint32_t server : handles_) client.prepare(fleet.servers[server].name);
}

void Process::on_restored() {
  is_restored_ = true;
  fleet_.restored.pass(loop_.now());
  place_.on_restored();
  const double age_s =
      draw_fraction() * checkpoint_period() * fleet_.plan.process.checkpoint_interval_s;
  replay(static_cast<int>(age_s * steps_per_s()), {});
}

/// In intervals. Real early ones also come just after a burst, which leaves less to redo.
double Process::checkpoint_period() const {
  const lab::Plan& plan = fleet_.plan;
  const double redo_s = early_period * plan.process.checkpoint_interval_s * plan.process.cpu_share *
                        plan.scale.processes / plan.scale.machines;
  return seconds(redo_s) > process::RedoBudget::total ? early_period : 1;
}

void Process::go_down() {
  if (is_restored_) ++fleet_.restored.missing;
  if (proofs_owed_ == 0) ++fleet_.probed.missing;
  for (const auto& [id, call] : pending_) call->is_abandoned = true;
}

double Process::draw_fraction() { return std::uniform_real_distribution()(fleet_.random); }

/// One to make each call, one to take its answer, and one for each burst.
double Process::steps_per_s() const { return 2 * fleet_.plan.calls.per_process_per_s + 1; }

Duration Process::draw_step() {
  const lab::ProcessPlan& plan = fleet_.plan.process;
  const double burst_s = plan.cpu_burst_ms / 1000;
  const bool bursts = draw_fraction() * steps_per_s() < plan.cpu_share / burst_s;
  return cost::program_step + (bursts ? seconds(burst_s) : 0s);
}

void Process::step(Duration cost, Task then) {
  loop_.after_turn([&loop = loop_, cost, then = lifetime_.guard(std::move(then))]() mutable {
    loop.host.compute(cost, [&loop, then = std::move(then)]() mutable {
      loop.enqueue(cost::node_step, std::move(then));
    });
  });
}

void Process::replay(int steps, Duration spent) {
  const Duration cost = draw_step();
  step(cost, [this, steps, spent = spent + cost] {
    if (steps > 0) return replay(steps - 1, spent);
    if (!place_.must_wait(spent)) on_caught_up();
  });
}

void Process::on_caught_up() {
  has_caught_up_ = true;
  for (std::size_t handle = 0; handle < handles_.size(); ++handle) {
    if (!fleet_.servers[handles_[handle]].host->is_on()) continue;
    ++proofs_owed_;
    send(last_call_ = last_call_.next(), handle, PERDURE_OP_PROBE);
  }
  step(cost::read_working_set, [this] { log_(lifetime_.guard([this] { on_proof(); })); });
  next_due_ = loop_.now();
  offer();
  checkpoint_after(0.2 + draw_fraction());
}

void Process::on_proof() {
  if (--proofs_owed_ == 0) fleet_.probed.pass(loop_.now());
}

/// A burst has a step of its own, which delays no call.
void Process::offer() {
  const lab::ProcessPlan& plan = fleet_.plan.process;
  const double calls_per_s = fleet_.plan.calls.per_process_per_s;
  const double rate = calls_per_s + 1000 * plan.cpu_share / plan.cpu_burst_ms;
  next_due_ += seconds(std::exponential_distribution(rate)(fleet_.random));
  offering_ = loop_.after(next_due_ - loop_.now(), [this, rate, calls_per_s, &plan] {
    if (draw_fraction() * rate < calls_per_s) {
      step(cost::program_step, [this, due = next_due_] { call(due); });
    } else {
      step(cost::program_step + seconds(plan.cpu_burst_ms / 1000), [] {});
    }
    offer();
  });
}

void Process::call(Instant due) {
  const lab::Mix& mix = fleet_.plan.calls.mix;
  const double writes = mix.append + mix.overwrite + mix.create + mix.enqueue + mix.dequeue +
                        mix.transfer + mix.lease;
  const std::size_t handle = fleet_.random() % handles_.size();
  const CallId id = last_call_ = last_call_.next();
  pending_[id] = &fleet_.calls.emplace_back(time_of(due), lab::never, handles_[handle]);
  if (draw_fraction() * (writes + mix.read) >= writes) return send(id, handle, PERDURE_OP_READ);
  log_(lifetime_.guard([this, id, handle] { send(id, handle, PERDURE_OP_APPEND); }));
}

void Process::send(CallId call, std::size_t handle, std::uint32_t code) {
  auto request = std::make_shared<calls::Request>();
  request->set_process(ProcessId{1, index_}.bytes());
  request->set_handle(handle + 1);
  request->mutable_operation()->set_code(code);
  session_->send(call, fleet_.servers[handles_[handle]].name, std::move(request));
}

void Process::on_outcome(CallId call) {
  if (!pending_.contains(call)) return on_proof();
  log_(nullptr);
  step(cost::program_step,
       [this, call] { pending_.extract(call).mapped()->answered = time_of(loop_.now()); });
}

void Process::checkpoint_after(double intervals) {
  checkpointing_ =
      loop_.after(seconds(intervals * fleet_.plan.process.checkpoint_interval_s), [this] {
        loop_.after_turn([&host = loop_.host] {
          host.compute(cost::checkpoint, [&host] { host.use_disk(cost::checkpoint_bytes, [] {}); });
        });
        checkpoint_after(checkpoint_period());
      });
}

}  // namespace perdure::site_sim
