#pragma once

#include "kernel/syscall.h"
#include "perdure/perdure.h"

namespace perdure::kernel {

/// A lock on a mount may guard anything, so a holder that has lost it starts no write, but for
/// those that give a message back.
[[nodiscard]] bool needs_locks(const perdure_request& request);

/// Checks one request of perdure.h, starts it, and adds it to the image's Requests.
///
/// The stub foresees which requests this accepts, so src/stub/starts.cc must refuse as many.
Result<CallId> start_request(const Syscall& call, const perdure_request& request);

}  // namespace perdure::kernel
