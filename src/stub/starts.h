#pragma once

#include <ucontext.h>

/// perdure_start without a trip to the node, as StartTerms allow. Nearly every program waits right
/// after it, so the requests go along with that stop. One that computes instead is stopped at the
/// host's next tick, and its next few starts are not kept.
namespace perdure::stub {

/// Once, before the filter. Without the timer no start is kept.
void make_start_timer();

/// False leaves the system call to the node, with the registers unchanged.
bool keep_start(mcontext_t& frame);
void on_starts_handed_over();
/// Sets `interrupt_wanted` if any are still kept.
void on_start_timer();

}  // namespace perdure::stub
