#include "process/log/output_commit.h"

#include <algorithm>

namespace perdure::process {

void OutputCommit::after_commit(Task effect) {
  if (recorder_.mark() <= committed_) return effect();
  recorder_.hurry();
  effects_.push({recorder_.mark(), std::move(effect)});
}

void OutputCommit::on_committed(Mark mark) {
  committed_ = std::max(committed_, mark);
  while (!effects_.empty() && effects_.front().causes <= committed_) effects_.pop().run();
}

}  // namespace perdure::process
