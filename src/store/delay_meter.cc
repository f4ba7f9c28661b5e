#include "store/delay_meter.h"

#include <algorithm>
#include <utility>

#include "store/timing.h"

namespace perdure::store {

void DelayMeter::on_written(Instant now) {
  if (!writing_since_) return;
  open_.writing += std::max(now - *std::exchange(writing_since_, std::nullopt), Duration{});
  ++open_.writes;
}

void DelayMeter::on_tick(Instant now) {
  open_.late = std::max(now - std::exchange(ticked_at_, now) - tick_length, Duration{});
  open_.ended = now;
  slices_.push_back(std::exchange(open_, {}));
  while (now - slices_.front().ended >= 1s) slices_.pop_front();
}

Delays DelayMeter::delays() const {
  Slice sum;
  for (const Slice& slice : slices_) {
    sum.late += slice.late;
    sum.writing += slice.writing;
    sum.writes += slice.writes;
  }
  Delays delays;
  if (!slices_.empty()) delays.set_loop_us(sum.late / std::ssize(slices_) / 1us);
  if (sum.writes > 0) {
    delays.set_write_us(sum.writing / sum.writes / 1us);
  } else if (writing_since_) {
    // A write that outlasts the second must not pass for none.
    delays.set_write_us(std::max(ticked_at_ - *writing_since_, Duration{}) / 1us);
  }
  return delays;
}

}  // namespace perdure::store
