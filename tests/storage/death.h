#pragma once

#include <functional>
#include <set>
#include <string_view>

namespace perdure::testing {

// These run `work` in a child. At the first of these system calls it takes a last step, if there is
// one, and is killed. They know fallocate, ftruncate, linkat, pwritev2, renameat2, and unlinkat as
// "rmdir" or "unlink".

void die_before(const std::set<std::string_view>& calls, const std::function<void()>& last_step,
                const std::function<void()>& work);
/// That is when a SIGKILL that comes during the call takes effect.
void die_after(const std::set<std::string_view>& calls, const std::function<void()>& last_step,
               const std::function<void()>& work);

}  // namespace perdure::testing
