#pragma once

#include <list>

#include "kit/service.h"
#include "servers/storage/files/job.h"
#include "servers/storage/files/objects.h"

namespace perdure::servers::storage {

/// Long work on single files, such as cutting, copying or syncing a large one. Calls that would
/// change such a file wait for it, and no others do.
class FileJobs {
 public:
  /// Work on fewer bytes than this is done at once.
  static constexpr std::int64_t bytes_min = 4 << 20;

  struct Task {
    ObjectId id;
    Inode inode;
    /// Even reads must wait, and so must the held reply of this handle.
    std::optional<kit::Holder> changes_for;
    /// In the transaction after the work, and again if that is undone.
    std::function<void(const Result<>&, kit::Context&)> on_done;
  };

  explicit FileJobs(const Waker& wake) : wake_(wake) {}

  [[nodiscard]] bool is_idle() const { return count_ == 0; }
  [[nodiscard]] bool is_full() const { return count_ == threads_max; }
  /// The server is woken when it is done.
  void start(Task task, Job::Work work);
  /// Whether any unfinished task passes this test.
  [[nodiscard]] bool has_any(const std::function<bool(const Task&)>& test) const;
  [[nodiscard]] bool has(ObjectId id) const;
  /// Blocks until that file's work is done, or all.
  void wait(std::optional<ObjectId> id) const;

  void confirm(kit::Context& context);
  void after_commit();

 private:
  static constexpr std::size_t threads_max = 16;

  struct Slot {
    explicit Slot(const Waker& wake) : job(wake) {}

    Job job;
    /// Empty if it is free.
    std::optional<Task> task;
    /// Once the open batch has been told.
    std::optional<Result<>> outcome;
  };

  const Waker& wake_;
  std::list<Slot> slots_;
  /// Of those with a task.
  std::size_t count_ = 0;
};

}  // namespace perdure::servers::storage
