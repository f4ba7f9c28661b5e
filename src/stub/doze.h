#pragma once

#include <ucontext.h>

#include <cstdint>

#include "stub/abi.h"

/// Timed waits that the stub sits out by its own timer, as DozeTerms allow: perdure_collect,
/// sleeps, futex waits, and polls that have just found nothing. The node is woken neither as one
/// begins nor as it ends. If it has news meanwhile, it takes the turn, and serves the call like any
/// other.
namespace perdure::stub {

enum class Doze : std::uint8_t {
  refused,  ///< The stub still has the turn, and must ring.
  over,     ///< The call has timed out, and its result is in the frame.
  roused,   ///< The node took the turn, and has given it back.
};

/// The Mailbox must describe the system call already.
[[nodiscard]] Doze try_to_doze(int number, mcontext_t& frame);

/// As a system call that the node has served is about to end with these registers.
void note_idle_poll(int number, const mcontext_t& frame, const Registers& resumed);

}  // namespace perdure::stub
