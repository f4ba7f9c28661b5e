#pragma once

#include "base/time.h"
#include "outside/spec.pb.h"

namespace perdure::outside {

/// Well above the time that a process takes to resume elsewhere.
inline constexpr Duration default_lock_term = 30s;

/// How long a process's file locks hold against others once its node stops renewing them.
[[nodiscard]] inline Duration lock_term(const Spec& spec) {
  return spec.lock_term_ns() > 0 ? Duration(spec.lock_term_ns()) : default_lock_term;
}

}  // namespace perdure::outside
