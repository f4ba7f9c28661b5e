#pragma once

#include <string>

#include "servers/proxy/committers.h"
#include "servers/proxy/mailbox.h"

namespace perdure::servers::proxy {

/// A statement that has lost its backend this often in a row may be the cause, and is given up.
inline constexpr std::uint32_t tries_max = 12;

/// Serves a conversation on one backend, on the calling thread, from its next Prompt until it must
/// start over or is told to stop. `process` is a name for the operator.
void run_session(Upstream& upstream, Committers& committers, Mailbox& mailbox, kit::Holder holder,
                 const std::string& name);

}  // namespace perdure::servers::proxy
