#pragma once

#include <optional>
#include <string>

#include "cli/processes/fleet.h"
#include "cli/processes/run_spec.h"
#include "fleet/fleet.pb.h"

namespace perdure::cli {

/// The shard that keeps the site's fleets, as a command sees it.
class HomeShard {
 public:
  explicit HomeShard(site::Context context) : site_(std::move(context)) {}

  [[nodiscard]] Fleet& site() { return site_; }

  /// With a `program`, that is uploaded if need be.
  Result<fleet::Reply> ask(const fleet::Request& request, const Program* program = nullptr);
  Result<std::vector<std::string>> names();
  /// The reply has no `fleet` if there is none.
  Result<fleet::Reply> show(const std::string& name, bool with_report);
  /// The same, but that is an error.
  Result<fleet::Reply> show_existing(const std::string& name, bool with_report);

  /// Makes a change to the fleet as it now is. If another command's comes between, it tries again,
  /// unless this is an undo, whose meaning depends on that.
  Result<fleet::Reply> change(fleet::Request request, std::optional<std::uint64_t> if_revision = {},
                              const Program* program = nullptr);

 private:
  Fleet site_;
};

}  // namespace perdure::cli
