#include "io/loop.h"

#include <sys/eventfd.h>

#include "io/timer.h"

namespace perdure::io {

Hold Loop::watch_eventfd(int fd, Task task) {
  return watch(fd, [fd, task = std::move(task)]() mutable {
    eventfd_t count = 0;
    ::eventfd_read(fd, &count);
    task();
  });
}

// The latest time that is allowed, so that a simulation shows what the slack can do.
void Loop::arm(Timer& timer) {
  timer.hold_ = after(timer.due_ - now() + timer.slack_, [&timer] { timer.fire(); });
}

void Loop::disarm(Timer& timer) { timer.hold_ = {}; }

void Loop::arm(Deferred& deferred) {
  deferred.hold_ = after({}, [&deferred] { deferred.fire(); });
}

void Loop::disarm(Deferred& deferred) { deferred.hold_ = {}; }

}  // namespace perdure::io
