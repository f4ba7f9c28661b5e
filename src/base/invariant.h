#pragma once

namespace perdure {

[[noreturn]] void broken_invariant(const char* condition, const char* file, int line);

}  // namespace perdure

/// Aborts when false, in release builds too. For our own bugs, never for bad input or a fault.
#define INVARIANT(...) \
  ((__VA_ARGS__) ? void() : ::perdure::broken_invariant(#__VA_ARGS__, __FILE__, __LINE__))
