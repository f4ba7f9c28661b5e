#pragma once

#include <span>

#include "lab/workload/planner/planner.h"

// Other kinds of program that a planner can be the heart of. All make the same calls and record.
namespace perdure::lab::planner {

/// Computes on a second thread, while the first waits for answers.
void run_threaded(Planner& planner);

/// Becomes /usr/bin/python3, running planner.py with these words.
[[noreturn]] void become_python(std::span<char*> words);
/// The same for solver.py, and the Python in the folder that SOLVERS names.
[[noreturn]] void become_solver(std::span<char*> words);

}  // namespace perdure::lab::planner
