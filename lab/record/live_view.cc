#include "lab/record/live_view.h"

#include "process/life/trace_marks.h"

namespace perdure::lab {

void LiveView::on_message(Life& life, std::string_view message) {
  namespace marks = process::trace_marks;
  if (message == marks::rehearsed || message == marks::adopted) {
    life.is_rehearsal = message == marks::rehearsed;
    const std::scoped_lock lock(mutex_);
    follow(life);
    return;
  }
  const trace::Step* step = trace::parse_step(message);
  if (step == nullptr || step->process >= processes_.size()) return;

  const std::scoped_lock lock(mutex_);
  Process& process = processes_[step->process];
  outcomes_ += step->outcome_count;
  if (!life.is_rehearsal) time_calls(life, *step);
  life.process = step->process;
  if (step->has(trace::Step::started) && !process.started) process.started = life.running = true;
  if (step->has(trace::Step::resumed)) {
    life.resumed = true;
    life.running = false;
  }
  if (step->has(trace::Step::ready) && life.resumed) life.running = true;
  if (follow(life) && step->has(trace::Step::drained)) process.drained = true;
}

bool LiveView::follow(const Life& life) {
  if (!life.process || life.is_rehearsal) return false;
  Process& process = processes_[*life.process];
  if (life.opened < process.newest_life) return false;
  process.newest_life = life.opened;
  process.running = life.running;
  return true;
}

void LiveView::time_calls(Life& life, const trace::Step& step) {
  for (const trace::Outcome& outcome : step.outcomes()) {
    if (outcome.has(trace::Outcome::timed_out)) continue;
    if (const auto due = life.due_ns.extract(outcome.call)) {
      ++timed_;
      if (step.inputs.running_ns - due.mapped() > 50 * millisecond) ++slow_;
    }
  }
  for (const trace::Issue& issue : step.issues()) {
    if (issue.has(trace::Issue::offered) && issue.op != trace::Op::dequeue_wait) {
      life.due_ns[issue.call] = issue.due_ns;
    }
  }
}

void LiveView::on_closed(const Life& life) {
  if (!life.process) return;
  const std::scoped_lock lock(mutex_);
  Process& process = processes_[*life.process];
  if (process.newest_life == life.opened) process.running = false;
}

Progress LiveView::progress() const {
  const std::scoped_lock lock(mutex_);
  Progress progress{.outcomes = outcomes_, .timed = timed_, .slow = slow_};
  for (std::uint32_t index = 0; index < processes_.size(); ++index) {
    const Process& process = processes_[index];
    if (process.started) progress.started_ones.push_back(index);
    if (process.drained) progress.drained_ones.push_back(index);
    progress.started += process.started ? 1 : 0;
    progress.running += process.running ? 1 : 0;
    progress.drained += process.drained ? 1 : 0;
  }
  return progress;
}

}  // namespace perdure::lab
