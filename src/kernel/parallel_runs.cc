#include "kernel/parallel_runs.h"

#include "kernel/time/cpu_time.h"

namespace perdure::kernel {
namespace {

bool is_executing(const Thread& thread) { return thread.run && !thread.run->stop; }

void note_stop(Thread& thread, const guest::Stop& stop) {
  note_time_executed(thread);
  thread.run->stop = stop;
  thread.registers = thread.run->processor->registers();
  thread.vector_state = thread.run->processor->vector_state();
}

}  // namespace

Result<> begin_run(System& system, Thread& thread) {
  Space& space = *thread.process.space;
  guest::Processor& processor = *TRY(space.lend_processor());
  TRY(processor.set_vector_state(space.vector_state_of(thread)));
  space.forget(thread);
  processor.registers() = thread.registers;
  system.lender.lend_clocks(processor, thread);
  thread.run = {.processor = &processor, .noted_at = std::chrono::steady_clock::now()};
  processor.resume();
  return {};
}

void take_stops(System& system) {
  for (bool again = true; std::exchange(again, false);) {
    for (auto& [id, thread] : system.threads()) {
      if (!is_executing(thread) || !thread.run->processor->has_rung()) continue;
      again = true;
      if (const auto stop = thread.run->processor->take_stop()) note_stop(thread, *stop);
    }
  }
}

void end_run(Thread& thread) {
  if (thread.run) thread.process.space->take_back(*thread.run->processor);
  thread.run.reset();
}

void halt_threads(System& system, const Space& space) {
  std::vector<Thread*> executing;
  for (auto& [id, thread] : system.threads()) {
    if (is_executing(thread) && thread.process.space.get() == &space) executing.push_back(&thread);
  }
  for (Thread* thread : executing) thread->run->processor->interrupt();
  for (Thread* thread : executing) note_stop(*thread, thread->run->processor->halt());
}

}  // namespace perdure::kernel
