#pragma once

#include "io/loop.h"
#include "metrics/histogram.h"
#include "metrics/sampler.h"
#include "process/calls/call.h"
#include "process/checkpoint/stages.h"

namespace perdure::process {

/// Where the time of some calls has gone, in all.
struct CallStages {
  std::uint64_t calls = 0;
  /// Until each could leave: for the commit of its causes, and for earlier calls on its handle.
  std::chrono::duration<double> at_node{};
  /// From then until its answer.
  std::chrono::duration<double> at_server{};
};

/// What all of a node's processes have done since it started.
struct Meters {
  /// A program has made a call to a server.
  void on_call(Call& call, const io::Loop& loop) {
    const std::uint32_t weight = calls.on_event();
    // One that may wait for a job or a lock says nothing of the site's speed.
    if (weight == 0 || call.may_wait()) return;
    call.started_at = loop.now();
    call.weight = weight;
  }

  void on_answer(const Call& call, const io::Loop& loop) {
    ++answers;
    if (call.weight == 0) return;
    const Instant now = loop.now();
    latency.observe(now - call.started_at, call.weight);
    // One that was cancelled or refused at its node has never left.
    if (call.released_at < call.started_at) return;
    CallStages& stages = call.is_read() ? reads : writes;
    stages.calls += call.weight;
    stages.at_node += call.weight * (call.released_at - call.started_at);
    stages.at_server += call.weight * (now - call.released_at);
  }

  metrics::Sampler calls;
  std::uint64_t answers = 0;
  std::uint64_t timeouts = 0;
  std::uint64_t checkpoint_bytes = 0;
  std::uint64_t resumes = 0;
  metrics::Histogram latency;
  CallStages reads;
  CallStages writes;
  metrics::Histogram checkpoint_pauses;
  metrics::Histogram loop_delays;
  CheckpointStages checkpoint_stages;
};

}  // namespace perdure::process
