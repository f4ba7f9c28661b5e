#include "base/invariant.h"

#include <fmt/core.h>

#include <cstdio>
#include <cstdlib>

namespace perdure {

void broken_invariant(const char* condition, const char* file, int line) {
  fmt::print(stderr, "perdure: broken invariant at {}:{}: {}\n", file, line, condition);
  std::abort();
}

}  // namespace perdure
