#pragma once

#include <optional>

#include "store/log/log.h"

namespace perdure::store {

/// Sends a log to one member that asked for it, as far as that member's credit goes. An owner's
/// feed goes on as the log grows; any other ends at the head.
class Feed {
 public:
  Feed(const Log& log, const wire::Fetch& fetch);

  void on_credit(const wire::Fetch& fetch);

  /// The next slice, if one is due. `leading` is our ballot if we lead, or else 0.
  [[nodiscard]] std::optional<wire::Slice> next(Ballot leading, std::uint64_t committed);

 private:
  const Log& log_;
  std::uint64_t ticket_;
  std::int64_t credit_bytes_;
  /// The receiver's log is this far, or will be.
  Position sent_;
  std::optional<Position> sent_base_;
  bool ended_ = false;
};

}  // namespace perdure::store
