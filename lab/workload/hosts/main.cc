// perdure-lab-planner: one process of the lab's workload. lab/workload/settings.h says how to run
// it.

#include <cmath>
#include <numbers>

#include "lab/workload/hosts/hosts.h"
#include "lab/workload/planner/launch.h"

int main(int argc, char** argv) {
  using namespace perdure::lab::planner;
  const std::span words(argv + 1, argv + argc);
  const Launch launch = Launch::read(words);
  const perdure::lab::ProcessPlan& plan = launch.settings.plan.process;
  if (plan.solver_stops > 0) become_solver(words);
  // Multiples of the golden ratio spread evenly, so any run of processes has each kind's share.
  const double place = std::fmod(launch.process * std::numbers::phi, 1);
  if (place < plan.python_share) become_python(words);

  Planner planner(launch.settings, launch.process, launch.stop);
  if (place < plan.python_share + plan.threaded_share) {
    run_threaded(planner);
  } else {
    planner.run();
  }
}
