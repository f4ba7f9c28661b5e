#pragma once

#include <map>
#include <optional>

#include "hosting/committed_log.h"
#include "hosting/facilities.h"

namespace perdure::hosting {

/// An owner's estimate of the space that its shard's copies take on each member. It measures its
/// own now and then, for as long as it is asked, and adds all that has been logged since.
class CopySizes {
 public:
  CopySizes(Facilities& facilities, const CommittedLog& log)
      : facilities_(facilities), log_(log), began_(facilities.loop.now()), next_(began_) {}

  /// `appended_bytes` is the sum of this owner's records. It gives nothing while the first measure
  /// is yet to come, unless that is overdue.
  [[nodiscard]] std::optional<std::uint64_t> estimate(std::uint64_t appended_bytes);

 private:
  using Sizes = std::map<VolumeId, std::uint64_t>;

  void measure(std::uint64_t appended_bytes);

  Facilities& facilities_;
  const CommittedLog& log_;
  Instant began_;
  /// The greatest, while it measures.
  Instant next_;
  std::optional<Sizes> sizes_;
  /// What had been appended when they were measured.
  std::uint64_t appended_bytes_ = 0;
  Lifetime lifetime_;
};

}  // namespace perdure::hosting
