#pragma once

#include <array>
#include <string>
#include <string_view>

#include "base/time.h"
#include "store/admin.pb.h"

namespace perdure::store {

/// A node's **load**: about how long one call waits there in all, by what it waits for.
struct Load {
  Load() = default;
  explicit Load(const Delays& delays);

  [[nodiscard]] Duration for_cpu() const { return loop + jobs + core; }
  [[nodiscard]] Duration total() const { return for_cpu() + disk + link + checkpoints; }
  [[nodiscard]] std::array<std::pair<std::string_view, Duration>, 6> parts() const;
  /// The parts, in milliseconds.
  [[nodiscard]] std::string describe() const;

  Duration loop{};
  Duration jobs{};
  Duration core{};
  Duration disk{};
  Duration link{};
  Duration checkpoints{};
};

}  // namespace perdure::store
