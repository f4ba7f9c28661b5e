#include "servers/storage/files/file_jobs.h"

#include <algorithm>

#include "base/invariant.h"

namespace perdure::servers::storage {

void FileJobs::start(Task task, Job::Work work) {
  INVARIANT(!is_full());
  const auto free = std::ranges::find_if(slots_, [](const Slot& slot) { return !slot.task; });
  Slot& slot = free == slots_.end() ? slots_.emplace_back(wake_) : *free;
  ++count_;
  slot.task = std::move(task);
  slot.job.start(std::move(work));
  slot.job.wake_when_done();
}

bool FileJobs::has_any(const std::function<bool(const Task&)>& test) const {
  return std::ranges::any_of(
      slots_, [&](const Slot& slot) { return slot.task && !slot.outcome && test(*slot.task); });
}

bool FileJobs::has(ObjectId id) const {
  return has_any([&](const Task& task) { return task.id == id; });
}

void FileJobs::wait(std::optional<ObjectId> id) const {
  for (const Slot& slot : slots_) {
    if (slot.task && (!id || slot.task->id == *id)) slot.job.wait();
  }
}

void FileJobs::confirm(kit::Context& context) {
  if (is_idle()) return;
  for (Slot& slot : slots_) {
    if (slot.job.is_done()) slot.outcome = slot.job.take();
    if (slot.outcome && slot.task->on_done) slot.task->on_done(*slot.outcome, context);
  }
}

void FileJobs::after_commit() {
  if (is_idle()) return;
  for (Slot& slot : slots_) {
    if (!std::exchange(slot.outcome, std::nullopt)) continue;
    slot.task.reset();
    --count_;
  }
}

}  // namespace perdure::servers::storage
