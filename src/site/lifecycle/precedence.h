#pragma once

#include <sys/types.h>

#include "base/result.h"

namespace perdure::site {

/// Puts the calling thread, a node's loop, ahead of the node's programs and workers, and the node
/// ahead of the machine's other sessions. Threads and programs that it starts keep the usual
/// priority, but for io::share_priority. Every call of every process passes through that one
/// thread. It fails without the privilege, or if the operator has chosen another priority.
Result<> take_precedence();

/// Gives a child that leads a session, and will take precedence, that session's weight at once. On
/// a busy machine it would otherwise take seconds to get so far.
void give_head_start(pid_t child);

/// Puts the calling thread, and those that it starts later, ahead of the programs in its node's
/// session. It does nothing without the privilege, or if the operator has chosen another priority.
void outrank_programs();

}  // namespace perdure::site
