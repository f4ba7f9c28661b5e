#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace perdure::process {

/// What a program held of the host when it was last weighed, and had been using until then.
class Weight {
 public:
  /// While it runs, and at each checkpoint. One that does not is not weighed at all.
  static constexpr Duration weigh_every = 2s;

  [[nodiscard]] bool is_due(Instant now) const { return now >= at_ + weigh_every; }
  /// With the pages that have yet to come back from the disk, which are `absent_bytes`.
  [[nodiscard]] std::uint64_t whole_bytes() const { return whole_bytes_; }
  [[nodiscard]] std::uint64_t absent_bytes() const { return absent_bytes_; }
  [[nodiscard]] double cores(Instant now) const { return now < at_ + 2 * weigh_every ? cores_ : 0; }

  void note(Instant now, std::uint64_t whole_bytes, std::uint64_t absent_bytes, Duration cpu_time) {
    whole_bytes_ = whole_bytes;
    absent_bytes_ = std::min(absent_bytes, whole_bytes);
    if (!is_due(now)) return;
    cores_ =
        at_ != Instant{} && cpu_time > cpu_time_ ? 1.0 * (cpu_time - cpu_time_) / (now - at_) : 0;
    at_ = now;
    cpu_time_ = cpu_time;
  }

 private:
  Instant at_;
  std::uint64_t whole_bytes_ = 0;
  std::uint64_t absent_bytes_ = 0;
  Duration cpu_time_{};
  double cores_ = 0;
};

}  // namespace perdure::process
