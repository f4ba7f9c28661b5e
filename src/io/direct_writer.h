#pragma once

#include <linux/aio_abi.h>

#include <functional>

#include "io/strand.h"

namespace perdure::io {

/// Writes to a device durably, one write at a time, and wakes no thread of ours on the way.
///
/// The loop itself submits the write. That can block, as when the file's time waits for the file
/// system's journal. So it is a strand's job, which the loop leaves behind if it is slow, and the
/// writer then declines for a while.
///
/// It uses Linux's AIO and not io_uring. Containers allow it, its results belong to no thread, and
/// a killed process does not end before its writes have.
class DirectWriter {
 public:
  /// A failure of the write itself is final. After ENOTSUP the caller is to write the same bytes
  /// in another way.
  using Done = std::function<void(const Result<>&)>;

  DirectWriter(Loop& loop, std::shared_ptr<LoopLock> lock, Done done);
  /// Waits for the write that is under way.
  ~DirectWriter();

  /// False if it declines. `fd` is from File::direct_fd. It and `blocks`, which are aligned, must
  /// last until `done`.
  [[nodiscard]] bool write(int fd, std::uint64_t offset, std::string_view blocks);

 private:
  void submit();
  void reap();

  Loop& loop_;
  Done done_;
  aio_context_t context_ = 0;
  Fd bell_;
  Hold bell_watch_;
  iocb request_{};
  Instant declines_until_;
  /// While the job was still running.
  bool has_rung_ = false;
  Scheduler scheduler_;
  Strand submitting_{scheduler_, [this] { submit(); }};
  /// `done` is never called inside the job.
  Deferred declining_{loop_, [this] { done_(fail(ENOTSUP)); }};
  Deferred reaping_{loop_, [this] { reap(); }};
};

}  // namespace perdure::io
