// A planner's steps as C functions, for planner.py and solver.py.

#include <optional>

#include "lab/workload/planner/launch.h"
#include "lab/workload/planner/planner.h"

namespace {

using perdure::lab::planner::Launch;
using perdure::lab::planner::Planner;

std::optional<Launch> launch;
std::optional<Planner> planner;

}  // namespace

extern "C" {

void planner_open(int count, char** words) {
  launch.emplace(Launch::read({words, words + count}));
  planner.emplace(launch->settings, launch->process, launch->stop);
}

void planner_run() { planner->run(); }
void planner_wait() { planner->wait(); }
int planner_act() { return planner->act() ? 1 : 0; }
void planner_compute() { planner->compute(); }
std::uint64_t planner_state() { return planner->state(); }
void planner_note_progress(std::uint64_t result) { planner->note_progress(result); }
void planner_await_work() { planner->await_work(); }
void planner_report_damage() { planner->report_damage(); }
}
