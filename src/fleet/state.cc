#include "fleet/state.h"

#include "fleet/rollout.h"

namespace perdure::fleet {

std::string state_of(const Fleet& fleet, const Report& report) {
  if (fleet.is_removed()) return "removing";
  if (fleet.phase() == Fleet::FAILED) return "failed";
  if (is_rolling(fleet)) return "rolling out";
  if (report.silent() > 0) return "unknown";
  if (report.stopping() > 0) return "scaling";
  const std::uint32_t failing =
      report.restarting() + report.parked() + report.dead() + report.unreachable();
  if (failing + report.outdated() > 0) return "degraded";
  return report.starting() > 0 ? "starting" : "converged";
}

}  // namespace perdure::fleet
