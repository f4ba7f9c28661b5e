#pragma once

#include <optional>

#include "files/tree/file_system.h"
#include "files/tree/services.h"

namespace perdure::files {

class Mount;

/// What a Mount does around its calls for the sake of LostWrites. All of it does nothing in an
/// image that has no WriteBehind.
class LostWriteGuards {
 public:
  LostWriteGuards(Mount& mount, Services& services, std::uint64_t device)
      : mount_(mount), services_(services), device_(device) {}

  /// Before any call that names a path.
  Result<> wait_for_preceding(Memo& memo);
  /// Once the caller's earlier writes have been answered.
  Result<bool> is_any_write_lost(Memo& memo);

  /// True if the file is known to be new.
  Result<bool> before_opening(Place& place, int flags);
  void on_opened(const Status& status, int flags, bool is_new);
  /// As LostWrites::check.
  Result<> check_not_spoiled(Place& place);
  /// Before a file is cut to `size`, as LostWrites::allow_destroying.
  Result<> allow_shortening(Memo& memo, const Status& status, std::uint64_t size);
  /// The same by its path. It gives what `on_removed` takes.
  Result<std::optional<Status>> allow_destroying(Place& place, std::uint64_t size = 0);
  void on_removed(const std::optional<Status>& victim);

 private:
  /// What is there, if a write has been lost and that may be its file. Otherwise it asks nothing.
  Result<std::optional<Status>> stat_if_any_lost(Place& place);

  Mount& mount_;
  Services& services_;
  std::uint64_t device_;
};

}  // namespace perdure::files
