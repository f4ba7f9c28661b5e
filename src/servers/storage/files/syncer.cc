#include "servers/storage/files/syncer.h"

#include <algorithm>

namespace perdure::servers::storage {

Syncer::~Syncer() {
  {
    const std::scoped_lock lock(mutex_);
    is_ending_ = true;
  }
  has_task_.notify_all();
}

Syncer::Ticket Syncer::sync(const Inode& inode, int descriptor) {
  const std::scoped_lock lock(mutex_);
  const auto same = std::ranges::find(waiting_, descriptor, &Task::descriptor);
  if (same != waiting_.end()) return same->sync;
  return add(descriptor, [inode, descriptor] { return sync_descriptor(descriptor); });
}

Syncer::Ticket Syncer::run(Job::Work work) {
  const std::scoped_lock lock(mutex_);
  return add(-1, std::move(work));
}

Syncer::Ticket Syncer::add(int descriptor, Job::Work work) {
  waiting_.push_back({descriptor, std::move(work)});
  if (++unfinished_ > threads_.size() && threads_.size() < threads_max) {
    threads_.emplace_back([this] { serve(); });
  }
  has_task_.notify_one();
  return waiting_.back().sync;
}

void Syncer::serve() {
  const auto is_ready = [&](const Task& task) { return !busy_.contains(task.descriptor); };
  for (std::unique_lock lock(mutex_); !is_ending_;) {
    const auto next = std::ranges::find_if(waiting_, is_ready);
    if (next == waiting_.end()) {
      has_task_.wait(lock);
      continue;
    }
    Task task = std::move(*next);
    waiting_.erase(next);
    const bool is_shared = task.descriptor >= 0;
    if (is_shared) busy_.insert(task.descriptor);

    lock.unlock();
    Result<> outcome = task.work();
    lock.lock();
    if (is_shared) {
      if (health_) health_ = outcome;
      outcome = health_;
      busy_.erase(task.descriptor);
    }

    lock.unlock();
    task.work = nullptr;
    task.sync->outcome_ = std::move(outcome);
    --unfinished_;
    task.sync->is_done_ = true;
    task.sync->is_done_.notify_all();
    wake_();
    lock.lock();
  }
}

}  // namespace perdure::servers::storage
