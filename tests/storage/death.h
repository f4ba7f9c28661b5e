#pragma once

#include <functional>
#include <set>
#include <string_view>

#include "base/file.h"

namespace perdure::testing {

/// Runs `work`, and then puts `file` back as it was when the first of `calls` returned. That is
/// when a SIGKILL that comes during the call takes effect. It knows fallocate, linkat,
/// pwritev2, renameat2 and unlinkat.
void lose_what_follows(const std::set<std::string_view>& calls, const Path& file,
                       const std::function<void()>& work);

/// Runs `work` in a child, which takes a last step as that call returns, and is then killed.
void die_after(std::string_view call, const std::function<void()>& last_step,
               const std::function<void()>& work);

}  // namespace perdure::testing
