#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "base/id.h"
#include "base/time.h"
#include "image/snapshot.h"

namespace perdure::calls {
class Capability;
}

namespace perdure::outside {

/// What the node can tell at once of itself and its machine. All but the last two cost a log entry.
class Host {
 public:
  /// What the image's pages take of the host's memory.
  virtual std::uint64_t read_resident_bytes() = 0;
  /// For how much of the latest `span` the node has stood still. It looks only for a process that
  /// has lately heard from a proxy.
  virtual Duration read_time_frozen(Duration /*span*/) { return {}; }
  virtual std::string read_random(std::size_t count) = 0;
  /// Gives what `look` finds out about the host, or found in an earlier life.
  virtual std::string observe(const std::function<std::string()>& look) = 0;
  /// True if the process's standing lease on that server has this token, and is known to last a
  /// while longer.
  virtual bool read_lease_is_fresh(const std::string& server, std::uint64_t token) = 0;

  /// Valid for an uploaded file, and for any file pinned since the last snapshot or kept by it.
  [[nodiscard]] virtual image::PinnedFile pinned(FileId file) const = 0;
  /// Lets `pinned` give what PERDURE_OP_SNAPSHOT has opened. A failure is the host's own.
  virtual Result<> pin_snapshot(FileId file, std::uint64_t size, const std::string& server,
                                const calls::Capability& capability) = 0;

 protected:
  ~Host() = default;
};

}  // namespace perdure::outside
