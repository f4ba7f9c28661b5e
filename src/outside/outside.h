#pragma once

#include "outside/calls.h"
#include "outside/control.h"
#include "outside/host.h"
#include "outside/loans.h"
#include "outside/messages.h"
#include "outside/output.h"
#include "outside/time.h"

namespace perdure::outside {

/// The only way from an emulated kernel to anything that it cannot compute itself.
///
/// Every result comes from the image or the log, so a replay that makes the same calls gets the
/// same results. The caller's duty is to be deterministic too: no host clock, no chance, no order
/// that depends on a pointer or a hash table.
///
/// A kernel runs without its node's loop lock, so each method of a part takes that lock itself
/// (io::OnLoop). A kernel may be built after its Outside has gone, so a constructor may keep a
/// reference to the whole but must not reach for a part.
struct Outside {
  Time& time;
  Loans& loans;
  Host& host;
  Calls& calls;
  Messages& messages;
  Output& output;
  Control& control;
};

}  // namespace perdure::outside
