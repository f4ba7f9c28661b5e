#pragma once

#include <linux/futex.h>

#include "base/time.h"
#include "servers/storage/files/inode.h"

namespace perdure::servers::storage {

/// Since 1970, by the clock that stamps local files, whatever the C library has been told.
[[nodiscard]] std::int64_t kernel_time_ns();
/// How far the clock that stamps this file, or this folder's files, is ahead of that, if it shows.
[[nodiscard]] std::int64_t clock_lead_ns(const Inode& inode);

/// When the last incarnation ended. Whatever has a later time is another program's work.
///
/// After a power cut, the boot gives a bound. After a kill, the file `death` has the time: as Linux
/// ends a thread it touches that thread's pending robust futex, which lies in a mapping of the
/// file. That comes after the thread's last system call, and before its locks and sockets close.
/// It does not work on tmpfs.
class Death {
 public:
  /// While this lasts, the end of its thread is stamped. That thread may use no robust mutex.
  class Watch {
   public:
    explicit Watch(void* page);
    Watch(const Watch&) = delete;
    Watch& operator=(const Watch&) = delete;
    ~Watch();

   private:
    robust_list_head own_{};
    robust_list_head* earlier_ = nullptr;
  };

  Result<> start(const Inode& home);
  /// Call it before any change is tried, so that the stamp cannot pass for that of a later death.
  Result<> erase_stamp() const;
  /// For the server's main thread.
  [[nodiscard]] Watch watch() const { return Watch(page_.get()); }
  /// For any other.
  Result<> watch(const std::function<Result<>()>& work) const;

  /// The last time that it can have given to a change which it was about to make at `begun_ns`.
  /// Where nothing shows when it ended, that is taken to be `usual` later.
  [[nodiscard]] std::int64_t latest_ns(std::int64_t begun_ns, Duration usual) const;

 private:
  struct Unmap {
    void operator()(void* page) const;
  };
  using Page = std::unique_ptr<void, Unmap>;
  [[nodiscard]] Page map() const;

  Fd file_;
  Page page_;
  std::int64_t stamp_ns_ = 0;
};

}  // namespace perdure::servers::storage
