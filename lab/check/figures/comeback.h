#pragma once

// The first two conditions of the time to resume, for one life of one process.

#include <span>
#include <vector>

#include "lab/check/history/history.h"

namespace perdure::lab::check {

/// A handle that must answer before the clock stops, if its server is running.
struct Probe {
  trace::ServerId server;
  Time answered = never;
};

/// Whose calls and probes a clock waits for.
enum class Counted : std::uint8_t { running_servers, all_servers };

/// When the journal write that follows this life's resume was acknowledged.
[[nodiscard]] Time ready_time(const Life& life);

/// An error is no answer, so a stale handle counts once the handle that replaced it has answered.
void add_probes(const Process& process, const Life& life, Time until, std::vector<Probe>& probes);

/// The first time from `time` on when every probe of a server that then counts has answered.
[[nodiscard]] Time all_answered(const History& history, std::span<const Probe> probes, Time time,
                                Counted counted = Counted::running_servers);

}  // namespace perdure::lab::check
