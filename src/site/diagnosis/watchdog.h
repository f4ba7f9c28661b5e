#pragma once

#include <atomic>
#include <memory>
#include <thread>

#include "io/timer.h"
#include "net/loop.h"
#include "site/diagnosis/own_command.h"

namespace perdure::site {

/// Logs every thread's stack when a part's loop stands still, and on SIGUSR1. It ends a run that
/// stays so, or that does not stop when told to. A process has one.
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
    /// Something will start the part again. Otherwise it starts over by itself.
    bool is_supervised = false;
  };

  /// With the usual options. It is supervised if this very process is the main one of a systemd
  /// service.
  [[nodiscard]] static std::unique_ptr<Watchdog> for_part(net::Loop& loop);
  /// Has the stacks logged soon. Any thread or signal's handler may call it.
  static void ask_for_stacks();
  /// After SIGTERM or SIGINT, the part exits with `status` once so many looks have found no thread
  /// held from outside, whatever it still waits for. To its data that is a crash.
  static void limit_stop(int looks, int status);

  Watchdog(net::Loop& loop, Options options);
  Watchdog(const Watchdog&) = delete;
  Watchdog& operator=(const Watchdog&) = delete;
  ~Watchdog();

 private:
  void watch();
  void look();
  static void look_at_stop();

  const net::Loop& loop_;
  const Options options_;
  const OwnCommand command_;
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
