#include "process/calls/dispatcher.h"

#include "base/invariant.h"

namespace perdure::process {

Dispatcher::Dispatcher(Facilities& facilities, Uploads& uploads, View view, Recorder& recorder,
                       Events events)
    : output_commit_(recorder),
      inbox_(facilities, view.history.spec(), view.table,
             {std::move(events.on_event), std::move(events.on_divergence),
              [this](Call& call) { return timeouts_.confirm(call); }}),
      context_{facilities,
               view.history,
               view.table,
               recorder,
               output_commit_,
               inbox_,
               std::move(events.report)},
      servers_(context_, view.servers, view.locks, std::move(events.on_fenced)),
      host_(context_, uploads, view.files, std::move(events.checkpoint)),
      input_(context_, view.files),
      streams_(context_, view.streams),
      timeouts_(facilities.loop, facilities.running_clock, facilities.client, view.table,
                servers_.gate(), [this](CallId id) { inbox_.time_out(id); }) {
  resume_calls();
}

void Dispatcher::resume_calls() {
  // A message must be back in its queue before any other call could miss it there.
  for (Call& call : table().unanswered()) {
    if (call.gives_back) start(call);
  }
  for (Call& call : table().unanswered()) {
    if (call.gathered || call.gives_back) continue;
    call.started_at = context_.facilities.loop.turn_time();
    target_of(call).resume(call);
    if (call.cancelled) cancel(call);
    if (call.forgotten) on_forgotten(call);
    if (call.allowance > Duration{} && !call.timed_out) start_timeout(call);
  }
}

void Dispatcher::start(Call& call) {
  INVARIANT(!call.is_answered && !call.gathered);
  call.started_at = context_.facilities.loop.turn_time();
  target_of(call).start(call);
}

void Dispatcher::start_timeout(Call& call) {
  const bool awaits_commit = call.is_write() && call.stage == Call::Stage::gated;
  if (awaits_commit) output_commit_.hurry();
  timeouts_.start(call, awaits_commit ? context_.recorder.mark() : Mark{});
}

void Dispatcher::on_recorded(Call& call) {
  call.count.reset();
  target_of(call).on_recorded(call);
}

void Dispatcher::on_committed(Mark mark) {
  INVARIANT(mark <= context_.recorder.mark());
  servers_.on_committed(mark);
  output_commit_.on_committed(mark);
  yield_.check();
}

std::string Dispatcher::waiting_for() const {
  if (const std::string watcher = inbox_.waiting_for(); !watcher.empty())
    return watcher + ", for a mapped file";
  const std::string server = servers_.waiting_for();
  return server.empty() && wants_input() ? "standard input" : server;
}

}  // namespace perdure::process
