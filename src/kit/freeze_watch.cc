#include "kit/freeze_watch.h"

#include <condition_variable>
#include <utility>

namespace perdure::kit {
namespace {

constexpr Duration period = 250ms;
/// A shorter gap may be only a busy machine's.
constexpr Duration freeze_min = 1s;

}  // namespace

FreezeWatch::FreezeWatch()
    : thread_([this](const std::stop_token& stop) {
        std::mutex own;
        std::unique_lock lock(own);
        std::condition_variable_any never;
        while (!never.wait_for(lock, stop, period, [&] { return stop.stop_requested(); })) {
          std::ignore = total();
        }
      }) {}

Duration FreezeWatch::total() {
  const std::scoped_lock lock(mutex_);
  const auto now = std::chrono::steady_clock::now();
  const Duration gap = now - std::exchange(seen_at_, now);
  if (gap > freeze_min) total_ += gap - period;
  return total_;
}

}  // namespace perdure::kit
