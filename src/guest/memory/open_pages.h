#pragma once

#include "image/ranges.h"

namespace perdure::guest {

/// The memory that a busy program rewrites between every two checkpoints. It is left unprotected,
/// and copied as if it were dirty, which spares the program a fault on each page.
class OpenPages {
 public:
  /// What a scan should leave unprotected, unless it is a checkpoint's last.
  [[nodiscard]] const image::Ranges& ranges() const { return open_; }
  /// The same for the last. Now and then that is nothing, to learn whether they are still written.
  [[nodiscard]] image::Ranges for_last_scan() const;

  /// With what the first scan of each checkpoint found.
  void on_checkpoint(std::span<const image::Range> dirty);
  void close() { *this = {}; }

 private:
  image::Ranges open_;
  image::Ranges dense_before_;
  /// How many checkpoints in a row have had some open.
  std::uint32_t streak_ = 0;
};

}  // namespace perdure::guest
