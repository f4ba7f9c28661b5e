// The process itself: its status, and upgrades.
#pragma once

#include <cstdio>

#include "perdure/error.hpp"
#include "perdure/perdure.h"

namespace perdure {
inline namespace v1 {

/// How long the process has run, how often it has been resumed, and how long it has been away.
inline Expected<perdure_status> status() {
  perdure_status now{};
  if (const int error = perdure_get_status(&now); error < 0) return detail::failure(-error);
  return now;
}

/// Says that another program could take this one's place here. If `perdure upgrade` has asked for
/// that, this never returns, and no destructor runs. It first flushes stdio, and so std::cout, but
/// no std::ofstream. Outside Perdure it does nothing more.
inline void upgrade_point() {
  std::fflush(nullptr);
  perdure_upgrade_point();
}

/// Whether an upgrade waits for an upgrade point: for a program that has to get ready for one.
[[nodiscard]] inline bool upgrade_wanted() { return perdure_upgrade_wanted() > 0; }

}  // namespace v1
}  // namespace perdure
