#pragma once

#include <atomic>
#include <memory>
#include <thread>

#include "io/timer.h"
#include "net/loop.h"

namespace perdure::site {

/// Logs every thread's stack when a part's loop stands still, and on SIGUSR1. A process has one.
///
/// It counts its own looks and not the time, so a freeze of the whole process counts for nothing.
class Watchdog {
 public:
  struct Options {
    Duration look_every = 1s;
    /// Looks in a row that find no progress. A start has longer, since it may read much.
    int looks_to_log = 10;
    int looks_to_log_outside_loop = 30;
    /// Of those, the ones in a row that find the loop running and no thread held from outside.
    int looks_to_abort = 60;
    /// Something will start the part again. Otherwise it is better left to recover, or to be seen.
    bool may_abort = false;
  };

  /// With the usual options. It may abort if this very process is the main one of a systemd
  /// service.
  [[nodiscard]] static std::unique_ptr<Watchdog> for_part(net::Loop& loop);
  /// Has the stacks logged soon. Any thread or signal's handler may call it.
  static void ask_for_stacks();

  Watchdog(net::Loop& loop, Options options);
  Watchdog(const Watchdog&) = delete;
  Watchdog& operator=(const Watchdog&) = delete;
  ~Watchdog();

 private:
  void watch();
  void look();

  const net::Loop& loop_;
  const Options options_;
  io::Timer beat_;
  std::atomic<bool> has_beaten_ = false;
  std::atomic<bool> is_closing_ = false;
  // These three are the thread's.
  int still_looks_ = 0;
  int hung_looks_ = 0;
  bool has_logged_ = false;
  std::thread thread_;
};

}  // namespace perdure::site
