#include "net/timer_heap.h"

#include <algorithm>
#include <array>

namespace perdure::net {

void TimerHeap::place(io::Timer& timer) {
  if (!timer.is_set_) {
    timer.place_ = entries_.size();
    entries_.emplace_back();
  }
  const Instant latest = std::min(timer.due_, Instant::max() - timer.slack_) + timer.slack_;
  sift(timer.place_, {timer.due_, latest, &timer});
}

void TimerHeap::remove(io::Timer& timer) {
  const Entry last = entries_.back();
  entries_.pop_back();
  if (last.timer != &timer) sift(timer.place_, last);
}

io::Timer* TimerHeap::take_due(Instant now) {
  if (entries_.empty() || entries_.front().due > now) return nullptr;
  io::Timer* timer = entries_.front().timer;
  remove(*timer);
  return timer;
}

// Only a timer that is due before the answer can lower it, and those are the top of the heap. If
// they are too many to look at, the loop wakes for one of them without using its slack.
Instant TimerHeap::wake_time() const {
  std::array<std::uint32_t, 32> seen{0};
  std::size_t count = 1;
  Instant wake = Instant::max();
  for (std::size_t next = 0; next < count; ++next) {
    const std::size_t at = seen[next];
    wake = std::min(wake, entries_[at].latest);
    for (const std::size_t child : {2 * at + 1, 2 * at + 2}) {
      if (child >= entries_.size() || entries_[child].due >= wake) continue;
      if (count < seen.size()) {
        seen[count++] = child;
      } else {
        wake = entries_[child].due;
      }
    }
  }
  return wake;
}

void TimerHeap::sift(std::size_t at, Entry entry) {
  const auto fill_from = [&](std::size_t from) {
    entries_[at] = entries_[from];
    entries_[at].timer->place_ = at;
    at = from;
  };
  while (at > 0 && entry.due < entries_[(at - 1) / 2].due) fill_from((at - 1) / 2);
  for (std::size_t child = 2 * at + 1; child < entries_.size(); child = 2 * at + 1) {
    if (child + 1 < entries_.size() && entries_[child + 1].due < entries_[child].due) ++child;
    if (entry.due <= entries_[child].due) break;
    fill_from(child);
  }
  entries_[at] = entry;
  entry.timer->place_ = at;
}

}  // namespace perdure::net
