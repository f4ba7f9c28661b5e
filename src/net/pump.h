#pragma once

#include <memory>

#include "base/fd.h"
#include "io/network.h"
#include "io/timer.h"
#include "net/byte_queue.h"
#include "net/loop.h"
#include "net/poller.h"

namespace perdure::net {

/// Copies bytes both ways between a socket, which may still be connecting, and a link's messages.
class Pump {
 public:
  /// `on_end` is called once, in a turn of its own, when both have been closed. It may destroy
  /// this, and so may `on_progress`, which is the link's.
  Pump(Loop& loop, Result<Fd> socket, std::unique_ptr<io::Link> link, Task on_end,
       std::function<void(io::Progress)> on_progress = nullptr);

 private:
  void on_message(std::string_view bytes);
  void on_ready();
  /// These two are false once the socket has ended.
  [[nodiscard]] bool read();
  [[nodiscard]] bool write();
  void watch_what_is_needed();
  void end();

  Fd socket_;
  std::unique_ptr<io::Link> link_;
  /// What the socket has yet to take.
  ByteQueue unsent_;
  Watch watch_;
  io::Timer ending_;
};

}  // namespace perdure::net
