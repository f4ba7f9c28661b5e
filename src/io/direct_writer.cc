#include "io/direct_writer.h"

#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <utility>

#include "io/aio.h"
#include "io/thread_usage.h"

namespace perdure::io {
namespace {

/// A submission that has slept for longer than this is followed by a rest that is so many times as
/// long. So a disk holds the loop up for a hundredth of the time at most.
constexpr Duration harmless_sleep = 500us;
constexpr int rest_factor = 100;
constexpr Duration rest_max = 10s;

}  // namespace

DirectWriter::DirectWriter(Loop& loop, std::shared_ptr<LoopLock> lock, Done done)
    : loop_(loop),
      done_(std::move(done)),
      bell_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      scheduler_(loop, std::move(lock), Rank::urgent) {
  if (!bell_ || !set_up_aio(context_, 1)) {
    spdlog::info("a thread will write the log, which takes more CPU: {}",
                 fail_errno("cannot set up AIO").error().message);
    declines_until_ = Instant::max();
    return;
  }
  bell_watch_ = loop.watch_eventfd(bell_.get(), [this] { reap(); });
}

DirectWriter::~DirectWriter() {
  submitting_.close();
  if (context_ != 0) ::syscall(SYS_io_destroy, context_);
}

bool DirectWriter::write(int fd, std::uint64_t offset, std::string_view blocks) {
  if (loop_.turn_time() < declines_until_) return false;
  request_ = {.aio_rw_flags = RWF_DSYNC,
              .aio_lio_opcode = IOCB_CMD_PWRITE,
              .aio_fildes = static_cast<std::uint32_t>(fd),
              .aio_buf = reinterpret_cast<std::uintptr_t>(blocks.data()),
              .aio_nbytes = blocks.size(),
              .aio_offset = static_cast<std::int64_t>(offset),
              .aio_flags = IOCB_FLAG_RESFD,
              .aio_resfd = static_cast<std::uint32_t>(bell_.get())};
  submitting_.schedule();
  return true;
}

void DirectWriter::submit() {
  Duration slept{};
  bool is_submitted = false;
  {
    const OffLoop off;
    const Instant began = Instant::clock::now();
    const long sleeps = count_thread_sleeps();
    iocb* requests = &request_;
    is_submitted = ::syscall(SYS_io_submit, context_, 1, &requests) == 1;
    const Duration taken = Instant::clock::now() - began;
    if (taken > harmless_sleep && count_thread_sleeps() != sleeps) slept = taken;
  }
  if (!is_submitted) {
    declines_until_ = loop_.now() + rest_max;
    return declining_.schedule();
  }
  if (slept > Duration{}) declines_until_ = loop_.now() + std::min(rest_factor * slept, rest_max);
  if (std::exchange(has_rung_, false)) reaping_.schedule();
}

void DirectWriter::reap() {
  // The next write would change the request under the job.
  has_rung_ = submitting_.is_running();
  if (has_rung_) return;
  io_event event{};
  timespec no_wait{};
  if (::syscall(SYS_io_getevents, context_, 0, 1, &event, &no_wait) != 1) return;
  if (std::cmp_equal(event.res, request_.aio_nbytes)) return done_({});
  // It is EINVAL if the file system, or the device under it, will not do it this way.
  if (event.res == -EINVAL || event.res == -ENOTSUP) {
    declines_until_ = loop_.now() + rest_max;
    return done_(fail(ENOTSUP));
  }
  errno = event.res < 0 ? static_cast<int>(-event.res) : EIO;
  done_(fail_errno("cannot write to the device"));
}

}  // namespace perdure::io
