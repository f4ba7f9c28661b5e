#pragma once

#include "io/loop.h"
#include "metrics/histogram.h"
#include "metrics/sampler.h"
#include "process/calls/call.h"
#include "process/checkpoint/stages.h"

namespace perdure::process {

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
    if (call.weight > 0) latency.observe(loop.now() - call.started_at, call.weight);
  }

  metrics::Sampler calls;
  std::uint64_t answers = 0;
  std::uint64_t timeouts = 0;
  std::uint64_t checkpoint_bytes = 0;
  std::uint64_t resumes = 0;
  metrics::Histogram latency;
  metrics::Histogram checkpoint_pauses;
  metrics::Histogram loop_delays;
  CheckpointStages checkpoint_stages;
};

}  // namespace perdure::process
