#pragma once

#include <future>

#include "base/result.h"
#include "io/loop_lock.h"

/// The loop waits for a strand's job when it closes that strand, and no read of a stalled disk can
/// be interrupted. So a job leaves such a read to another thread, as an **errand**, which may
/// outlast it. An errand must own what it uses, or else use only what outlasts `await_errands`.
namespace perdure::io {

/// Whether this thread runs a strand's job, which the loop may come to wait for.
[[nodiscard]] bool is_in_job();

/// Outside a job, this runs `work` itself.
void start_errand(Task work);

/// Waits for what `work` returns, which is a Result. ECANCELED if the job is cancelled first.
template <typename Work>
auto run_errand(Work work) -> decltype(work()) {
  constexpr Duration cancel_check_every = 5ms;
  if (!is_in_job()) return work();
  std::packaged_task<decltype(work())()> errand(std::move(work));
  auto result = errand.get_future();
  start_errand(std::move(errand));
  while (result.wait_for(cancel_check_every) != std::future_status::ready) {
    if (is_job_cancelled()) return fail(ECANCELED, "its life has ended");
  }
  return result.get();
}

/// Waits until this process has none under way.
void await_errands();

}  // namespace perdure::io
