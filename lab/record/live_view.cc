#include "lab/record/live_view.h"

#include "lab/workload/trace.h"

namespace perdure::lab {

void LiveView::on_message(Life& life, std::string_view message) {
  const trace::Step* step = trace::parse_step(message);
  if (step == nullptr || step->process >= processes_.size()) return;

  const std::scoped_lock lock(mutex_);
  Process& process = processes_[step->process];
  outcomes_ += step->outcome_count;
  life.process = step->process;
  if (life.opened > process.newest_life) {
    process.newest_life = life.opened;
    process.running = false;
  }
  if (life.opened != process.newest_life) return;

  if (step->has(trace::Step::started) && !process.started) process.started = process.running = true;
  if (step->has(trace::Step::resumed)) {
    life.resumed = true;
    process.running = false;
  }
  if (step->has(trace::Step::ready) && life.resumed) process.running = true;
  if (step->has(trace::Step::drained)) process.drained = true;
}

void LiveView::on_closed(const Life& life) {
  if (!life.process) return;
  const std::scoped_lock lock(mutex_);
  Process& process = processes_[*life.process];
  if (process.newest_life == life.opened) process.running = false;
}

Progress LiveView::progress() const {
  const std::scoped_lock lock(mutex_);
  Progress progress{.outcomes = outcomes_};
  for (const Process& process : processes_) {
    progress.started += process.started ? 1 : 0;
    progress.running += process.running ? 1 : 0;
    progress.drained += process.drained ? 1 : 0;
  }
  return progress;
}

}  // namespace perdure::lab
