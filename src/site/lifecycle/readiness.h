#pragma once

namespace perdure::site {

/// Tells systemd, if that has started this process as a unit of Type=notify, that the units which
/// are ordered after it may start.
void report_ready();

}  // namespace perdure::site
