#include "io/read_ring.h"

#include <liburing.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>

#include "base/invariant.h"
#include "base/lifetime.h"

namespace perdure::io {
namespace {

constexpr std::size_t depth = 32;
/// A batch ends with the read that reaches this.
constexpr std::size_t batch_bytes = 1 << 20;

/// Limits the bytes that a process's batches have at the device. A disk is no faster with more, but
/// every other read and sync waits behind them: in a restart, those of elections and of servers.
class Window {
 public:
  /// Enough for 400 MB/s even if each reader waits 5 ms for the disk and for a core.
  static constexpr std::size_t bytes_max = 2 << 20;

  /// In the order of their coming.
  Hold enter(std::size_t bytes) {
    std::unique_lock lock(mutex_);
    const std::uint64_t ticket = next_ticket_++;
    changed_.wait(lock, [&] { return ticket == admitted_ && bytes_ < bytes_max; });
    ++admitted_;
    bytes_ += bytes;
    changed_.notify_all();
    return Hold([this, bytes] {
      const std::scoped_lock relock(mutex_);
      bytes_ -= bytes;
      changed_.notify_all();
    });
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::uint64_t next_ticket_ = 0;
  std::uint64_t admitted_ = 0;
  std::size_t bytes_ = 0;
};

class Ring {
 public:
  // With these flags the thread is woken once, when all of its reads have ended.
  Ring()
      : is_open_(::io_uring_queue_init(
                     depth, &ring_, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN) == 0) {
  }
  Ring(const Ring&) = delete;
  Ring& operator=(const Ring&) = delete;
  ~Ring() { close(); }

  void read(int fd, std::span<File::Read> reads) {
    if (!is_open_) return;
    for (File::Read& each : reads) {
      io_uring_sqe* request = ::io_uring_get_sqe(&ring_);
      ::io_uring_prep_read(request, fd, each.into.data(), each.into.size(), each.offset);
      ::io_uring_sqe_set_data(request, &each);
    }
    const int submitted = ::io_uring_submit_and_wait(&ring_, reads.size());
    for (int left = submitted; left > 0; --left) reap();
    // What was not submitted must not go with a later call.
    if (std::cmp_not_equal(submitted, reads.size())) close();
  }

 private:
  void reap() {
    io_uring_cqe* completion = nullptr;
    int error = -EINTR;
    while (error == -EINTR || error == -EAGAIN) error = ::io_uring_wait_cqe(&ring_, &completion);
    INVARIANT(error == 0);
    static_cast<File::Read*>(::io_uring_cqe_get_data(completion))->got =
        std::max(completion->res, 0);
    ::io_uring_cqe_seen(&ring_, completion);
  }

  void close() {
    if (std::exchange(is_open_, false)) ::io_uring_queue_exit(&ring_);
  }

  io_uring ring_{};
  bool is_open_;
};

}  // namespace

void read_together(int fd, std::span<File::Read> reads) {
  static Window window;
  thread_local Ring ring;
  for (File::Read& read : reads) read.got = 0;
  while (!reads.empty()) {
    std::size_t count = 0;
    std::size_t bytes = 0;
    for (; count < std::min(depth, reads.size()) && bytes < batch_bytes; ++count)
      bytes += reads[count].into.size();
    const Hold turn = window.enter(bytes);
    ring.read(fd, reads.first(count));
    reads = reads.subspan(count);
  }
}

}  // namespace perdure::io
