#include "store/delay_meter.h"

#include <algorithm>
#include <utility>

#include "store/timing.h"

namespace perdure::store {

void DelayMeter::Sum::add(Duration delay) {
  total += std::max(delay, Duration{});
  ++count;
}

void DelayMeter::on_written(Instant now) {
  if (writing_since_) writes_.add(now - *std::exchange(writing_since_, std::nullopt));
}

void DelayMeter::on_tick(Instant now) {
  ticks_.add(now - std::exchange(ticked_at_, now) - tick_length);
  if (now - began_ < 1s) return;
  // A write that outlasts the second must not pass for none.
  if (writes_.count == 0 && writing_since_) writes_.add(now - *writing_since_);
  delays_.Clear();
  delays_.set_loop_us(ticks_.mean_us());
  if (writes_.count > 0) delays_.set_write_us(writes_.mean_us());
  began_ = now;
  ticks_ = writes_ = {};
}

}  // namespace perdure::store
