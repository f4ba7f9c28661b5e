#include <condition_variable>
#include <mutex>
#include <thread>

#include "lab/workload/hosts/hosts.h"

namespace perdure::lab::planner {

void run_threaded(Planner& planner) {
  std::mutex mutex;
  std::condition_variable_any changed;
  bool has_work = false;
  const std::jthread worker([&](const std::stop_token& stop) {
    std::unique_lock lock(mutex);
    while (changed.wait(lock, stop, [&] { return has_work; })) {
      planner.compute();
      has_work = false;
      changed.notify_all();
    }
  });

  while (true) {
    planner.wait();
    std::unique_lock lock(mutex);
    changed.wait(lock, [&] { return !has_work; });
    if (!planner.act()) return;
    has_work = true;
    changed.notify_all();
  }
}

}  // namespace perdure::lab::planner
