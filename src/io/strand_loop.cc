#include "io/strand_loop.h"

#include "base/invariant.h"

namespace perdure::io {

void StrandLoop::run_due() {
  if (!std::exchange(has_due_, false)) return;
  for (auto callback = callbacks_.begin(); callback != callbacks_.end();) {
    if (!std::exchange(callback->is_due, false)) {
      ++callback;
      continue;
    }
    if (callback->fd >= 0 && !callback->source) {
      start_watch(*callback);
    } else {
      running_ = &*callback;
      const OffLoop off;
      callback->task();
    }
    running_ = nullptr;
    callback = callback->is_held ? std::next(callback) : callbacks_.erase(callback);
  }
}

void StrandLoop::close() {
  strand_ = nullptr;
  for (Callback& callback : callbacks_) callback.source = {};
}

std::uint64_t StrandLoop::random() {
  const OnLoop on;
  return loop_.random();
}

void StrandLoop::post(Task task) {
  const OnLoop on;
  Callback& callback = *add(std::move(task));
  callback.is_held = false;
  on_fired(callback);
}

Hold StrandLoop::after(Duration delay, Task task) {
  const OnLoop on;
  const auto callback = add(std::move(task));
  callback->source = loop_.after(delay, [this, callback] { on_fired(*callback); });
  return hold(callback);
}

Hold StrandLoop::watch(int fd, Task task) {
  const OnLoop on;
  const auto callback = add(std::move(task));
  callback->fd = fd;
  start_watch(*callback);
  return hold(callback);
}

Hold StrandLoop::watch_eventfd(int fd, Task task) {
  const OnLoop on;
  const auto callback = add(std::move(task));
  callback->source = loop_.watch_eventfd(fd, [this, callback] { on_fired(*callback); });
  return hold(callback);
}

std::unique_ptr<Worker> StrandLoop::make_worker(std::string_view, int) {
  INVARIANT(false);  // Code in an OffLoop may do its slow work itself.
  return nullptr;
}

Hold StrandLoop::hold(Place callback) {
  return Hold([this, callback] {
    const OnLoop on;
    callback->source = {};
    callback->is_held = callback->is_due = false;
    if (&*callback != running_) callbacks_.erase(callback);
  });
}

void StrandLoop::start_watch(Callback& callback) {
  callback.source = loop_.watch(callback.fd, [this, &callback] {
    on_fired(callback);
    // It would fire in every turn, and the job may yet read what is there.
    if (strand_->is_running()) callback.source = {};
  });
}

void StrandLoop::on_fired(Callback& callback) {
  has_due_ = callback.is_due = true;
  if (strand_ != nullptr) strand_->schedule();
}

}  // namespace perdure::io
