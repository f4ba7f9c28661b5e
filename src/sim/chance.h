#pragma once

#include <cstdint>
#include <random>

#include "base/time.h"

namespace perdure::sim {

/// The one source of chance in a simulation. It avoids the standard distributions, whose results
/// differ between libraries, so that a seed repeats anywhere.
class Chance {
 public:
  explicit Chance(std::uint64_t seed) : engine_(seed) {}

  std::uint64_t next() { return engine_(); }
  std::uint64_t below(std::uint64_t limit) { return next() % limit; }
  bool percent(std::uint64_t odds) { return below(100) < odds; }
  Duration between(Duration least, Duration most) {
    return least + Duration(below((most - least).count() + 1));
  }

 private:
  std::mt19937_64 engine_;
};

/// A delay that is drawn evenly from a range.
struct Latency {
  Duration least{};
  Duration most{};

  Duration draw(Chance& chance) const { return chance.between(least, most); }
};

}  // namespace perdure::sim
