#pragma once

#include "base/time.h"
#include "calls/no_term.h"
#include "outside/spec.pb.h"

namespace perdure::outside {

/// Releases up to 0.3.1 stored this for a process that was started without `--lock-term`.
inline constexpr Duration old_default_lock_term = 30s;

/// The term that releases up to 0.3.1 took this spec to have.
[[nodiscard]] inline Duration old_lock_term(const Spec& spec) {
  return spec.lock_term_ns() > 0 ? Duration(spec.lock_term_ns()) : old_default_lock_term;
}

/// Without a term, only an unlock or the end of the process frees its file locks. A commit through
/// a proxy may outlast any term, so one that an earlier release stored beside that is ignored.
[[nodiscard]] inline bool has_lock_term(const Spec& spec) {
  if (!spec.connections().empty()) return false;
  return spec.is_lock_term_chosen() || old_lock_term(spec) != old_default_lock_term;
}

/// How long a process's file locks hold against others once its node stops renewing them.
[[nodiscard]] inline Duration lock_term(const Spec& spec) {
  return has_lock_term(spec) ? Duration(spec.lock_term_ns()) : calls::no_term;
}

}  // namespace perdure::outside
